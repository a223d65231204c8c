# B776: keepers that are two relays apart all keep their work, and repair can stop

Status: open.

## How it showed
Found by a tester of the fixes of [B771](b771-no-relay-to-a-host-whose-keeper-is-out-of-reach.md) and [B772](b772-keepers-split-one-way-into-halves.md), on real processes. Two sites had two keepers each, and only one of the four links between them carried calls.
etcd and all hosts were in reach of every keeper. The only free host belonged to a keeper without that link, and a holder died.
4 and 3 of 18 files were still short of a slot after two deadlines, in two runs of two (P4, P50). They were repaired 3 s after the links were mended. Without the cuts the repair took 11 s.

## Cause
A call goes through one relay at most, and a keeper's gossip has only its own hosts. So the two keepers at the ends know nothing of each other's hosts.
Each hears two keepers of the other three, and so takes itself to be in the larger part (`keepsWork`, in `fitness/split.go`). Neither fix caused this, and both should stay.

## What was tried
No fix has been tried. Keepers could pass on each other's gossip, but a stolen key could then speak for any host.

## Tests
`TestOnlyOneOfTwoKeepersThatAreTwoRelaysApartKeepsItsWork` in `internal/keeper` is an expected failure. It shows that both keep their work. A test that waited for the repair saw it fail in only 63 runs of 65, and was not kept.

## Known issue
If two keepers can call each other neither directly nor through a third, while each hears most of the others, both keep their work. It takes four keepers and three broken links. Neither can use the other's hosts, and a repair that needs one of those waits.
`status` may warn of overdue proofs, and does not name the links. Let every keeper reach every other keeper's port, or stop one of the two.
