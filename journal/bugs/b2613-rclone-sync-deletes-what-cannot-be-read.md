# B2613: `rclone sync` from the gateway deletes its own copies of files whose hosts are away, and exits 0

Status: fixed.

## How it showed
A model that tested the gateway kept a mirror of a name with rclone 1.60's HTTP backend, killed five of six hosts, and synced again. The mirror's large file was deleted (nearest is P317). 0.1.0 does the same.
The network loses nothing by it, but the mirror loses its copy just when that may be the last.
It is wider than that. With every host up, a model killed the gateway during a slowed sync, and rclone deleted 72 of 103 files.

## Cause
rclone sends a `HEAD` for each file of an index page, and leaves out one for which that fails in any way. The gateway still has the listing, so the page is 200, and the file's `HEAD` is a true 503 (P159).

## Fix
No answer to `HEAD` can be safe, since none may come. But a failed index page is an error to rclone, and stops all deletion. So a `User-Agent` that begins with `rclone/` gets 403 for the page, with the two safe ways to mirror. It can still fetch a file by its path.

## Cost
The `rclone copy` recipe is gone. It too exited 0 with files missing. rclone 1.60 prints only the status, and not the advice in the body. A user who changes the agent gets the old behaviour.

## Options
A 200 for that `HEAD` would break P159. To refuse the page unless all its files can be read would hide those that can, and hosts could still go before the `HEAD`.
A listing by WebDAV deleted nothing, but rclone then missed a change of the same size, and exited 0. No flag of rclone's is a safe default either:

| Command | A changed file | With the hosts away |
|---|---|---|
| `sync` | is fetched | deletes large files, exit 0 |
| `copy` | is fetched | keeps all, skips a new file, exit 0 |
| `copy --http-no-head --ignore-times` | is fetched | keeps all, exit 1 |
| `sync --max-delete 0` | is fetched | keeps all, exit 7 |
| `sync --http-no-head` | **stays old**, exit 0 | keeps all, exit 1 for a new file |

## Tests
`TestRcloneGetsNoIndexPage` in `internal/keeper/tests/names`. It replaces a test that wanted no page to list a file whose `HEAD` fails, which no gateway can promise.
`mirror from a server that dies` in `s3/clients` runs rclone at a gateway and at a front that are killed at their fifth request.
