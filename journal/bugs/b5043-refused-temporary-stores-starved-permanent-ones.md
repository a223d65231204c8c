# B5043: refused temporary stores starved the permanent ones of the same client

Status: fixed.

## How it showed
A model that tested terms found it on real processes. The swarm was full for temporary files, and two `aws s3 sync` went on trying. A permanent PUT of 300 kB through the same front got no answer in 60 s (P400, P566).

## Cause
A store keeps its share of the client's memory while it repeats an offer that is `busy`. Six large ones took all of it, and the others waited for it in order, behind more temporary ones.

## Fix
Temporary stores may hold five sixths of that memory, and wait for it in a queue of their own (`takeMemory` in `client/upload`).
To give the memory back between offers would not do, since a small file's slots are in it. To fail at once would not do for a caller with a deadline.

## Cost
Under the default code a client sends five large temporary files at once, and not six. This was not timed. A client that is so short of descriptors that it sends fewer than six can still have a large permanent store wait.

## Tests
`TestRefusedTemporaryStoresHoldUpNoPermanentOne` in `internal/client/upload`.
