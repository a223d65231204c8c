# B3977: invited hosts that have failed a rebuild are asked again before other hosts, so a repair can be late

Status: fixed.

## How it showed
Seed 9300409 of the simulator broke `repaired` (P4) at 5007672d. Ten hosts of 15 lied, two were dead, and the keepers kept restarting. The only honest host that was free for one seat was a guest, which had been mostly down.
The seat moved to it 50 minutes after the loss, and 35 after the guest was good again. The file stayed readable.

## Cause
Found by a replay that logged each move. The planner takes the first tier in which it finds any host, and every invited host comes before every guest (`choose` and `tiersByInvitation`). Within a tier, hosts that have failed are asked again.
Forgers fail at once, and so are always free. They were asked over 30 times. The guest was asked twice, and the first time it was busy.

## Fix
Once a repair is held up, guests take turns with the invited hosts that have failed it. An invited host that has not been asked still goes first. Liars whose bans wait now come after all others ([B3978](b3978-liars-whose-bans-wait-keep-seats-moving.md)).

## Cost
In the second half of a deadline, a guest can get an invited seat that an invited host would have taken at its second try. It is then replaced like any stand-in.

## Tests
`TestInvitedLiarsKeepNoRepairFromAnHonestGuest` in `internal/keeper/repair/planner` was the expected failure.
