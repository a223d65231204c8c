# B3392: a keeper that had seen later writes said `not_found` with the others

Status: fixed.

## How it showed
Simulator seed 142 broke `remembered`. The only member of etcd and 14 of 15 hosts went back to backups, and the other host was off. A keeper that was no member ran on, loaded revision 101 where it had had 204, and denied the files of the time between.

## Cause
Only hosts' marks were compared with the catalog. [B55](b55-the-admins-word.md) is a limit because no running machine differs from one in a healthy network. Here one did.

## Fix
A keeper keeps the mark that its mirror had reached, in memory or on its disk, when etcd starts from disks. If the catalog does not account for that, it has gone back, as if a host had shown it.
See `TestAKeeperThatIsNoMemberShowsThatEveryOtherDiskWentBack`. Without the fix only its case with a restart fails.

The first version kept any mark. A former member's old folder that had run alone for a moment then made a sound catalog count as lost, which `TestOneFolderFromBeforeAChangeOfMembersLosesNoCatalog` showed.
So only a catalog whose wait for hosts was over counts.

Such a keeper is like a host that knows better: until it has a session again, the others may still deny the files. It keeps the mark only in memory once it has loaded the older catalog.
