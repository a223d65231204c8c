# B1712: a keeper that was cut off from some hosts replaced their shelves while others were down

Status: fixed.

## How it showed
Found by the simulator, in seed 52159, which broke `not-robbed` (P33). It was what [B1163](b1163-dead-hosts-hid-that-a-keeper-was-cut-off.md) left.

## Cause
The keeper withheld its verdict on those hosts, but their open challenges still ran out of time, so their shelves were replaced.

## Fix
[Doubt](b730-hosts-that-answer-only-probers.md) now excuses a host's challenges with its silence.

A host whose own link drops large packets still counts as silent, and loses its seats, since no reader could use them.

## Tests
`TestHostsThatAKeeperIsCutOffFromKeepTheirSeatsWhileOthersAreDown` in `internal/keeper/tests/members`, which fails at 779d6422.
