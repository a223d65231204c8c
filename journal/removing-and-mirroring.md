# Removing paths, dating versions, and mirroring a folder

A model that tried Holdfast as a chain's engineer could not see its quota, date a version, remove a path, or store a database's folder without its deleted files.

## Removals beyond the quota
A deletion is a version, and a version is charged. So an operator at its quota could not even hide a key. A keeper reads no version, and cannot tell that one only removes.

| option | outcome |
|---|---|
| Let versions pass the quota by a margin | No help once the admin has cut a quota far below the usage, which is when one removes |
| Send the version to the keeper, which checks that it has only tombstones | A tombstone's key is any 4 KiB, and each version takes 25 KiB of the hosts anyway, so a bound is still needed |
| A rate | No bound in all, and a restart renews it |
| **A second account of 16 MiB for each operator** | Built. It is an ID in the table of charges, so the witnesses keep it through a lost catalog, and unfinished stores are billed to it |

The client asks for that account only after a write that only deletes has been denied, so the account is not spent while the quota has room, and no other write shares the version.
Such a version stores no nodes. Its tombstones wait in the record until the next ordinary write. A client that lies gains 16 MiB once.
The account is never renewed. An admin who raises the quota makes it needless, until the operator is at the quota again.

P183 was "A write that is wrongly signed, over quota or by a revoked operator gets 403." It now adds "**Scope:** a deletion works beyond the quota, within a bound."

## Dates
Each version has its writer's time. `NAME@DATE` walks down from the head to the first version that is dated before the day's end. A binary search would read fewer, but would not see dates that are out of order.
The walk sees all later versions. For the earlier ones, a version carries the latest date of its ancestors if that is later than its own. To raise a date to its parent's instead would hide a wrong clock, and give a wrong version.
The cost: one version from a clock that was years ahead has dates refused until that time. Numbers still work.

## A mirror
A large `put` makes many versions, and a reader of one in between sees a state that never existed. All of a mirror's rows do not fit in memory, nor in one record.
So a transaction stores packs and tree nodes as it goes, which no reader can find, and one version at the end points at the finished tree. A kill before that leaves the name as it was.
Its steps go by the files' names and sizes alone, so a second run makes the same packs, and is not charged for them.

| question | answer | why not otherwise |
|---|---|---|
| A file fails | No version, unless it is a key or a link, or is unchanged and under repair | The new files without one of them, and without the old ones, are a state that never existed. A key or a link would fail in every run |
| Another writer commits first | Its changes elsewhere are taken in. One in the mirrored folder fails the mirror | To lay the mirror over it would mix two states, or remove a file that the walk never had a chance to see |
| A subfolder is empty | Its rows go, unless the folder has not changed since before they were stored | To refuse every empty folder stops a database whose log folder is drained. Deleting a file changes its folder's time, and unmounting does not |
| An argument is a file | Refused | A slip, or a shell's `db/*`, would remove all else |

A mount point that is newer than the rows, or has a stray file, is not seen. To refuse every folder that is older than its missing rows would also refuse a mirror of an older snapshot.

## A million files
`put` kept a `stat` and several maps for each file, and `get` a row, a plan and more maps. Now `put` keeps a name and a size, and looks at the file again when its turn comes.
It still walks first, since a mirror must know that every folder can be read before it stores anything, and clashes between arguments must be found before `--remove` deletes.
`get` goes through the listing in batches of 24,000. Two paths that the disk takes for one may then be in different batches, so with `--replace` it looks at each restored file again in the end.

One folder of a million files of 13 bytes, in memory, on five hosts at 2 of 4, with all processes on three cores. The figures are the command's peak resident memory, from one run each. The first study had measured 1.8 GB.

| command | with Go's usual collection | with garbage held to half of a large heap |
|---|---|---|
| `put --name --timeout 1h` | 418 MiB | 301 MiB |
| the same again, unchanged | 404 MiB | 306 MiB |
| `put --name --mirror` | 371 MiB | 304 MiB |
| `get --name --replace` | 280 MiB | 240 MiB |
| `rm -r` | 218 MiB | not applied |

`put` still grows with the count, by its entries and their paths. Several large folders in one command take more, as do `--list`, and a restore in which most files fail and wait for `--timeout`. None of those was measured.

## A list does not say that it is whole
A plain list from a `put` that could not read a subfolder passes `get --list` with exit 0. So does one from a `put` in which a file failed, and one that `--list` wrote in either form: only what `put --json` prints marks failures.
We judged that no wrong answer. `get` restores all that the list names, and `put` has failed. No list can show that it is whole, as a killed `put` leaves no mark in any form.
A line for a failure was considered. Scripts take each plain line for a stored file, and some then delete it. So `put` and the guide now say what the list lacks. `--mirror` is the way to store a whole state.
