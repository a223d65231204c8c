# B1016: a keeper whose member of etcd was behind could enrol no host

Status: fixed.

## How it showed
40,000 hosts started at once, and brought back a lost catalog. 12 of 32 keepers enrolled almost nobody, and the last host joined only after seven minutes.

## Cause
An enrolment succeeds only if the keeper's mirror has every host. One that is seconds behind never has, while hosts join elsewhere. Since [B1011](b1011-handshakes-for-callers-that-had-left.md)
such a keeper answered `busy`, and hosts came back to it.

## Fix
A keeper that has failed for two beats, while others succeeded, tells the hosts that are waiting for it to ask another.
At first it told all new hosts so. That brought the seven minutes down to five, but on starved keepers one try then had a handshake with each. The narrower rule has not run at size.

## Tests
`TestAKeeperThatLosesEveryRaceToEnrolSendsOnTheHostsThatWait` in `internal/keeper/members`.
