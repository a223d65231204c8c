# B2197: `get CID` and `get --name` gave up after 30 s, whatever `--timeout` allowed

Status: fixed.

## How it showed
A model that tested the clients found it on real processes. 17 of 24 hosts were down for 50 s, and the timeout was three minutes (P132).

## Cause
A client gives up on hosts after half a minute. Only a restore tried its files again.

## Fix
`get` now repeats the read of one file from where it stopped, and that of a name's listing (`bulk/patient.go`). So with `--timeout`, a `get` of a lost file takes all of it.

## Tests
`TestOneFileIsTriedUntilTheDeadlineAndNoByteComesTwice` in `internal/app/bulk`.
