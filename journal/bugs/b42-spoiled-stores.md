# B42: a store that hosts spoil leaves spare copies

Status: partly fixed. Effect: requests.

## How it showed
Found by models that read the code at f0f747d.
In a simulator seed with eight hostile hosts of 33, 87 stores left 1,852 copies, up to 42 of one file. The swarm repaired them all.

## Cause
Hosts keep what they have proved, so a try that fails at its last step leaves a copy. A store with a timeout went on trying until the timeout.

## Fix
- In a group of one file the client challenges the hosts before the commit. A host that fails is replaced, and the other slots stay (`client/upload/deliver.go`). So n−k hostile hosts leave one copy of a large file.
- A small file asks for a group of its own once it has left two copies, and so leaves three at most. A keeper grants an operator about 128 such groups a day, beyond what its other stores earn.
- A client remembers for a deadline the hosts that have failed its challenge, and challenges those before the others (`client/upload/spoilers.go`). If one fails again, no other host has proved anything, and the try leaves no copy.
  So each host costs a client one copy in a deadline, however many files it stores. Seed 358 ends with 136 copies, where it had 430.
- A store gives up after n−k+2 spoiled tries, and at least eight (`client/upload/retry.go`). Those do not count among the eight tries of a store with no timeout.
- An operator that insists on avoiding some hosts gets its own copy even if the others cannot meet the limit on regions, as long as no region has over half of the seats that a file can spare (`intake/draw.go`).
  That limit is as tight as all hosts allow, so a few that failed only clients could stop every store for good. Seed 358 went from 16 acknowledged stores to passing, under each of three schedules.

## Why the rest stays
A small file cannot be held to one copy while it shares a group. A hostile host can always be the last to answer, when the others have kept their slots. To replace it on the client's word would let an
operator choose the hosts of other operators' files. And a group for every file that one host has spoiled would let that host multiply the swarm's shelves.

## What was tried for the rest
Every small file was made to ask for a group of its own from its first try. The expected failure then passed. But eight small files of a trickle made eight groups (`TestATrickleOfSmallFilesSharesAGroup` failed),
which brings back [B39](b39-many-shelves-and-host-numbers.md): more shelves than a swarm can prove. That is worse than two spare copies, so it was not kept.
The other way to one copy is to free the slots of a spoiled try. Hosts would then delete what they have proved on a client's word that it was never acknowledged, which puts data at risk to save space.

## Cost
A large store takes one more round trip. Its copy is its operator's alone if a host was replaced on the client's word. A store that more than n−k hostile hosts keep spoiling ends as `busy`,
though a later try within its timeout might have succeeded. An offer has one more field.

## Tests
`TestHostsThatSpoilAStoreInTurnAreReplacedInOneCopy`, `TestAStoreThatHostsKeepSpoilingLeavesFewCopies`, `TestHostsThatSpoilAStoreInTurnDoNotOutlastIt` and
`TestHostsThatSpoilAStoreInTurnDoNotOutlastOneWithNoTimeout` in `internal/keeper/tests/store`. So is `TestHostsThatKeepSpoilingAClientsStoresLeaveACopyEachAtMost`.
`TestAHostThatSpoilsStoresCannotStopThemThroughTheLimitOnRegions` has the case of seed 358. `TestASpoiledStoreLeavesOneCopy` is an expected failure, and shows the limit.
We first kept `busy` there, so that hostile hosts could not decide how widely a file is spread. But a late repair may exceed a region's share too, and the limits on machines, invitations and guests do not move.

## Attacked
The bound was eight under any code. A second model had ten hostile hosts, within n−k, spoil one try each, and a store that used to succeed failed every time; so the bound now follows n−k.
The first test also passed half the time without the fix, and now fails every time.
A third model found that the bound holds against n−k such hosts at n of 12, 18 and 20. But they outlasted a store with no timeout, which has since been mended.

A model that tested the stores, and wrote none of the code, had three real hosts of ten lose what was written to their shelves during uploads, at 3 of 6. Eight large files were acknowledged, each in one copy with six sound slots.
With hosts and keepers killed and paused at random, 455 stores of 455 were acknowledged, left 460 copies, and each had n sound slots on distinct hosts when the load ended. No host there told keepers and clients apart.
Four parts of the fix were taken out in turn, and a test failed for three. That spoiled tries do not use up the eight had none, and now has `TestTriesThatLeftACopyDoNotUseUpThoseOfAStoreWithNoDeadline`.

## What users see
Hosts that pass a keeper's first proof and fail the client's can make a store of a small file leave spare copies: one for each such host, in each run of `put`, and again every 30 minutes.
If the swarm has so few other hosts, or so few older or invited ones, that every group needs one of them, stores end as `busy`.
The copies take space and are repaired like any other; no data is at risk. If `put` keeps ending as `busy` and names the same hosts, have the admin revoke those before storing the file again.

## Looked at again
When B870 was mended, no way to one copy was found beyond the two above. Stores that guests spoil now get through; the spare copies stay.

`TestHostsThatKeepSpoilingAClientsStoresLeaveACopyEachAtMost` was said to have failed once, and 177 reruns passed. But it counted ten minutes after the stores, when only two copies were listed. Ten minutes later there were four to eight, where four are allowed.
All suspects were challenged at once, so k of them could pass beside the one that failed, and keep a copy at each try. The client now challenges fewer than k at a time, and stops at a failure, which costs a round trip for each k−1 suspects.
The test waits two deadlines. It then failed in seven runs of eight without that change, and in none of 25 with it. Any k hosts in league can still keep what they are sent.
