# B442: a purge takes a host over its `--space` while it copies

Status: open.

## How it showed
Shown on real processes by a tester of B371's fix, from its author's lead. A host with `--space 22MiB` had an unlisted slot of 15 MiB on a shelf with a seat. During `purge --yes` its folder
grew to 30 MiB, and was back at 15 when the command ended (P53). It went over in two runs of two, and not without `--yes`.

## Cause
Purged slots are copied to the trash, and freed only once the copy is durable. No room is reserved for the copy (`Shelf.trashSlots`).

## Fix
None. These were weighed, and not built:
- Reserving the room, as for B371, keeps the limit. But a host that abandoned stores have filled could then never be rid of them, which is worse than going over for the time of a copy.
- Freeing the slots without a copy would break the promise that `untrash` undoes a purge (P71).

*Left to try:* copy, sync and free a piece at a time, within the 4 MiB that are kept back for upkeep. A start after a crash must then finish the move, and a slot that is half moved must not be challenged.

## Cost
None.

## Tests
Expected failure: `TestAPurgeStaysWithinTheLimit` in `host/shelf`.

## Attacked
There is no fix to attack.

## Known issue
While the admin's `holdfast purge --yes` copies unlisted slots to a host's trash, that host can be over its `--space` by their size, for as long as the copy takes. If the disk itself has no room, the purge fails and frees nothing.
Nothing is lost. Where the limit must hold at every moment, set a quota on the file system.
