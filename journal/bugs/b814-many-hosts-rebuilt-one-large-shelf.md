# B814: seventeen hosts rebuilt one large shelf, though the first was on time

Status: fixed.

## How it showed
In an idle, honest swarm of 32 hosts on 8 Mbit/s, with a deadline of a minute, one holder of a 64 MiB file was killed. Seventeen hosts began on its shelf. The first took the seat.

## Cause
A step of the seat's clock is at most a tenth of the deadline, whatever the shelf's size, and each step started more hosts.

## Fix
Progress that the keeper has checked puts the steps off. See [the design](../checked-progress.md). One host now rebuilds that shelf.

## Cost
A liar that does the work can hold a seat for longer than before, and [B860](b860-a-shelf-too-large-to-rebuild-twice.md) is new.

## Tests
`keeper/tests/repair/wasted_rebuilds_test.go`, and `progress_test.go` in `planner`.
