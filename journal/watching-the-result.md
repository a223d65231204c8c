# `status` watches how old the proofs and losses are

- **Problem.** Repair stopped in three ways while `status` was green: a keeper's full disk, a keeper that kept restarting, and etcd's quota.
  A warning for each cause would miss the fourth.
- **Options.** Each keeper reports its own oldest proof; proofs are dated in the catalog; hosts are asked; or keepers gossip how far each
  host has been proved.
- **Choice.** Every keeper holds one time for each host, through which that host's shelves have been proved. Only finished challenges
  advance it, and `status` warns when it is old.
- **Figure.** In a healthy swarm that time is about a second old, at a deadline of 30 s. With a lone keeper's links cut, `status` warned
  after 8 s.

## How we knew
`status` had `proof_lag_seconds`, which is the length of one queue, as reported by the keeper that owns the queue. A challenge that was
cancelled for want of a packing list left the queue at once, so the lag was 0 while 73 slots were missing. `slots_lost` counted what had
been written to the catalog, so at the quota it was 0 with 58 missing. We first wrote six tests of the keeper, and each waited two minutes
for a warning that never came.

## Options
Only the last was built. The others were rejected by reasoning, not by measurement.

| | against it |
|---|---|
| each keeper reports its own oldest proof | the one that fails says nothing, or has just restarted and says zero |
| write each proof's date to the catalog | 10,000 writes a second at the target, and none at the quota |
| ask hosts when they were last challenged | a stranger's word, and one that cheats has every reason to say "just now" |
| gossip each host's oldest proof | in a healthy swarm that is a whole period old. A keeper that takes over cannot tell which shelves it stands for, so it would age until all had been proved again, and an ordinary restart would warn |
| **gossip the time through which each host's scheduled challenges have been done** | it needs keepers to agree on the schedule, which they do unless their clocks differ |

Every shelf is challenged at a fixed point in the period. So one time says, for all of a host's shelves, which are overdue and when each was
last proved at the latest. A new keeper asks for those first, and dates a loss by it. Gossip carries the sender's clock too, so a wrong
clock changes no age. The cost is one number in the gossip about each host, and one pass over the hosts for each report. Nothing walks the
groups. With 40,000 hosts and 50,000 groups (`drill scale catalog`, one run each) an idle keeper took 7.4% of a core before, and 8.1%
after, with other changes of that day included.

A keeper that starts asks the others for these times. If it is alone it has only the catalog, where each session writes the time of the
slowest host, twice in a lease. If that write fails the time grows older, which errs towards a warning.

**The limits.** A silent or stalling host may keep a proof waiting for a grace, so the limit is a grace and a half. That is 11/12 of the
deadline after the slot's last proof, and a loss has the same limit. At the deadline itself the warning would come after the promise was
broken.

**Losses that could not be written** go in the gossip about the host, as a flag for a whole host and a count of slots for its shelves. Every
keeper adds them to `slots_lost`.

**When no keeper has a session in etcd.** `status` first looks for a keeper that has one. Failing that, any keeper says what it last knew,
and why it has none.

## Results
Single runs on four cores of a busy machine.

| | before | after |
|---|---|---|
| etcd's quota; 4 hosts leave and 2 delete their shelves | `slots_lost` 0, no warning; `put` blames the quorum | `slots_lost` 58; warnings of the quota, of proofs and of the oldest loss; `put` names the quota |
| a storm on 60 hosts and 3 keepers, deadline 30 s, healed in 11.7 s | | at most 5 s unproved (limit 7.5) and 10 s lost (limit 27.5); neither warned |
| a storm at five times that weight on 2 Mbit/s, deadline 1 min | | **warned throughout,** before the storm too: see below |

## What I had wrong
I expected no warning in the heavier storm. But 16 hosts were overdue after the swarm was restarted on slow links, and two or three stayed
so, by up to 87 s with a period of 40. The drill gives three hosts a fifth of the link, and each was asked for about 28 proofs a second on
0.4 Mbit/s, so I take it that those could not keep up. Nothing had shown that before. The warning is true, and no shelf is moved for it. It
showed three faults of mine:
- A large swarm will always have such a host, so one of them must not page anyone. `hosts_overdue` counts them, and the page is for over 1%.
- One such host holds back the time in the catalog, so a keeper that restarted took all its hosts for overdue. That is why a starting keeper
  asks the others.
- Challenges that another keeper had missed counted as this keeper's lag, which makes it refuse stores, and they were sent in no particular
  order.

## Not done
- A host that stays too slow for its proofs keeps its shelves, as long as it answers each challenge within the grace.
- A lone keeper that restarts beside such a host counts all hosts as overdue until it has challenged them all once.
- The swarm's metrics still need a keeper with a session. Without one `NoQuorum` fires. The dashboard
  [no longer does](breaking-what-a-keeper-needs.md).
