# B734: a swarm that is filled to its limit heals a sudden loss a fifth later than its forecast

Status: fixed.

## How it showed
A developer ran the storm that [B35](b35-admission-too-generous.md) still lacked: 60 hosts that hold about as much as admission allows, of which 5% leave at once.
At aa941aa the last slot was back after 1.02, 0.99 and 1.01 of the deadline, so two runs of three broke P4. At f0f747d the same storm took 0.82, 0.84 and 0.85.
No fetch failed, and no honest host lost a slot. [The figures](../results-of-the-first-release.md#at-the-limit-of-admission).

## Cause
Repair has become slower since f0f747d, and the forecast's allowance (`inefficiency` in `keeper/forecast/forecast.go`) was measured before that.
It now moves 2.36 bytes for each one lost, where it moved 2.16, and uses 0.58 of the hosts' uploads, where it used 0.63. Which fixes cost that was not traced. The extra rebuilds of B31 and B34 are the first to look at.

## What was tried
The allowance was raised from 1.4 to 1.7, which gives a forecast of 1.00 for this storm. A swarm then holds a fifth less, and `plan` admitted the brief's 2 PB on no link that was tried, up to 170 Mbit/s, since the allowance also covers disks.
At least seven tests have figures that rest on the old one, some from long simulations that would have to be run again. It was not kept, and no storm was run with it. To raise it for links alone is the next thing to try.

At the full weight the gap is wider, under the lane code too: a storm took 1.06 against a forecast of 0.82. [Those runs](../the-targets-storm.md) give constants that would cover it.

## Fix
The allowance is 1.62 for links, and still 1.4 for disks. Audits count for 8,000 bytes a slot. [The storms, and what that costs](../a-true-forecast.md).
[A term for seeks](../hard-disks.md#the-forecast) came later.

## Tests
`TestNoStormOutlastsItsForecast` in `keeper/forecast`. It compares the forecast with measured storms, and runs none.
