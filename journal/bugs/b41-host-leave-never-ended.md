# B41: `host leave` never ended, and said nothing

Status: fixed.

This entry covers three causes: a shelf that cannot be opened, a lost key, and a damaged slot of a lost file. The fourth, a group that is never whole, is in [B40](b40-endless-wait.md).

## How it showed
- One of a host's shelves had a damaged inode. None of its other shelves was ever handed over, and `status` was green.
- A host's folder lost `key.pem`. The host made a new key without a word, and its old shelves never went.
- A shelf that had moved had a damaged slot of a lost file. Its successor could not copy that, and `purge` refused it.

## Cause
- An inventory failed as a whole on any error that was not known to be a loss. ext4 and XFS report a damaged inode as `EUCLEAN`, which was not, and nor were `EACCES` and `ELOOP`.
- A missing key was taken for a first start. Keepers refuse a label that names another host, so they never ordered the drops.
- A purge could name a listed slot only if it was written off. And `leave` waited for any shelf whose successor had a hole.

## Fix
- An inventory now goes by the few errors that pass (`disk.IsLasting`). On any other it logs that shelf and lists the rest. `host status` warns of a shelf that cannot be
  opened. `host leave` names it and fails, once the swarm needs nothing else from the host.
- A host that has shelves or trash and no key refuses to start, and says what to do. So does one whose shelves all name another host.
- `leave` fails on such a stray shelf, and names it. It can be purged of a listed slot that its seat lacks and its own host reports as damaged, and then goes to the trash.

## Cost
`host status` and `host leave` open each shelf's file. A host that has lost its key stays down until its owner acts.

## Tests
`host`: `TestAShelfThatCannotBeOpenedHidesNoOther`. `volunteer`: `TestWhatTheOwnerIsTold`. `trash`: `TestAPurgeThatHasBecomeUnsafeIsNotPassedOn`.
`cli`: `TestAHostMakesNoNewKeyForOldShelves`.

## Attacked
A second model put another host's key in the place of the lost one, and `host leave` again never ended. Such a host now refuses to start too; a folder with shelves of two hosts still starts.
The stray shelf was not tried.
A third model found that a folder with only trash passed for any key's, though none of its slots could then be read. The trash now names its owner too (`TestTheTrashNamesItsOwner` in `shelf`).
