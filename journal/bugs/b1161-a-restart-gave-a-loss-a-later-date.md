# B1161: a keeper's restart gave a new loss a later date

Status: fixed.

## How it showed
Found by the simulator: seed 20026 at 94cfec7 broke `warned` (P47). A host's keeper restarted 90 seconds after the host had died, and `status` warned of the loss's age that much too late.

## Cause
The date of a silence is saved with the host's downtime, which a keeper wrote only once it had changed by up to 150 seconds.

## Fix
The first write comes after 45 seconds (`DowntimeUnsaved` in `keeper/judge`). A restart within that time still moves the date, but the warning has 150 seconds to spare before the deadline.

## Cost
Two more writes to the catalog for a silence of between 45 and 150 seconds, and one more for a longer one.

## Tests
`TestASilenceKeepsItsDateIfTheKeeperRestartsSoonAfterItBegins` in `internal/keeper/tests/proofs`.
