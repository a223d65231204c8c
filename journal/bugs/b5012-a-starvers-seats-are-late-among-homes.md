# B5012: while hosts often reboot and sleep, one that starves its readers can be replaced late

Status: partly fixed. Effect: repair. Not reproduced.

## How it showed
In `drill storm --outages home`, one host passes its proofs and sends its readers next to nothing. In about half of the runs the oldest loss passed the drill's bar, at 1.64, 1.83 and 2.13 deadlines (P4).
Each was of that host's seats. [The runs](../standbys.md) had no entry here, until a model that reviewed the journal pointed that out. No file was lost.
With `--sim` at 5cc89b1e, seeds 3530202 and 3530205 gave 1.54 and 1.93 in the hour after that host began. The first had no outage in that hour.

## Cause
It is only partly traced. At f8d5595a seed 3530205 gave 1.72 again, at a deadline of 40 s, in 17 minutes of a busy machine.
The starver was given up after 30 s, since that takes two failed test reads a grace apart. Of its 151 seats, 110 then moved within 19 s. Only three moved in the next 16 s, in which two other hosts were given up, and the last 38 in the 7 s after that.
So finding it takes three quarters of the deadline, and even the first moves do not fit in the rest. By reading, the last ones waited because the queue put every new loss ahead of them, however overdue they were: a starver still has its shelves.
In that run the swarm also took no stores from its fifth hour on, long before the starver began: 55 of 169 were acknowledged. That was not traced either.

## Fix
Once such a shelf has been lost for two thirds of the deadline, it takes its place in the queue by age (`seats.Sort`). `TestAStarversShelfGoesBeforeNewerLossesOnceItCanWaitNoLonger` in the planner fails without that. The drill was not run again.

## What is left
Finding a starver still takes up to a third of the deadline until its next test read, and then two checks of a grace each. That leaves under a third for all its seats.

## What was tried
On fake time, one of eight hosts on fast links trickled the reads of ten files, with readers, with none, and just after two other hosts had stopped. Its seats had moved after 12 to 19 minutes, in six runs of six.
So it seems to need slow links, or the drill's short deadline. The drill takes over ten minutes to get there, which is too long for an expected failure, and no smaller case has reproduced it.

## Known issue
A file stays readable while at most n−k of its hosts fail their readers. If `status` names such a host, the admin can revoke it.
