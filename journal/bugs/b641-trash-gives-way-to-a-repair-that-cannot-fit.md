# B641: old trash gives way to a repair that cannot fit

Status: fixed.

## How it showed
A model that tested B441's fix, which caused it, read it in the code. A test of `host/shelf` shows it. It was not run on real processes.

## Cause
A repair in place learned how many pages are wrong only as they arrived, and reserved room in steps. Each step could remove old trash, before it was known whether the last would fit.

## Fix
Since [B441](b441-a-full-host-cannot-repair-its-own-slot.md)'s second fix a repair needs room only for one batch and for the slot's holes. It reserves that once, after the slot has been checked.

## Tests
`TestARepairOfALargeSlotLeavesTheTrash` in `host/shelf`.
