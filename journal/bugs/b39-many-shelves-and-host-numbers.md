# B39: an old swarm had more shelves than it could prove, and more host numbers than gossip could carry

Status: partly fixed.

## How it showed
A host with 26,000 shelves had each challenged only every 34 minutes, however quickly it answered. A file every ten minutes gets a swarm of 48 hosts there within a year.
And once a host had a number above 131,071, a keeper that restarted never heard the other keepers again, so repairs stopped.

## Cause
A host was sent at most 64 challenges a beat. The first gossip to a keeper had a list with an element for each host number, and no list that long decodes.

## Fix
The bound on open challenges grows with the host's shelves (`judge/schedule.go`). If the keeper cannot keep up with those, they wait in its queue, and it refuses stores.
The times in the first gossip are sent as bytes.

A shared group is still sealed after one idle grace, and groups are never merged.

## Cost
The gossip message has changed, so old and new keepers do not understand each other's first one.

## Tests
`TestEveryShelfIsChallengedOnceAPeriodHoweverManyAHostHas` in `judge`, and `TestTheFirstGossipDecodesHoweverHighTheHostNumbers` in `members`.
`TestATrickleOfSmallFilesSharesAGroup` in `internal/keeper` is an expected failure.

## Attacked
A second reader undid the bound on challenges and saw its test fail, and ran nothing else against it.

## Known issue
Small files that reach a keeper over five minutes apart get a group each, and groups are never merged. At one file in ten minutes, each of 48 hosts gains 72 shelves a day, and after five years
has more than its inventory can name (from reading the code). Store small files together, or add hosts as the shelves grow.
