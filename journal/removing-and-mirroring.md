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

## A list does not say that it is whole
A plain list from a `put` that could not read a subfolder passes `get --list` with exit 0. So does one from a `put` in which a file failed, and one that `--list` wrote in either form: only what `put --json` prints marks failures.
We judged that no wrong answer. `get` restores all that the list names, and `put` has failed. No list can show that it is whole, as a killed `put` leaves no mark in any form.
A line for a failure was considered. Scripts take each plain line for a stored file, and some then delete it. So `put` and the guide now say what the list lacks. `--mirror` is the way to store a whole state.
