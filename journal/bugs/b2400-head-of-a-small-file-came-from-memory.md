# B2400: the gateway's `HEAD` of a small file in a name says 200 from memory, though its hosts are down

Status: fixed.

## How it showed
A model that tested the gateway saw it on real processes, with `--cache 0`, after one earlier `HEAD` (P159). 0.1.0 does the same.
A `GET` at that gateway then gives the right bytes, also from memory. To learn whether hosts have a file, use `verify`.

## Cause
`HEAD` passes by the gateway's cache, but not the client's own caches of packs and versions.

## The first attempt
59cc0147 passed by those too. It was undone, as a model that tested it found it worse than the bug.
- rclone's HTTP backend sends a `HEAD` for each file that it lists, and leaves out one whose `HEAD` fails. So with the hosts away, `rclone sync` deleted all eight files of its mirror, and exited 0. Without the fix it kept them.
- Each `HEAD` read a whole pack. To copy 600 files of 1,000 bytes took about 140 MB, where it had taken under 3 MB.

Sharing the reads would mend the second, but any true 503 causes the first.

## Fix
rclone now gets no index page ([B2613](b2613-rclone-sync-deletes-what-cannot-be-read.md)), so it sends no such `HEAD`s. `Client.CheckEnd` reads the file's own range of its pack or version from the hosts, and checks its hash.

## Cost
Each `HEAD` of a small file reads the one or two stripes that have it, as that of a large file reads its last.

## Test
`TestTheGatewayAsksHostsForAHeadOfASmallFile` in `internal/keeper/tests/names`.
