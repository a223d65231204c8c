# B1426: with many hosts damaged or slow at once, a read can hang and a slow host can lose a shelf

Status: open. Effect: requests. Not reproduced.

## How it showed
Seen in one run on real processes. About n−k of a file's slots were overwritten, and a tenth of the hosts were slow and lossy. Four reads through the gateway gave neither bytes nor an error in a third of the deadline, and a slow, sound host lost a shelf (P2, P3, P8).
In seed 33013 of `drill promises`, on a busy machine, 39 reads timed out just after 14 hosts of 48 had restarted, and a host that answered late lost a seat.

## Cause
Not traced. [B1423](b1423-a-restart-robbed-a-slow-host.md) may explain the slow link's lost shelf.

## Known issue
When about n−k of a file's slots are damaged and other holders are slow, a read can take over ten minutes with no error. Give it a `--timeout`, and try again once repair has caught up.
