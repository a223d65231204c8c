# B3370: a crowd that stores one file just after the witnesses have returned makes two copies

Status: open. Effect: requests.

## How it showed
Simulator seed 322 broke `one-copy`. Twelve clients stored one file three seconds after an exodus had ended, and two keepers each gave a ticket for it.

## Cause
While the witnesses were away, the file's own keeper refused offers as `unavailable`. A client that had been referred to it then passed it over for five seconds, as it would a dead keeper, and had another take the file.

## Why it is open
[A patch](../unmerged/b3370-attempt.patch) gives that refusal a cause, which a client does not hold against the keeper. Its test and the seed pass.
But it changes the schedules of 241 of CI's seeds, and seed 537 then shows [B3372](b3372-a-host-makes-way-and-takes-no-seat.md), which cannot be an expected failure. The patch does not cause that bug. Mend that first, and then apply it.

## Tests
Seed 322 is a known failure of the simulator.

## Known issue
For five seconds after most witnesses return, clients that store the same file may each make a copy. Nothing is lost.
