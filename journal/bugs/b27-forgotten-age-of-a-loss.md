# B27: a lost catalog forgot how old a loss was, so `status` did not warn

Status: fixed.

## How it showed
Files had been unreadable for 105 s of a 60 s deadline, through two losses of the catalog. `status` counted the lost slots, gave the oldest loss as 50 s, and did not warn of it.

## Cause
The only warning of a loss went by its age, and a loss was dated from when this catalog first saw it.

## Fix
`status` warns at once of any group with a file below k. It also warns of every loss that may be older than its date: a seat that has had no holder since its
group was recovered, and any loss that was found within a deadline of the catalog going back. The warning for a swarm that is too full to heal a sudden loss belongs to B35.

## Cost
After a lost catalog, a loss that is truly new is warned of too, until it is repaired. The generation's record has a new field.

## Tests
The last two in `keeper/tests/recovery/lost_groups_test.go`.

## Attacked
A second model read the fix, and undid it to see both tests fail. Nothing else was tried.
