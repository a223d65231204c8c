# B5452: one host that stated a tiny disk stopped all stores of a small network

Status: fixed.

## How it showed
A model that tested [the new forecast](../admitting-host-by-host.md) restarted one of six hosts with `--disk-speed 1KB`, under a code of 4 of 6. Keepers then admitted nothing (P28). No release had this.

## Cause
The forecast counts on two thirds of a rebuilder's spare helpers. With one spare, that passes over no whole host, so the slowest set the pace of all.

## Fix
It counts on at least one spare, if the code has one. Codes with more are unchanged. This was not run again on real processes.

## Tests
`TestOneHostWithNoDiskToSpareCannotShutOutStoresIfTheCodeHasASpareHelper` in `internal/keeper/forecast`.
