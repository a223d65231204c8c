# B431: on a very slow link, `get --list` can run out of three times the time that its bytes need

Status: open.

## How it showed
Found by the tester who checked the promises, in `check/run --scenario thin-reader --seed 63001`. At 0.25 Mbit/s, with k hosts left, 19 of 20 files of 150 kB had come when `--timeout 300s` ended (P3). Their bytes need 96 s.
In two more runs all 20 came in about 240 s, with n−k hosts dead and with none. No wrong byte was given.

## Cause
What B76 left. A restore fetches 16 files at once on any link. In those two runs it had up to 105 and 158 connections, and the link dropped 4,800 and 9,300 packets.
It carried 5 MB for 3 MB of files, and stood nearly idle for 30 to 40 s at a time, we infer while connections backed off.

## What was tried
Nothing new. B76 found that two files at once take 109 s, but would slow a fast link. The width should follow the link, as that of `put` does. But the time that a fetch takes does not tell a slow link
from silent hosts, and a narrow restore would wait behind files that cannot be had.

## Tests
`TestARestoreHasFewFetchesInFlightOnASlowLink` in `app/bulk` is the expected failure. It shows the cause alone.

## Known issue
On a link of about 0.25 Mbit/s, `get --list` takes two to five times as long as its bytes need, and may run out of its `--timeout`. Run it again: it keeps the files that it has.
