# B42: a store that hosts kept spoiling left dozens of copies

Status: partly fixed.

## How it showed
In a simulator seed with eight hostile hosts of 33, 87 stores left 1,852 copies, up to 42 of one file. The swarm repaired them all.

## Cause
Hosts keep what they have proved, so a try that fails at its last step leaves a copy. A store with a timeout went on trying until the timeout.

## Fix
A store gives up after eight tries that failed once hosts had been asked for proofs (`client/retry.go`). A small file may have one more, in a batch. In the test that is
9 copies where there were 55. A try does not yet reuse the slots of the one before, so each spoiled try is still a copy.

## Cost
Such a store now ends as `busy`, though a later try within its timeout might have succeeded.

## Tests
`TestAStoreThatHostsKeepSpoilingLeavesFewCopies` in `internal/keeper`, which also shows what is left.

## Known issue
Hosts that pass a keeper's first proof and fail the client's can make one store leave up to nine copies of its file. The copies take space and are repaired like any other; no data is at risk.
If `put` keeps ending as `busy` and names the same hosts, have the admin revoke those before storing the file again.
