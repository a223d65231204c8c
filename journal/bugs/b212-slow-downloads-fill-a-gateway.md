# B212: slow downloads took a gateway to three times its bound on memory

Status: fixed.

## How it showed
With default settings, 250 slow downloads of parts of one large file took a gateway to 1,593 MiB. With 256 stalled downloads of different files and 64 uploads it reached 1,275 MiB. P52 allows 512.
Found by a model that tested the clients, and wrote none of the code.

## Cause
Each of 256 downloads read up to 6 MiB ahead of its reader, and Go's garbage collector lets the heap double.

## Fix
Eight downloads at a time read ahead. The others do not wait for them, but read a stripe at a time (`gather.Options.MaxReadAhead`). The gateway tells the garbage collector its bound, which grows
with `--cache`, `--max-downloads` and `--max-uploads`, unless `GOMEMLIMIT` is set. With those two changes the mixed flood still reached 656 MiB, so the default of `--max-downloads` is now 128.
Both loads now peak at 432 MiB.

## Cost
The 129th download waits five seconds for a turn, and then gets 503. Beyond the first eight, a download gets at most 256 KiB for each round trip to its hosts; that was not measured.
The client has one more option, `WithMaxReadAhead`. Files of gigabytes, whose heads are larger, were not tried in a crowd.

## Tests
`TestFetchesWithSlowWritersHoldLittleBeyondTheFirstFew`, in `internal/gather`. The resident size was measured by hand.

## Attacked
A second model had 125 slow readers fetch files of 30 MB from a gateway with no cache. It peaked at 356 MiB, and all got the right bytes.
A still slower reader was cut off: see [B291](b291-gateway-broke-off-slow-downloads.md).
