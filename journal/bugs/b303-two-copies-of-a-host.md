# B303: two copies of a host's folder took turns at being that host

Status: fixed.

## How it showed
Found by a model that tested B43's fix, which does the same for members, and shown on real processes. A host's folder was copied, and started at another address while the first ran.
The keeper moved the host from one address to the other dozens of times in a minute, and marked it as slow. One acknowledged file of 40 then failed `verify`, while `status` counted no loss and had no warning (P46).

## Cause
A host was known by its key alone. The copy that got no pings joined again, and took the address. Each was given slots, and was asked for those of the other.

## Fix
Before a keeper follows a host to a new address, it pings the old one, unless that is already silent. If another process answers there, the join is refused with a message that says what to do (`members/join.go`).

## Cost
A host that has moved may wait for one more ping. If the first copy is down when the second starts, the second becomes the host, and what it lacks is rebuilt, as for any host with an old disk.

## Tests
`TestACopyOfAHostJoinsOnlyOnceTheHostHasStopped` in `internal/keeper/tests/members` fails without the fix. With it, the address never changed in the first case, and all 48 files passed `verify`.

## Attacked
The model that finished this fix started copies of a paused host and of a stopped one, brought both first copies back, moved a third host, and restarted all three keepers, under stores. Each address changed once, and all 45 files passed `verify`.

A second model ran a copy beside its host under load, with three keepers, and killed and restarted one of those. The copy was refused throughout, and its `host status` said why. It logged that at every try.
When the first was down for three seconds, the copy took over and the first was refused, as the cost says. All 85 files ended whole. A move away from an address with no route took half a second.
Another model ran the first case again. The copy was refused, and logged that at every try (B394).
