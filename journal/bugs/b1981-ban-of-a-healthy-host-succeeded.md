# B1981: `ban` of a host whose ban did not wait exited 0, and banned nobody

Status: fixed.

## How it showed
A model that tested the admin's commands left it as a lead. Exit 0 means that everything asked for was done (P15).

## Cause
The keeper passed over named hosts to which the order did not apply, as it does for `--waiting`.

## Fix
If a named host is neither banned nor waiting, the keeper changes nothing, and the command exits 2. `unban` of a healthy host still exits 0, since the host is then as the admin asked.

## Tests
`TestBanningAHostWhoseBanDoesNotWaitFails` in `internal/keeper/tests/proofs`.
