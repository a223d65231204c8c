# B2256: one host that stalled made a name unreadable, after many failed writes

Status: fixed.

**Found by** seed 172541 of the simulator. Lying hosts failed one write many times, and the keeper restarted. Every read of the name then timed out, to the end of the run.

**Cause.** After a restart a keeper asks whether any copy of the next version has a commit note. It asked of one copy after another, and waited for the stalling host each time, so the client hung up first.

**Fix.** It asks of 64 copies at once. The wait is the same for that many as for one, and a reader's next try passes over the copies that were lately asked about.

**Test.** `TestAHostThatStallsHidesNoNameWhoseWritesHaveFailed`.
