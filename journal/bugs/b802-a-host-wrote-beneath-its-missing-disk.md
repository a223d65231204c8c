# B802: a host whose disk was missing wrote to the disk beneath

Status: fixed.

## How it showed
A host's disk was unmounted while it ran. It made its folder again on the system disk, and a store was acknowledged with a slot there, which was hidden once the disk was mounted again.
A host that was started with `--join` before its disk was mounted made a new key on the system disk.

## Cause
A host went by its folder's path, and made the folder whenever it was missing. At the start, nothing at that path tells a missing disk from a first run.

## Fix
While it runs, a node checks that its lock file is the same file, and that its data is on the same disk (`disk.Pin`). It does so whenever it opens, makes, renames, removes or lists files, and once a second.
After a change every such call fails, with an error that admits no loss, and the node says why and exits with status 1. Data that is erased or swapped on the same disk is still just an empty or an old disk.

A node records the mount point of its folder outside that folder: in systemd's state folder, or in `~/.local/state/holdfast`. It does not start beneath a mount point that is recorded there, or listed
in `/etc/fstab`, while no disk is mounted at it (`disk.Mounts`). A folder that has been copied to the same path may stay. The records are kept for each network, so a new network may reuse a path.

Keepers never made a key, but they made their index again beneath the disk, and now follow the same rules. So does `host --count`, which also starts a host again that has failed, once its disk is there.

A folder could still be made again if it went while its host was starting, after the settings had been read. CI met that once, with a host of a `--count`.
Now only a start that finds no settings makes the folder (`TestAFolderThatGoesWhileItsNodeStartsIsNotMadeAgain` in `cli`).

Two other ways were rejected. A flag for the first start would break the commands in the guides, and would stay in the service's flags as `--join` does. Refusing to make the folder's parents misses `/mnt/disk/holdfast`, whose parent is always there.

## Cost
Two `stat` calls for each file that is opened. Fetches were no slower; see [a-hosts-memory.md](../a-hosts-memory.md).

A start cannot be refused without a record: the very first one on a disk that `fstab` does not list, or one in a container, to which `docker run -v` gives a new, empty folder. `--mount type=bind` refuses instead.
etcd goes by paths, so in the second before a keeper stops, it may make a folder beneath the disk.

## Tests
`TestAPinnedFolderThatHasGoneTakesNoWritesAndCallsNoFileMissing` and `TestADiskIsMissedWhereOneWasNotedOrListed` in `disk`, `TestANodeDoesNotStartWithoutItsDisk` in `cli`,
and `TestANodeWhoseFolderGoesWritesNothingAndExits` and `TestOneOfAFoldersHostsComesBackWithItsDisk` in `e2e`. They need no root, so they move folders.
Real mounts were tried by hand, for a host, a folder of hosts, a keeper, and data on a disk of its own. The systemd units were not run.
