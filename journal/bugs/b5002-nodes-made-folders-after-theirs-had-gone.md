# B5002: `host --count` and a keeper made folders again after theirs had gone

Status: fixed.

**Found by** a model that reviewed the design, when it gave the last case of `TestANodeWhoseFolderGoesWritesNothingAndExits` six hosts.

**How it showed.** The folder was exchanged for an empty one, as an unmount does. `host-3` to `host-6` appeared in that. A keeper wrote etcd's folder and its private key there, which the test excused.

**Cause.** B3390 was mended for a host's data only. The parent of a `--count`, etcd, and every node's settings and keys still went by the path.
A check before each write would not end it, as the disk can go between the two.

**Fix.** A running node holds its folder open, and writes by the path of that descriptor, `/proc/self/fd/N` (`disk.Hold`). That works for etcd too, which takes only paths.
`disk.Pinned` makes its folders that way, so a file that is created by path finds no folder beneath a missing disk. Errors and the log give the usual path.
Other systems have no such path, and still go by the usual one. There a `--count` checks its folder before it starts each host.

**Cost.** One descriptor for each start of a node, and another for a keeper.

**Test.** `TestANodeWhoseFolderGoesWritesNothingAndExits`, now with six hosts and no excuse for a keeper.
