# B1424: `host leave` did not end if the successor uploaded slowly

Status: fixed.

## How it showed
A model that tested repair found it on real processes. A shelf of 160 small files moved in 4 s to a host with `--up 2mbit`. Three deadlines later the old host still waited, and nothing was logged (P234).

## Cause
The successor had one move for its proof of the whole shelf, which under the lane code can be larger than the shelf. The next try came a period later, and began from nothing.
The keeper's limits for the drop, for its own proof of the successor, and for the copying of slots did not depend on their size either.

## Fix
Each part of the proof has its own limit. That limit, and the keeper's three, grow with the bytes to be carried (`settings.TransferAllowance`). A host logs a handover that fails.

A handover can now take long. So the keeper calls it off once the group is no longer whole, and the host once the drop's signer is revoked.

## Cost
A stray serves nobody while it is handed over. A successor that has all the slots can now draw that out to about two minutes for each part, where it had 90 s in all.
A handover that its keeper's restart cuts off still begins again, a period later.

## Tests
`TestAShelfIsHandedOverToASuccessorThatProvesSlowly` in `internal/keeper/tests/repair`, and `TestAHandoverIsCalledOffWhenItsGroupLosesASeat` in `handover`.
