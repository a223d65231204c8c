# B905: a host could lose a shelf because a storm's rebuilders filled its queue

Status: fixed.

## How it showed
`drill storm --true-weight --hosts 40 --link 1200kbit --deadline 90s --liar --random 0.05 --over 0 --code lanes`, on a busy machine. Seven hosts that were not slow
were found to have stalled, and one honest host lost a slot. One host was serving 69 rebuilders.

## Cause
Found by reading, and not confirmed for that run. A keeper's check reads shares as a rebuilder would, and so waits in the rebuilders' queue. If that read ran out of time,
a storm excused only a host that counted as slow.

## Fix
In a storm, late shares leave the complaint open for any host that has served the keeper as a reader (`readUntilServed`). It is judged once the storm is over.

That alone would have sheltered liars. A probe used to end at the late read, before it had the proofs that show whether the reader's bytes were right. So a host that
garbled every read, and never sent a share, was only "late". The probe now goes on to the proofs.

## Cost
A host can hold back its shares until a storm ends. Its slot can still be read, and rebuilds ask a stand-in or take whole blocks, so no repair waits for the verdict.

## Tests
`TestAHostThatServesItsReadersKeepsItsSeatThroughAStormAndStatusWarns` in `keeper/audit`, and the cases with a queue in `TestReadProbes`.
