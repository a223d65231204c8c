# B272: after a wide outage, `status` did not warn of a host that had been mostly down for over a deadline

Status: fixed.

## How it showed
Found by the simulator: seeds 71197, 71253 and 71488 at 1f399a5, traced by a developer who wrote none of that code. Nearly all hosts were away for over a quarter of an hour, while another was down but for a few seconds
in each grace. When the rest came back, `status` dropped its warnings, though that host's slots had been lost for 28 minutes or more (P46, P47). They were repaired in time by the repair clock.

## Cause
A silence that no prober confirms adds nothing to a host's downtime, which is right. But reports had no other date than that of the present silence, and each return began that again.

## Fix
A host's status has the date of its *spell*: silences of over half a grace, with returns of under a quarter between them. It is kept by real time, passes to the host's next keeper, and judges nobody.
From the second silence on, `status` dates the loss from the first (`view/spell.go`).

## Cost
One more field in gossip. The warning lasts for a quarter of a grace after such a host has come to stay. A spell is not saved. A keeper that restarts takes it up from the host's saved downtime,
if that is over half a grace, so it forgets a spell of which no silence was ever confirmed.

## Tests
`TestTheLossOfAMostlyDownHostIsDatedFromItsFirstSilence` in `keeper/tests/members`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, five hosts of six were away for over a deadline while the sixth was mostly down. When they were back, `status` warned of a loss as old as its first silence. A grace after it had come to stay, there was no warning.
