# B2784: a file with fewer than k slots at public addresses is not moved out of a private network

Status: open. Effect: repair.

A new host pulls what it rebuilds, so one outside cannot use slots inside. It takes a file that was stored [before such hosts were refused seats](b2783-hosts-on-the-keepers-network.md), or while the network was private.

A reviewing model's script `hosts_on_the_keepers_lan_take_seats` shows it on real processes, if ba470c3f stores the file and the network is then upgraded.

Nothing is freed. The file can be read from inside, `stat` does not call it whole, and `status` counts it. Give its hosts public addresses, or store it again from inside. The old copy is then still counted.

A fix would have the old host send its shelf to the new one.

## Proposed as a limit
A model that did not write this argument tried to break it, by reading. It holds. The bug stays open, since it names a possible fix, though that is a new feature.

No host outside can open a connection to one inside, and every transfer of a shelf is opened by its receiver. A host inside could rebuild it, but that leaves it inside.
So no choice of hosts or orders moves the bytes. It takes a new way to send a shelf, or keepers that carry it, and either is a new feature.

## Tests
`TestAFileIsMovedOutOfAPrivateNetwork` in `internal/keeper/tests/members` is expected to fail.

## The rebuild inside was late too
Repair falls back on a host inside, and with 30 hosts outside that missed the deadline in about one run of ten. That part is [mended](../hosts-at-private-addresses.md#a-rebuild-that-waits-for-hosts-outside).
