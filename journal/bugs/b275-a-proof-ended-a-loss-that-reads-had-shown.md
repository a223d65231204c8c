# B275: a host that failed its readers got its seat back by a proof, which hid the loss and its age

Status: fixed.

## How it showed
Found by the simulator: seed 61411 with `--faults host-slow,shortage,flood,liar-trickle,liar-stall,region`, traced by a developer who wrote none of that code.
A host passed its proofs and trickled to readers, and no other host was free. Half a second after its shelf was marked as lost, it had "repaired" it in place, and `status` no longer counted the slots.
The next verdict, seven minutes later, dated the loss anew, so `status` did not warn when the loss had lasted for 28 minutes (P46, P47).

## Cause
A move ended with a first proof, which is the one test that such a host is known to pass. It could take the lost seats of others in the same way.

## Fix
If the move's host has a failed read on its record, the keeper also reads a random stripe of the new shelf, as a stranger, before the swap (`checkServes` in `keeper/repair/swap.go`).
If that is not served, the move fails, and the loss keeps its date. The failure is no offence, since the keeper's own link may be the cause.

## Cost
One read probe, of under a megabyte, for each move to such a host, unless it is dismissed or banned, and the admin unbans it. A host that trickles holds that move for a grace, as one that stalls on its first proof does.
A host that withholds only some stripes may pass, and is then found again by its readers, as before.

## Tests
`TestAProofAloneGivesNoSeatBackToAHostThatFailsItsReaders` in `keeper/tests/proofs`. The seed passes with the fix, and its trace shows such moves being refused.

## Attacked
By a model that wrote none of it, on real processes. An honest host with one failed read on its record was the only free one for groups with files of 0 bytes to 3 MiB. A holder was killed, and all were whole again in 13 s, at a deadline of 60 s.
Not tried: a host that trickles. `unban` clears only a host that is banned or dismissed, so after one or two failed reads the probe stays for good.

A second model only read the change, and found nothing.
