# B1409: restored keepers counted hosts that had never answered as heard

Status: fixed.

## How it showed
Found by a model that tested the keepers, on real processes. Three keepers were started from a backup with `--restored`, while most seats were out of their reach.
They acknowledged a store though no seat had been heard (P28). The old keepers, which still ran with those hosts, then said that the file had never been acknowledged (P16).

## Cause
Gossip gives the age of each host's last answer. For a host that had never answered, that was the age of the zero time, which saturates at 292 years.
The listener turned it into a date in the 1700s, and every rule that asks whether a host has ever answered tests for the zero time. So each keeper counted all the silent hosts of the others.

## Fix
The largest age means that there has been no answer (to leave it out was [B1602](b1602-old-keepers-read-no-age-as-just-now.md)), in calls and in posts alike. That also mends the other readers of the date: the room for repairs, the forecast of growth, and the dates of silences.
It costs nothing, and needs no new protocol. Until the last keeper has been upgraded the bug can still show.

The other times in messages and records were read for the same mistake. Dates are sent as dates, whose zero survives, and the other ages (`node.Ages`, a post's `Failing`, an overview's `Age`) are made only from times that are set.

## Tests
`TestAHostThatHasNeverAnsweredIsNotHeardOfInGossip` in `internal/keeper/members` fails without the fix. On real processes the restored keepers now refuse the store.
