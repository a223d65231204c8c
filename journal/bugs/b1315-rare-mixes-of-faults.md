# B1315: under rare mixes of faults, a repair or a warning is late, a store waits, or an honest host loses a seat

Status: open. Effect: repair.

These are faults of the product that have not been mended. Most could be. Each has a saved plan in `.ci/known-failures`.

## How it showed
Found by [the release's 3,000 seeds](../what-the-simulator-found.md#the-releases-seeds). Each replays at 2e387c5 with `drill sim --seeds N`. None lost a file.

| seed | what happened | cause | a way to mend it |
|---|---|---|---|
| 51637, 51927 | Four slots of a copy stayed lost for 72 and for 51 minutes. The file had a second copy | [B1162](b1162-two-failing-seats-stopped-their-groups-repair.md) counts failures in the keeper's memory, and the keeper restarted every few minutes | Go by the age of the loss |
| 51441 | A repair took 35 minutes, and `status` said that a file which every fetch read had fewer than k slots in reach | A second copy of the keepers had four shelves rebuilt, and stopped. An inventory takes no shelf for a source while its host says that it is being built | Take it if its group is below k. The seed passes with that, and nothing else was run |
| 51539 | Three honest hosts each lost a seat, and got an offence | After a stolen key's highest mark, and then marks from a copy of the keepers, hosts took the true keepers' permits for expired, and withheld shares | Forget the expiry together with a removed key's mark |
| 50678 | Three stores of ten timed out, with just n fit hosts in a closed network | One keeper failed to open a group at every try, and never graded a host lower for it. We infer that four refusers in nine seats were more than [B1164](b1164-one-refuser-stopped-stores-in-a-small-closed-network.md) allows for | Move an invited host from a guest's seat to the refuser's |
| 50269 | Two honest hosts had each other's seats for under three minutes | They had exchanged seats since the backup to which the catalog went back. A host that has a seat in a group can win no other, so both rebuilt in place, and the ring was then undone | Let a recovery scan exchange seats |
| 52554 | For a minute, `status` counted a slot that had been lost for 40, and did not warn of its age | Its host forged proofs while the catalog was full. We infer that the loss was dated from the ban, which came once the catalog had room | Keep the date of a loss that the catalog refused |
| 52595 | For 12 minutes `status` neither counted nor warned of a mostly-down host's 22 slots | All other hosts had been away for 35 minutes. The keepers suspected their own network and kept restarting, so they saved none of its downtime | None is known |
