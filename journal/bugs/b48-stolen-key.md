# B48: in an open network, a stolen keeper's key can move files to its own hosts

Status: limit.

## Where it stands
In a closed network [invited seats](../placing-invited-hosts.md) end it. A keeper's key cannot make a voucher, so the thief's hosts are guests. No shelf of an invited seat is handed over to them, and honest keepers give
those seats back to invited hosts with no word from the admin (`TestInvitedSeatsThatAKeyGivesToItsOwnHostsComeBackByThemselves`).

It remains a limit of an open network, or of a thief who has a private invitation too. No record or signature then tells the thief's hosts from others: see "What is left".

The sections below tell what came before that change.

## How it showed
Found by models that read the code at f0f747d.
A thief with a keeper's key and one socket named itself as the successor of every shelf. Six deadlines later 113 of 120 files could not be read, and without `untrash` all would have gone within a week.
Several harms of such a key also outlasted its removal.

## Cause
Any successor that passes the challenge will do, and the trash was neither read nor kept for a group that needed it. And a removal changed nothing that the key had written to the catalog.

## Fix
The theft now heals by itself, since [the trash is a source](b10-a-slot-that-exists.md). A host asks every keeper before it removes a shelf, and keeps it if any needs it, or if fewer than two answer
where it knows of several. That does not help where the stolen key is the only keeper that the host has heard of, and the catalog has one member.
A shelf that repair takes out of the trash still counts towards the surge of drops, so that the admin hears of the theft.

| after the key's removal | now |
|---|---|
| honest shelves were handed over again to hosts that it had seated | `untrash` has each seat with an old shelf drawn anew, once, and that shelf stays until then |
| a file that it had taken out of the catalog was `not_found` | a removal suspends the admin's word until fewer than k hosts have yet to show their shelves |
| its labels and seals added files to the catalog | its lists count for nothing, and k shelves must prove each file |
| revoking it too soon voided what a lost catalog needs | `operator revoke` refuses until every shelf with a seat is signed again, and no group is endangered |
| it had written nonsense to etcd | the runbook has the admin erase the catalog, which the shelves then rebuild |

[B89](b89-false-records-outlast-a-key.md) has the junk that it leaves in lists and on hosts.

## What is left
Seats that the key took so long ago that no old shelf is left. While it was in the set it could write any record, relabel any shelf, and have honest keepers sign for its hosts, as the test does.
So no record or signature tells its seats from others, and the only remedy would be to move the whole archive. B54 has the key with n hosts of its own.

## What was tried
We had `untrash` draw every seat anew, with an old shelf or without. The expected failure then passed, in 20 runs of 20. It was not kept: `untrash` is also for false alarms and for undoing a purge, and it would move the whole archive.
From reading the code, the old shelves would then fill the free room, which the trash does not give up for a day, and true losses would wait for it.

We then built a paced draw, which began only when a keeper's key was revoked. It moved one seat of a group at a time, after all other repairs, never to a newcomer, and only while the swarm had room to spare.
It was run on fake time, with a day cut to six deadlines. The thief had n hosts, a day old, and had taken one group. Ten more files were on honest hosts alone. The table counts those that ended with over n−k slots on the thief's hosts.

| code | honest hosts | runs | the stolen file was saved | safe files that the thief could now take |
|---|---|---|---|---|
| 2 of 4 | 7 | 10 | 10 | **21 of 100** |
| 3 of 9 | 12 | 5 | 5 | **8 of 50** |
| 8 of 24 | 30 | 2 | 2 | 0 of 10; the other ten shared the stolen group, and were saved |

The last row has too few groups to show a rate. In a model of the same draw at 8 of 24, with 5,000 groups and 30 honest hosts, 24 hosts of the thief's took 2.9% of the safe groups, and 48 took 69%.
Beside 100 honest hosts, 24 took none, and 100 took 4.9%. The thief's hosts cannot be left out of the draw, since nothing tells them from others.

It was not kept, because it helps only against a thief who does not watch. Its hosts hear of the removal, and can delete all that they have taken before the first seat moves. No rule can prevent that, once they have over n−k slots and
no other copy is left. So against a thief who watches, the draw saves no file, and gives it some that were safe.

## Cost
As for B10. Every `untrash` now moves each seat that has an old shelf, theft or none, and a host obeys it only after its inventory, or a grace. After any keeper's removal a miss is
`unavailable` until the hosts are heard, and if k are away, until `end-wait`. Group records, inventory requests and gossip each have a new field.

## Tests
In `internal/keeper/tests`: `TestATheftHealsByItself`, `TestATheftThatHasHealedStillCountsTowardsTheAlarm`, `TestSeatsThatAKeyGaveToItsOwnHostsAreDrawnAnewAfterUntrash`,
`TestAFileThatAKeyTookOutOfTheCatalogIsNotDeniedAfterItsRemoval`, `TestARemovedKeyAddsNoGroupToTheCatalog`, `TestARemovedKeyMayBeRevokedOnlyOnceItsShelvesAreSignedAgain` and
`TestACatalogThatAKeyHasSpoiledIsRebuiltAfterItsRemoval`. In `e2e`: `TestEveryFileComesBackAfterAStolenKeySendsItToTheTrash`.
Expected failure: `TestSeatsThatAKeyTookLongBeforeItsRemovalStayWithItsHosts`. At 0f04413 it also showed in simulator seeds 325, where the key's label moves an honest host's seat to another honest host, and 20, where a shelf that it had handed to a host with no seat is missed only at the next challenge. Their saved plans have since passed under eight schedules each, and were deleted.

## Attacked
A second model had the thief answer hosts while the honest keeper was away or had no quorum, and the last copies of slots left the trash, since one answer was enough.
It now takes two (`TestAThiefsWordDoesNotEmptyTheTrash`, which failed before).
A third model had the thief name itself 256 times as the working keepers, after which a host had forgotten every keeper that its invitation did not name, and one answer was enough again.
Each keeper is now remembered once (`TestAKeeperCannotHaveAnotherForgotten` in `api`, which failed before), and two answers are also needed whenever the signed set has several members.
A model that tested recovery, and wrote none of this, took the runbook's steps on real processes with hosts away, and with no thief. Step 4 lost files: [B250](b250-revoked-while-hosts-were-away.md).
In a swarm with no free host, `untrash` gave a host that had left its shelf back, and its `host leave` then waited for a new draw; the runbook now says so.
The tests failed with the new draw, the suspended word, or the check before a revocation taken out.

## Known issue
In an open network, or together with a private invitation, a stolen keeper's key can give seats to its own hosts, and they can then take files away. Removing the key and running `untrash` moves those seats only while
the honest shelves are still in the trash, which is for a day to a week. So follow the runbook at once, and if the theft is older, revoke the hosts that took seats for which no keeper logged a move.
