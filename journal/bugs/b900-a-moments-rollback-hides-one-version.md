# B900: if every keeper's disk goes back by less than a minute, a name can lose its one latest version with no warning, if that version's hosts are away

Status: fixed.

## How it showed
By argument, while designing [the head of a name](../names-after-a-loss.md). Hosts hear how far the catalog has come only now and then. If etcd
is restored to a copy that is newer than any host's memory, the catalog cannot tell that from a restart, and counts as never lost.

If two or more versions were committed since the copy, the second proved that the first was. If there was only one, the hosts had just what they would have after a crash before its commit.

## Fix
Once etcd has restarted, a keeper asks the hosts of any version after the head for its [commit note](../commit-notes.md). If one has it, the name asks for a resume
(`TestAKeeperWhoseDiskLacksOnlyTheLatestVersionDoesNotGiveTheOneBefore`).

That needed a host of the version to be in reach. Now a version is acknowledged only once [witnesses](../witnesses-of-each-write.md) have saved a mark of it, and one of them shows the loss
(`TestWitnessesShowThatADiskLacksOnlyTheLastWrite`). If their disks go back too, that is [B55](b55-the-admins-word.md).
