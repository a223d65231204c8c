# B5653: four tests failed now and then

Status: fixed.

## How it showed
A model repeated the tests that are new since 9bc13c75, and another met the second by chance.

| test | failed | cause | fix | then passed |
|---|---|---|---|---|
| `TestRebuildsThatAreLeftWithASlowSourceTakeTurns` | about 1 run of 70 | Every lost slot was back, but the slow survivor's was `suspect`. At 2 of 12 and a deadline of two minutes its link needs over a grace for a test read, so it fails each. After six it is disputed, as it should be | A survivor's slot may be suspect if `status` counts a disputed host, and the slot has been proved within a deadline | 839 of 840. The log of that one was not kept |
| `TestASwarmThatIsFullCanStillReplaceAHost` | 8 of 320 | The swarm had refused its seventh file of 3 MiB. It still had room for small ones after the loss, so `status` rightly did not call it full | It then stores smaller files until those are refused too | 280 of 280 |

No limit or timing was changed. The second test's swarm is now fuller than it was.

## A lead
A test read's time limit goes by the link of the host that is read, and not by the reader's. So a very slow reader reports quick hosts as failing, and the keeper then reads them once more itself.

## A third, on real processes
`TestAnObjectThatHasEndedIsAbsent` failed once under the race detector, on busy cores. It took objects to end in the order of their stores, and an earlier one was still listed a second after a later one had ended.
An object ends with its group, and three keepers open groups at different times. That cause is inferred. The test now waits for each object's HEAD, within the same limit, before it demands that listings agree.

## A fourth, with the first one's cause
`TestAFullBudgetOfCallsCostsASlowHostNoSeatOrPing` failed once in CI, under the race detector. Its slow host fails every test read, and now and then six fall within the test's one deadline, so that its slot is suspect.
With two deadlines the old test failed five runs of five, and the new one passed five. That allows only the slow host's slot to be suspect, while `status` counts a disputed host. It still demands that every holder keeps its seat, with no offence.
Other tests that keep a host slow for long and then wait for `whole` may fail in the same way. They have not been searched for.
