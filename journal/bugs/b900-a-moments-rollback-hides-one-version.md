# B900: if every keeper's disk goes back by less than a minute, a name can lose its one latest version with no warning

Status: limit.

## How it showed
By argument, while designing [the head of a name](../names-after-a-loss.md). Hosts hear how far the catalog has come only now and then. If etcd
is restored to a copy that is newer than any host's memory, the catalog cannot tell that from a restart, and counts as never lost.

## Why it stays
If two or more versions were committed since the copy, the second proves that the first was, and the name asks for a resume
(`TestAKeeperWithAnOldDiskNeverGivesAnOldHead`). If there was only one, the hosts have just what they would have after a crash before its commit.
To doubt the head then would make names need their operators after ordinary crashes.

The version is kept and repaired. Start keepers with `--restored` after any restore: the catalog then counts as lost, and `name resume` finds it.
