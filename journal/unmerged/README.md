# Fixes that are written but not merged

None has passed `.ci/run`, or been checked by anyone but the model that wrote it. Apply one with `git am -3`, finish it, and delete its file.

| patch | for | what it still needs |
|---|---|---|

# Finds that have no entry yet
Models that tested the core, the clients and the admin's tools found these at 779d6422. All are open, and the causes come from reading.

| what happens | promise | runs | cause |
|---|---|---|---|
| `host leave` says that a folder may be deleted, though it has one of a file's last k slots. The host is stopped, its `data` disk is unmounted, and restored keepers have not met it | P42, P221 | 3 of 3 | `cli/volunteer.go` never calls `checkMounted` |
| `invitation revoke NAME` says "Revoked" while a later invitation of that name works, after an older folder and `--overrule` | P15, P255 | 3 of 3 | `admin.FindInvitation` sees only the folder's record |
| A killed `init` cannot be run again | P263 | 2 of 2 | `admin.create` refuses its own leftovers |

Seen once: behind nginx, the mended front or nginx seemed to die after 18 pauses. No log was kept.
