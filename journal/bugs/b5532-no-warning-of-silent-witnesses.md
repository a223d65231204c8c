# B5532: `status` did not say that too many witnesses were silent, until they had been given up

Status: fixed.

## How it showed
A model that traced failed seeds of the simulator found it, under `homes`, `keeper-restart-all`, `host-slow` and `churn`. In seed 5 over a third of the witnesses were silent, so their list could not change ([B1582](b1582-stores-wait-once-most-witnesses-are-gone.md)).
For 13 minutes no warning named them, and by then stores had stopped.

## Cause
The only warnings were for witnesses that had been given up, and for stores that were refused.

## Fix
`status` warns whenever the wait for hosts is over and too few witnesses have answered lately. It does not ask for `end-wait` until they have been given up.

## Tests
`TestStatusWarnsOfSilentWitnessesBeforeTheyAreGivenUp` in `internal/keeper/tests/witnesses`.
