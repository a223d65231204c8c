# B1422: in a storm, a host that trickled to its readers was caught too late, with no warning

Status: fixed.

## How it showed
Found by `drill promises`, in seed 33013 and twice in 110100. A host passed its proofs and sent readers ten bytes a second. In 33013 its slots were back after up to 34 s of the 30, and `status` neither counted them nor warned (P4, P46, P47).

## Cause
No log was kept, so this comes from the timers. In a storm, routine probes came half as often, so two thirds of a deadline could pass before the first complaint. The storm excused that check's failure.
Only after a second were the host's other shelves checked, and a third round dismissed it. That is about 1.3 deadlines. The warning of an old complaint came after 1.2, since its limit was worked out for probes that are not spaced out.

## Fix
A storm no longer spaces out routine probes. When only the storm excuses a failed check, two more shelves are checked beside the second try. So such a host is dismissed within about three quarters of a deadline.

## Cost
Twice the routine probes in a storm. They read one stripe if whole batches would take over a hundredth of a typical link.
A host that seems quick, and serves no read for two graces of a storm, is dismissed a grace sooner.

## Tests
`TestAHostThatFailsAllItsReadersInAStormIsDismissedAfterTwoChecks` and `TestAStormDoesNotSpaceOutRoutineProbes` in `audit`. Seed 33013 also had reads that timed out and a slow host that lost a seat, which are [B1426](b1426-reads-hang-among-slow-and-lossy-hosts.md).
With the fix that seed ran once. The trickling host had failed its checks after 23 s, and the slowest slot was back in 18 s by the repair clock. `warned` still broke for one of its slots, whose new host was cut off just as it took the seat ([B1567](b1567-a-new-holder-that-vanishes-hides-an-old-loss.md)).
