# B2613: `rclone sync` from the gateway deletes its own copies of files whose hosts are away, and exits 0

Status: open. Effect: loss.

## How it showed
A model that tested the gateway kept a mirror of a name with rclone 1.60's HTTP backend, killed five of six hosts, and synced again. The mirror's large file was deleted (nearest is P317). 0.1.0 does the same.
The network loses nothing by it, but the mirror loses its copy just when that may be the last.

## Cause
rclone sends a `HEAD` for each file of an index page, and leaves out one for which that fails in any way. The gateway still has the listing, so the page is 200, and the file's `HEAD` is a true 503 (P159).

## Why it is open
No fix was tried. A 200 for that `HEAD` would break P159. To refuse the page unless all its files can be read would hide those that can, and hosts could still go between the page and the `HEAD`.

## What to do
Use `rclone copy`, as docs/names.md says. These were tried on real processes:

| Command | A changed file | With the hosts away |
|---|---|---|
| `sync` | is fetched | deletes large files, exit 0 |
| `copy` | is fetched | keeps all, skips a new file, exit 0 |
| `copy --http-no-head --ignore-times` | is fetched | keeps all, exit 1 |
| `sync --max-delete 0` | is fetched | keeps all, exit 7 |
| `sync --http-no-head` | **stays old**, exit 0 | keeps all, exit 1 for a new file |

## Test
`TestAnIndexPageListsNoFileWhoseHeadFails` in `internal/keeper` is expected to fail.
