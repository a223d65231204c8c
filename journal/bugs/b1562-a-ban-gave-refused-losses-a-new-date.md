# B1562: a ban gave a new date to the losses that a full catalog had refused

Status: fixed.

## How it showed
Found by the simulator: seed 52554 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). A host forged proofs while the catalog was full. For a minute, `status` counted a slot that had been lost for 40, and did not warn of its age.

## Cause
The keeper kept the dates of the refused losses in memory. Once the catalog had room the host was banned, and a banned host's other shelves are dated from the ban. That this was the cause in the seed is inferred.

## Fix
A keeper writes down a host's refused losses before it records a lie (`recordRefusedLosses` in `keeper/audit`). If it restarts first, each loss is dated a period before it is found again.

## Tests
`TestALossThatTheCatalogRefusedKeepsItsDateWhenItsHostIsBanned` in `audit`.
