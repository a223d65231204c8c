# B290: a client with few descriptors failed files, and `verify` called sound ones unavailable

Status: fixed.

## How it showed
In a healthy swarm of 48 hosts, under `ulimit -n 256`, `get --list` of 1,500 small files restored 1,073 and exited 1 with "too many open files". Under 128, `verify` of the same files exited 4.
Under 100, `put --rate 6mbit` failed 3 of 6 large files, and blamed their hosts. Under 1,024 nothing that was tried failed. That breaks P3 and P15.
Found by a model that tested the fixes to the clients (B210 to B218).

## Cause
A client opened as many connections as its calls wanted, and kept them for the next. They took the descriptors that its files and its other calls needed.

## Fix
A client's connections take at most three quarters of the process's descriptors, and leave at least 64, or half if there are under 128 (`rpc.ClientOptions.MaxConns`). A call that needs one more
closes the idle ones and waits. A large file needs all its hosts at once, so only as many are sent together as there are connections for. Without that, one store in six still failed. All those cases now end with exit 0.

## Cost
A client at its limit makes more handshakes. To store, restore and verify the 1,500 files took 17 s under a limit of 256, and 34 s under 128. A call that has waited 30 seconds for a connection fails.

## Tests
`TestAClientCallsMorePeersThanItHasDescriptors` in `internal/rpc`, and `TestLargeStoresDoNotWaitForEachOthersConnections` in `client`.

## Attacked
A second model paused 8 hosts of 24. Under `ulimit -n 128`, 410 files were restored, and `verify` proved the same 16 slots of each of 40 as with no such limit. Under 40, large files were fetched, but storing one hung: see [B373](b373-a-large-store-hung-with-few-descriptors.md).
