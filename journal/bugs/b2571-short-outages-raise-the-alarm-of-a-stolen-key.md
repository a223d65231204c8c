# B2571: `status` suspects a stolen key after short outages or disk errors

Status: open. Effect: wrong answer.

## How it showed
Found on real processes by a model that checked the promises, with 12 hosts at 2 of 6 and a grace of 10 s. Four hosts were killed for 7 s, and then four others. Of 90 shelves, 33 and 41 went to the trash, and `status` warned of a surge of drops with all well (P48).
It also warned after hosts were away while there was no quorum, and after three hosts' reads failed for 40 s. No file was harmed. Release 0.1.0 warns too.

## Cause
The fix to [B1904](b1904-outages-passed-for-a-theft.md) excuses only the drops of hosts that were given up as gone. Early rebuilds that are called off, stopgap copies and unreadable shelves are dropped by hosts that never were.

## Why it is open
No fix was built. Keepers would have to count the drops that they ordered, in a record that outlasts a restart and a change of keeper. A stolen key can write any such record, and must not be able to hide its own drops in it.

## Tests
Expected failure: `TestDropsAfterShortOutagesAreNoSurge` in `internal/keeper`.

## Known issue
The warning is harmless if the keepers logged `shelf dropped` for each shelf. It ends after a day.
