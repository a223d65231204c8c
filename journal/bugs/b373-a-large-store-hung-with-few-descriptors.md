# B373: a large store hung if the client had fewer connections than the file has hosts

Status: fixed.

## How it showed
Found by a model that tested B290's fix, on real processes with n = 24. Under `ulimit -n 44`, `put` of 5 MB had no `--timeout`, and had neither ended nor named a cause after 150 s (P9). Under 40 it did the same for 60 s. Under 48 it took a second.

## Cause
A large file goes to all its hosts at once. With fewer connections allowed than that, the last uploads waited for the first to end, and the first for the last to begin.

## Fix
The store fails at once with exit status 2, and says to raise `ulimit -n` (`client/upload/store.go`).

## Cost
With n = 48, large files need a limit of 96, even those that the swarm already has. Small files and fetches do not.

## Tests
`TestALargeStoreWithTooFewDescriptorsSaysSoAtOnce` in `client` fails without the fix. With it, the first case ended at once with that message, and still passed under 48.

## Attacked
By a model that wrote none of the fix, on real processes with n = 24, storing five large files and fifty small ones at once. Under `ulimit -n 47` it failed with that message, and under 50 all were stored.
Under 48 some small files failed with `too many open files`, as up to 32 files are open beside the connections. Nothing hung. The gateway was not tried.
