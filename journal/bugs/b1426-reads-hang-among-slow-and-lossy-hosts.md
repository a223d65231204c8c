# B1426: with many hosts damaged or slow at once, a read can hang and a slow host can lose a shelf

Status: open. Effect: requests. Not reproduced.

## How it showed
Seen in one run on real processes. About n−k of a file's slots were overwritten, and a tenth of the hosts were slow and lossy. Four reads through the gateway gave neither bytes nor an error in a third of the deadline, and a slow, sound host lost a shelf (P2, P3, P8).
`drill promises --seeds 33013` showed the like in both of two runs on a busy machine, with its timers about a second late. Reads of one client, begun while over half of the hosts were frozen, had not ended 13 s after those woke: 39 in one run, and 16 in the other.
In each a host that answered late lost a seat.

## Cause
Not traced, and no test shows it at will. [B1423](b1423-a-restart-robbed-a-slow-host.md) may explain the slow link's lost shelf.
In the drill's second run, its own two clients took 5 to 15 s over every read after the freeze, while the gateway took at most 2 s. That looks like a backlog in the drill's process.
That run had B1423's fix. Its late host lost the seat 21 s after the catalog had gone back in time, with no failed or overdue proof in the log.

## Known issue
When about n−k of a file's slots are damaged and other holders are slow, a read can take over ten minutes with no error. Give it a `--timeout`, and try again once repair has caught up.
