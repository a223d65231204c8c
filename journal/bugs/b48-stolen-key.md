# B48: one keeper's key, with no hosts, sent every file to the trash

Status: partly fixed.

## How it showed
A thief with a keeper's key and one socket named itself as the successor of every shelf. Six deadlines later 113 of 120 files could not be read, and without `untrash` all would have gone within a week.

## Cause
Any successor that passes the challenge will do, and the trash was neither read nor kept for a group that needed it.

## Fix
The theft now heals by itself, since [the trash is a source](b10-a-slot-that-exists.md). Reads never stop. The next challenges find the seats lost, and they are copied from the trash. A host asks every keeper before it
removes a shelf, and keeps it if any needs it, or if fewer than two answer where it knows of several. So the thief's word is not enough, and no week's absence of the keepers loses a file.
That does not help where the stolen key is the only keeper that the host has heard of, and the catalog has one member.
A shelf that repair takes out of the trash still counts towards the surge of drops for its day, so that the admin hears of the theft.

Two more harms of such a key are mended elsewhere: a purge cannot be repeated after `untrash`, and a client takes `not_found` only from two keepers where it knows of several.

## What is left
Removing a key does not undo what it wrote to the catalog, and its labels still count in a recovery, as they must for a keeper that was removed in good faith: nothing shows when a label was signed.
Only a revocation voids them. B54 has the key with n hosts of its own, and B89 the rows that no command takes out of the catalog.

## Cost
As for B10.

## Tests
`TestATheftHealsByItself` and `TestATheftThatHasHealedStillCountsTowardsTheAlarm` in `internal/keeper`, and `TestEveryFileComesBackAfterAStolenKeySendsItToTheTrash` in `e2e`. Expected failure: `TestARemovedKeyAddsNoGroupToTheCatalog`.

## Attacked
A second reader had the thief answer hosts while the honest keeper was away or had no quorum, and the last copies of slots left the trash, since one answer was enough.
It now takes two (`TestAThiefsWordDoesNotEmptyTheTrash`, which failed before).
A third reader had the thief name itself 256 times as the working keepers, after which a host had forgotten every keeper that its invitation did not name, and one answer was enough again.
Each keeper is now remembered once (`TestAKeeperCannotHaveAnotherForgotten` in `api`, which failed before), and two answers are also needed whenever the signed set has several members.

## Known issue
Removing a stolen keeper's key does not undo all that it did. Seats that it gave to its own hosts stay theirs, and until the key is also revoked, a host can use its labels to add groups of junk to the catalog.
Remove the key at once, revoke it a deadline later, and revoke the hosts that it seated, as the runbook says.
