# B89: what a stolen keeper's key has signed stops repair or stores, even after its removal

Status: partly fixed.

## How it showed
An attack on the guards against a stolen key found these. None destroys a byte, and `status` warns of each, but each breaks P4 or P28, and a file that is not repaired is lost in time.

| the key | and then |
|---|---|
| leaves a stray shelf of a group on every free host, of another code or with junk at a file's offset | no host could take a lost seat of that group, until a new one joined |
| seals one honest shelf with a list that adds huge files | the group's shelves were too large for any host, so its true files were never repaired |
| has one host show a lost catalog groups that it has invented | the swarm seemed full, and refused every store |
| has one host show a lost catalog a false list or code for a true group, before any honest host | the files that it overlaps were served, and not repaired |

## Cause
A signed list counted whether or not any shelf had proved it, and nothing took a row out of the catalog. A host kept one shelf of a group, whoever had ordered it.

## Fix
- **A removed key's lists count for nothing.** Their files are listed as k shelves prove them, so those that it stored honestly are, from the trash too. Its labels count only under a code that the signed set names.
- **`purge --absent` strikes out what it listed before its removal.** A file is absent if it would lack k slots even if every silent host had its own. Nothing is freed, no older seal lists the file
  again, and k proofs do. This takes the admin, as no keeper can tell junk from a file that is truly lost, which must stay counted and never be denied.
  A revoked host's proof does not save a file that lies beyond the end of any shelf of several files, which is 512 MiB by default, and that an unrevoked host lacks. The key's own hosts could else keep huge junk listed, and its group from being repaired.
- **An empty shelf with a void label gives way** to one of its own seat. A stray of another seat holds up no repair since B130.

## What is left
Junk in the very place of the lost slot, on every free host. The host would have to free a slot that it has proved, with no successor. That slot may be of a file that the key stored honestly in
a history that the catalog has lost, so neither the host nor `purge` frees it.
Junk that k of the key's hosts prove, and that ends within those 512 MiB, also stays listed. It is just what an operator could have stored, and holds up a repair only while no free host has room for such a shelf.

## What was tried
We had the keeper list the group's files in a new group, as a rescue does, once every free host had said that the place was taken. In the test the file was then whole within the deadline, in three runs of three.
But one free host that only answered `busy` kept that from happening, in three of three, and the old seat still counted as lost. To ask fewer hosts would let free keys have any group in repair copied in full,
since their word cannot be checked. It was not kept.

## Cost
A catalog that is lost before a removed keeper's shelves are signed again must have their files proved, which is slower, and no store counts on those groups again unless all n shelves prove them.
If `--shelf-size` was once over 256 MiB and has been lowered, `purge --absent` may strike out a true file that only revoked hosts still have, and their proofs do not list it again ([B630](b630-true-file-beyond-a-lowered-shelf-size.md)).
There is a new signed statement, and a new field in a group's record.

## Tests
In `internal/keeper`: `TestGroupsThatARemovedKeyInventsDoNotFillTheSwarm`, `TestARemovedKeysFalseListOrCodeKeepsNoFileOfItsOwnFromRepair`, `TestWhatARemovedKeyStoredAndSentToTheTrashSurvivesALostCatalog`,
`TestAFileIsRepairedOnceTheAdminStrikesOutTheJunkBesideIt`, `TestJunkThatOnlyRevokedHostsKeepBeyondAnyShelfsEndIsStruckOut`, `TestStraysThatARemovedKeyLeftOnEveryFreeHostDoNotHoldUpRepair` and those of `absent_test.go`.
Expected failure: `TestJunkInTheLostSlotsPlaceOnEveryFreeHostHoldsUpRepairUntilAHostJoins`.
A second reader checked that `addJunk` and `plantOn` do what they did before they were split.

## Attacked
A tester of recovery, who wrote none of this, ran `purge --absent` on real processes while hosts were off or revoked. It struck out acknowledged files in two ways ([B252](b252-readable-file-struck-out.md),
[B253](b253-vacant-seats-counted-as-empty.md)), and did not list one again ([B251](b251-struck-file-never-listed-again.md)). It spared a file with small damage to three of its four slots, and files whose hosts were silent in a sound catalog.
The tests failed with each part of the fix taken out, but for the rule on codes, which now has `TestARemovedKeysLabelCountsOnlyUnderACodeOfTheSignedSet`.
A tester of the rule for files beyond any shelf's end had two true files struck out on real processes, by lowering the shelf size (B630). With the size unchanged, none was.
The code that gives out places showed that tester no other way for a true file to lie so far out: a file that has its own group is always at offset 0. No thief was run on real processes.

## Known issue
Whoever has had a keeper's key can leave junk on every free host in the place of one of a group's slots. If that slot is lost, it is not rebuilt until a new host joins, even after the key's removal.
The files stay readable, and `status` warns. Add a host if a repair waits for one.
