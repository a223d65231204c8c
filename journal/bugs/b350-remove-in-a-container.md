# B350: in a container, `put --remove` deleted a file that was open for writing

Status: fixed.

## How it showed
Another user's program had a file open, and had paused for two minutes. `put --remove` ran as root with Docker's default capabilities, in a process namespace of its own.
In both runs it deleted the file and exited 0, and what the program wrote next was lost. The machine's own root left the file alone. That breaks P23.
Found by a model that tested the clients, and wrote none of the code.

## Cause
Root and a file's owner were taken to see all of its writers. But root gets a lease on another user's file only with `CAP_LEASE`, and the search of `/proc` that stands in for a lease shows no other container.

## Fix
Writers are ruled out only by a lease that was in fact granted. Nor does one count on FUSE, 9p, Ceph or OCFS2, which other machines may write to; those were not tried.

## Cost
Wherever no lease can be had, and on those file systems, `--remove` needs `--min-age`.

## Tests
`TestAnotherUsersWritersCannotBeRuledOut`, in `internal/app/bulk`. It shows this bug only when it runs as root.

## Attacked
A second model that tested the clients, and wrote none of the fix, reran the case with and without the container, and the file was kept both times. So it was on ext4 when a writer held only a mapping.
On an overlay that file was deleted (B424). A folder that was swapped for a link during the run led `--remove` out of its folder (B420). The tests of `bulk` pass as another user than root. FUSE and network file systems were not tried.

A second model checked the changed test. It keeps both of its old cases, and fails if writers are always, or never, taken to be ruled out, as root and as another user.
