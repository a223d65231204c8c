# B3371: on machines that are short of processor, fetches can be slow while a large loss is repaired

Status: open. Effect: repair. Not reproduced.

## How it showed
[The target's storm](../links-old-against-new.md#the-storm), after standbys, relays, wider windows and the refusal of stores had been added. Fetch p99 was 16 and 22 times calm, and the storms took 0.92 and 1.30 of the deadline.
The third run was like the build before, in which all three were sound.

## Cause
Not traced. In those two runs the hypervisor kept the cores waiting for 608 and 2,112 s, against at most 404 in the others. So they show neither a regression nor its absence.

## Known issue
Hosts that are short of processor may serve readers slowly in a storm.
