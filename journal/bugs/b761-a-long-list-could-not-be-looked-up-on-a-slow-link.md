# B761: on a slow link, `verify` of a long list said that no keeper could answer

Status: fixed.

## How it showed
Found by a model that tested the client, on real processes. At 250 kbit/s, with a sound swarm, `verify --list` of 256 small files verified none and exited 4 (P15, P24). Twenty of them passed.
The fix of [B353](b353-verify-on-a-slow-link.md) had been tried with 40 files at most.

## Cause
One look-up asked for 256 files. Its answer has about 400 kB, three keepers sent it at once, and each had a fixed time to do so.

## Fix
If no keeper answers a look-up, `verify` asks again for 16 files at a time, and stops at the first part that fails (`lookUpMany` in `client/locate/pages.go`).

## Cost
On such a link, each 256 files first lose about 30 s to the look-up that fails. If the keepers really are silent, `verify` waits for one more look-up before it says so.

## Tests
`TestVerifyLooksUpALongListOverASlowLink` in `client` fails without the fix. On real processes at 250 kbit/s, all 6,144 slots of the 256 files were proved in 439 s.

## Attacked
By a model that wrote none of it, on real processes at 250 kbit/s. The list had 240 stored files, and five IDs that were never stored, some at the edges of parts. One keeper of three was killed after 42 s, and the link was later freed.
Every verdict was right, and in order. With all three killed, every file got "no keeper could answer", and none `not_found`. A part that fails also throws away the answers to the earlier parts of its 256 files.
