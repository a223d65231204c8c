# B3370: a crowd that stores one file just after the witnesses have returned makes two copies

Status: fixed.

## How it showed
Simulator seed 322 broke `one-copy`. Twelve clients stored one file three seconds after an exodus had ended, and two keepers each gave a ticket for it.

## Cause
While the witnesses were away, the file's own keeper refused offers as `unavailable`. A client that had been referred to it then passed it over for five seconds, as it would a dead keeper, and had another take the file.

## Fix
That refusal has a cause, which a client does not hold against the keeper. See `TestAKeeperThatLackedWitnessesIsReferredToAgainAtOnce`.
