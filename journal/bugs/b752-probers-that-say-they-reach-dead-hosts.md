# B752: after a large loss, hosts that say they reach the dead ones can delay or stop repair

Status: fixed.

## How it showed
Found by the simulator: seed 101761 at 6c635dc, traced by a developer who wrote none of the code at fault. A dead host was declared gone after 31 minutes, so its slots were rebuilt late (P4).
Several other hosts were dead or mostly down, five hosts lied as probers, and its keeper restarted about every three minutes.
On fake time, at 2 of 4, two of a file's holders died and a third said that it reached them. Two deadlines later nothing had been rebuilt. Without the lie the test finds nothing. It has not been run on real processes.

## Cause
When hosts with over a third of a keeper's seats are silent, other hosts must confirm that. Up to five are drawn by seats, and if half of them say that they reach those hosts, the keeper takes the fault for its own
and stops its clock, as in [B730](b730-hosts-that-answer-only-probers.md). Here the liars need half of the seats that are left, or luck in the draw.
In the seed the clock stood still for 510 of 1,840 seconds. Each such round also began the count of the silence again, and each restart lost the rule that two graces of silence are enough whatever probers say.

## Fix
That of [B730](b730-hosts-that-answer-only-probers.md), at the same cost: whatever probers say, a silent host is gone after four graces and a quarter.

## Tests
`TestDeadHostsAreReplacedThoughProbersSayThatTheyReachThem` in `internal/keeper/tests/members`.
