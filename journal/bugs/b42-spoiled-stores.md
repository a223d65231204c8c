# B42: a store that hosts kept spoiling left dozens of copies

Status: partly fixed.

## How it showed
In a simulator seed with eight hostile hosts of 33, 87 stores left 1,852 copies, up to 42 of one file. The swarm repaired them all.

## Cause
Hosts keep what they have proved, so a try that fails at its last step leaves a copy. A store with a timeout went on trying until the timeout.

## Fix
A store with a timeout gives up after n−k+2 tries, and at least eight, that failed once hosts had been asked for proofs (`client/retry.go`). A small file may have one more, in a batch. In the test that is
8 copies where there were 55. A try does not yet reuse the slots of the one before, so each spoiled try is still a copy.

## Cost
Such a store now ends as `busy`, though a later try within its timeout might have succeeded. That takes more than n−k hostile hosts, or accidents beside them.

## Tests
`TestAStoreThatHostsKeepSpoilingLeavesFewCopies` and `TestHostsThatSpoilAStoreInTurnDoNotOutlastIt` in `internal/keeper`. `TestASpoiledStoreLeavesOneCopy` and `TestHostsThatSpoilAStoreInTurnDoNotOutlastOneWithNoTimeout` are expected failures.

## Attacked
The bound was eight under any code. A second reader had ten hostile hosts, within n−k, spoil one try each, and a store that used to succeed failed every time; so the bound now follows n−k.
The first test also passed half the time without the fix, and now fails every time.
A third reader found that the bound holds against n−k such hosts at n of 12, 18 and 20. But a store with no timeout has only eight tries of any kind, as it always had, and those hosts outlast it.

## Known issue
Hosts that pass a keeper's first proof and fail the client's can make one store leave up to 19 copies of its file, under the default code. The copies take space and are repaired like any other; no data is at risk.
Eight or more of them can also make a `put` that has no `--timeout` end as `busy`, so give it one.
If `put` keeps ending as `busy` and names the same hosts, have the admin revoke those before storing the file again.
