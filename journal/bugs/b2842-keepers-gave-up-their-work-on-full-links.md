# B2842: keepers gave up their work, several at once, when repairs filled the hosts' links

Status: fixed.

## How it showed
Under homes' outages two keepers of three said within a second of each other that they could not reach many of their hosts. Their hosts then had to prove every shelf to the third.

## Cause
Each failed move had the keeper send 24 KiB to 32 hosts and back, with two beats allowed. Full links failed that for every keeper, and the test was repeated at once. Late heartbeats could look the same.

## Fix
The test allows for the link's speed, and half a grace more for a host that repairs have filled. After a pass on such links the next waits half a grace. Such a host's late heartbeats cast no doubt on the keeper. [The journal](../repair-must-not-feed-itself.md) has the figures.

## Cost
During a large repair, a keeper that really is cut off, and has too few hosts of its own to tell from those, may keep its work for up to a grace longer.

## Tests
`TestLateAnswersOverLinksThatRepairsFillCutNoKeeperOff`, `TestLateHeartbeatsOverLinksThatRepairsFillBlindNoKeeper` and `TestMovesThatKeepFailingDoNotAddATestOfLinksEachToFullOnes` in `fitness`.
