# One table of shelves: a design, not yet built

Nothing here has been run. It comes from reading the eight records of a shelf that has no seat.

## The problem
Each record has its own writer, bound and lifetime, and `WithSpares`, `WithUnlisted`, `withRebuilds` and `HasOtherSource` each join a different few.
One is slow too: a move rewrites its old host's whole list of spares. With lists of 350, moves fell from 1,800 a second to 816.

## Rows
A row is `{group, host, index, order, state, flags, sinceMS}`. `catalog.Shelves(group)` returns them all, by index and then host.
The eight differ in who vouches for them, so there is one table to read, and three places to store.

| state | stored in | replaces |
|---|---|---|
| seated | the group's record, as now: the fence is a conditional write of that one key | |
| backing: has what the seat's holes lack | the group's record, since it changes in the same write as the seat | `Fault.ExtraSources`, whose bytes stay |
| stray, trashed, and later standby | a key of its own: `y`, group, host, index | `catalog/spares.go`, `NoteSpare` |
| building | memory, from pings and gossip: a move must stay one write, and the stopgap has no quorum | `View.Rebuilds`, `stopgap.Copies` |

| flag | stored in | replaces |
|---|---|---|
| unread | the row | `Host.UnreadTrash`, `recordUnreadTrash` |
| unlisted places, and forgotten | the row, with a mirror's sum by host for today's allowances | `catalog/unlisted.go` |
| stuck, headless, a count of unlisted slots | the row; status sums the mirror, and gossip drops `StrayCounts` but for the repairs that wait | `handover/strays.go` |
| blocks another seat; refused to keep both | the planner is given the rows, and a refusal adds one in memory | `strays.of` in `planner/handover.go`. `waiting` and `beside` are about needs, and stay |

A seated shelf can be unread or have unlisted places. It then has a key too, with flags and no state.

## One pure function
`shelves.Decide(rec, rows, evidence) Plan`, grown from `recovery.Reconcile`. The evidence is today's, with each host's presence. The plan has:
- **read:** the sources in order, each doubtful or not. It replaces the four joins, and `RepairSources`' rule of when spares are named.
- **prove, seat, drop:** today's `Prove`, `Assign`, `AssignHolder` and `HandOver`, and the tests of `CheckWhole` and `nameSuccessor` that do no I/O.
- **write:** the record and the rows as they should be. It replaces the decisions in `isSpare`.

A drop is still only a request: the stray's host challenges the successor. `confirmWhole` stays as the last step, since it waits for fresh news.

## No write grows with a host's spares
- A swap puts the old holder's row in its own transaction: one more key of about 60 bytes, and no second write.
- An inventory compares each page with the mirror's rows for that host, and writes only those that differ, at most 64 to a transaction.
  It removes a row only after its last page, and only if the row is older than its first. Today the last inventory to end wins, and can undo a swap's note.
- **The catalog's revision is that of its latest key,** which is why today's lists are emptied and never deleted. Rows must be deleted, so each
  such transaction also rewrites one small key of the host's. That key has the bit "more than there was room for", for `Cut` and a full `UnreadTrash`.
- `MaxSpares` is checked against the mirror's count, and a row still needs a keeper's label, or strangers could fill the catalog.
  What is only a host's word, as `handover`'s notes are, stays in memory under `maxStrays`.

## Migration
Raise the catalog's format, and convert in `migrate`, before any session. For each host, write rows from its `w` and `f` keys and `UnreadTrash`, in
batches that require the old generation, and empty the old records last, so that a run that is cut off can be repeated. Old spares do not say
which are in the trash, or their order, so they become strays of order zero until the next inventory. None becomes a standby.
**Unread and forgotten must survive exactly:** they stop a host from emptying its trash. Spares could be rebuilt from inventories, and those two cannot.

## Order of work
1. `Shelves(group)` and the read half of `Decide`, over today's records. The simulator's checksums must not change.
2. The keys for spares, with the migration. Measure moves a second with 350 spares a host.
3. The flags, one at a time. With unlisted places in rows, a handover can write its successor's row itself, which ends the callback `RecordShelves`.
4. The rest of `Decide`, and then standbys.

The main risk is size: 40,000 hosts with 350 spares each would be 14 million keys, against 1.2 million groups. Measure a mirror with them before step 2.
If that is too much, use one key for each group's seatless rows, capped at a few for each seat: a write then still does not grow with a host's spares.
