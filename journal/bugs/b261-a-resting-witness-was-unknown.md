# B261: a client with an old config found no witness while a member rested

Status: fixed.

## How it showed
Found by a model that tested the stores, and wrote none of the code, on real processes. A network grew from one member to three. One then died, and another gave up its work, as it could not reach the hosts.
There was a quorum, and `status` said that stores were taken. But every `put` with a config from before the growth ended as `unavailable` (P28, P50), in two runs of two.
A config that knew all three stored, and so did the old one if no keeper rested.

## Cause
Since B54's fix a second member must witness each store. A keeper named only the working keepers to a client, so the client had no address for the only other member that was running.

## Fix
A keeper's greeting also names the keepers that rest (`members/join.go`). A client asks those after the working ones.

## Cost
The greeting has one more field.

## Tests
`TestAKeeperThatRestsIsStillAWitness` in `internal/keeper/tests/keys`.

## Attacked
A model that wrote none of the fix read it, and found nothing. On real processes a keeper that rested still gave the second word for `not_found`. A config from before a growth was not tried again.
Another grew a real network from one member to three, killed one, and cut another off from the hosts. A fresh copy of the old config stored and read every file, with either new member resting.
With the first member cut off, that one did not rest, and stores failed for another reason (B395).
