# B1455: a full disk deleted a download that could be resumed

Status: fixed.

## How it showed
A model that tested the clients had 400 MB of 600 fetched. One run met a full disk, and the next fetched all 600.

## Cause
An unfinished file was kept only after an interruption, or `unavailable`.

## Fix
It is also kept if the disk or the user's share of it is full. It goes on taking that room.

## Tests
`TestAFullDiskKeepsWhatHasBeenFetched` in `internal/app/bulk`.
