# B89: after a lost catalog, junk that was stored with a stolen keeper's key can hold up a repair until a host joins

Status: partly fixed. Effect: repair.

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
  The key's own hosts can keep huge junk listed by proving it. The admin revokes them, and names that junk with `--junk` ([B630](b630-true-file-beyond-a-lowered-shelf-size.md)).
- **An empty shelf with a void label gives way** to one of its own seat. A stray of another seat holds up no repair since B130.
- **`purge` takes junk that blocks a repair,** though the group is not whole (`trash/blocking.go`). That is an unlisted slot of a stray shelf which lies in a listed file's place, while that shelf's seat needs repair.
  The slot goes to the trash, and the shelf stays. No keeper may do this by itself. The same slot on many hosts counts once, or the key could make its junk look like a file that k hosts keep.

## What is left
After a lost catalog, junk whose label is from the lost history looks exactly like a slot of a file that was acknowledged then, and whose other hosts are away. To free it could lose that file, so `purge` spares it.
The repair then waits for one new host, and at the target three join each minute.
Junk that k of the key's hosts prove, and that ends within the largest shelf, 512 MiB by default, also stays listed. It is just what an operator could have stored, and holds up a repair only while no free host has room for such a shelf.

## What was tried
We had the keeper list the group's files in a new group, as a rescue does, once every free host had said that the place was taken. In the test the file was then whole within the deadline, in three runs of three.
But one free host that only answered `busy` kept that from happening, in three of three, and the old seat still counted as lost. To ask fewer hosts would let free keys have any group in repair copied in full,
since their word cannot be checked. It was not kept.

We also let `purge` offer such a slot after a lost catalog. It then offers the last slot of an acknowledged file just the same, if k hosts have had junk listed in its place. That was not kept either.

A third attempt let `purge` take a slot that over n−k of the group's first holders lack, since one of those is honest and would have kept an acknowledged file. A label's order shows who is a first holder
([the patch](../unmerged/b89-attempt.patch)). The junk could then be purged after a lost catalog, in three runs of three. But a stolen key can label any shelf again. Once it had done that to one holder's, the junk was spared in three of three.
Ordinary moves wear that evidence away too, so it was not kept.

## Cost
A catalog that is lost before a removed keeper's shelves are signed again must have their files proved, which is slower, and no store counts on those groups again unless all n shelves prove them.
There is a new signed statement, and a new field in a group's record.

## Tests
In `internal/keeper/tests/keys`: `TestGroupsThatARemovedKeyInventsDoNotFillTheSwarm`, `TestARemovedKeysFalseListOrCodeKeepsNoFileOfItsOwnFromRepair`, `TestWhatARemovedKeyStoredAndSentToTheTrashSurvivesALostCatalog`,
`TestAFileIsRepairedOnceTheAdminStrikesOutTheJunkBesideIt`, `TestJunkThatOnlyRevokedHostsKeepBeyondAnyShelfsEndIsStruckOut`, `TestStraysThatARemovedKeyLeftOnEveryFreeHostDoNotHoldUpRepair` and those of `keeper/tests/keys/striking_out_test.go`.
For junk in a lost slot's place, `TestTheAdminCanPurgeJunkThatLiesInALostSlotsPlace` and `TestJunkInALostSlotsPlaceIsSparedAfterALostCatalog`.
A second model checked that `addJunk` and `plantOn` do what they did before they were split.

## Attacked
A model that tested recovery, and wrote none of this, ran `purge --absent` on real processes while hosts were off or revoked. It struck out acknowledged files in two ways ([B252](b252-readable-file-struck-out.md),
[B253](b253-vacant-seats-counted-as-empty.md)), and did not list one again ([B251](b251-struck-file-never-listed-again.md)). It spared a file with small damage to three of its four slots, and files whose hosts were silent in a sound catalog.
The tests failed with each part of the fix taken out, but for the rule on codes, which now has `TestARemovedKeysLabelCountsOnlyUnderACodeOfTheSignedSet`.
A model that tested the rule for files beyond any shelf's end had two true files struck out on real processes, by lowering the shelf size (B630). With the size unchanged, none was.
The code that gives out places showed that model no other way for a true file to lie so far out: a file that has its own group is always at offset 0. No thief was run on real processes.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds for freeing the slot. The bug stays open, since a rescue that the admin orders could still repair the group, though that is a new command.

In world A the slot is a thief's junk. In world B it is the last slot in reach of a file that was acknowledged in lost history, and the thief has had junk listed in its place.
The stolen key can sign any label, with any mark and order, so every byte that a keeper can ask for is the same in both. To free the place in A destroys an acknowledged slot in B.
To repair the group elsewhere needs no such verdict, but rests on the word of every free host that its place is taken, which the first attempt showed to fail both ways. Receipts on shelves, a new format, would end it.

## Known issue
Whoever has had a keeper's key can leave junk on every free host in the place of one of a group's slots. If that slot is lost, `status` warns that it is not repaired, and `holdfast purge` frees the place.
If the catalog has ever been lost, `purge` may spare the junk: then add one host.
