# One table of shelves

- **Problem.** A shelf with no seat was recorded in eight ways, and four functions each joined a different few for readers. A move also rewrote its old host's whole list of spares.
- **Options.** A key for each row; one key for each group's spares; the spares inside the group's record.
- **Choice.** One table to read, `keeper/shelves`, whose spares are stored under one key for each group.
- **Figure.** With 350 spares a host, 1,975 moves a second became 15,900.

## What was built
A row is an index, a host and a state. `shelves.Of` joins the rows, and `groups.Sources` turns them into the sources of every read and rebuild. It replaced `WithSpares`, `WithUnlisted` and `withRebuilds`.

| state | comes from | why there |
|---|---|---|
| seated, backing | the group's record, as before | the fence is a conditional write of that one key, and `ExtraSources` changes with the seat |
| stray, standby, away | `y` and the group's ID | see below |
| unlisted | the host's `f` key, as before | it has places, and allowances that go by host |
| building | the view, and the stopgap's copies | a move must stay one write, and the stopgap has no quorum |

- A swap writes the record and the group's spares in one transaction, which still travels in a batch.
- An inventory writes only the rows that differ from those that its host had when it began, and leaves alone one that has changed since. Before, the last inventory to end won, and could undo a move's note.
- The catalog does not record whether a spare is in the trash. Only its host needs to know, and that saves a write for each handover.
- The migration turns each old list into strays. Unread trash and forgotten places stay where they were, so they survive exactly.

## A key for each row, or for each group
The target has about 14 million spares, in 1.2 million groups. We put 240,000 rows into one member of etcd, and weighed its heap.

| | bytes a row | at the target, in each member |
|---|---|---|
| a key for each row | 213 | 3.0 GB |
| a key for each group of 12 | 27 | 0.4 GB |

A key for each row would also have to be deleted, and the catalog's revision is that of its latest key. A mirror needs 20 bytes a row and about 100 a group, where the lists took 40 a row; that is from the types, and was not weighed.
To put the rows in the group's record was not built. An inventory would then raise the version that fences labels, and a spare may be of a group that has no record.

`BenchmarkMovesAmongSpares` has three members and a keeper in one process, 256 writers, and 400 hosts with 350 spares each. The old figure is of the same loop with the old two writes, and was 2,440 in another run. Both ran on seven cores of a busy machine.

## What it costs
After a lost catalog each spare is one small write, where a host's whole list was one. The benchmark writes 31,700 rows a second, so the target's would take about seven minutes of etcd's time, beside the claims of seats.
No inventory waits for that longer than a call, and the next goes on. But until then look-ups name fewer spares. This was not run at scale.

## What was left apart
The first design had one function decide what to read, prove, seat and drop, and was to leave the keeper smaller. **The keeper grew by about 330 lines,** standbys included.
What to read and what a swap or an inventory does to a row are now pure. `recovery.Reconcile`, `isSpare` and the handover's checks are as they were.

| record | why it is not a row |
|---|---|
| `Host.UnreadTrash` | A full list stands for all of a host's shelves, named or not. Rows would need that bit beside them |
| `handover/strays.go` | It is only hosts' word, for `status`. A stored row needs a keeper's label, or strangers could fill the catalog |
| `planner/handover.go` | It learns from refusals which strays are outside the trash, which the rows do not say |
