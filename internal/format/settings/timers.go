package settings

import "time"

// Every timer that follows from the deadline is named here, so that they can be read side by
// side. At the default deadline a beat is 5 s, a move 90 s, and a grace 5 minutes.

// Beat is how often a keeper pings each of its hosts. It is capped, since
// people wait on a few things that take a beat or two.
func (d Deadline) Beat() time.Duration { return min(time.Duration(d)/120, 5*time.Second) }

// Grace is how long a host may be silent, or late, before anything is taken.
func (d Deadline) Grace() time.Duration { return time.Duration(d) / 6 }

// Move is how long one shelf should take to rebuild.
func (d Deadline) Move() time.Duration { return time.Duration(d) / 20 }

// Day is a day at the default deadline: the time for which conduct is remembered.
func (d Deadline) Day() time.Duration { return 48 * time.Duration(d) }

// ExpiredStay is how long a shelf whose slots all had a term stays in the trash: a day, unless the term was under a week.
func (d Deadline) ExpiredStay(longest Term) time.Duration { return min(d.Day(), longest.Duration()/7) }

// Scrub is the longest that a host takes to read all of its disk: a week, by default.
func (d Deadline) Scrub() time.Duration { return 336 * time.Duration(d) }

// QuickScrub is the shortest. It leaves time to repair what is found within the deadline.
func (d Deadline) QuickScrub() time.Duration { return time.Duration(d) / 2 }

// Calls and ticks.

// CallTimeout is how long a keeper waits for a peer while a client waits for the keeper.
func (d Deadline) CallTimeout() time.Duration {
	return min(max(d.Grace()/2, 2*time.Second), 30*time.Second)
}

// ShortCallTimeout is for a call after which there must be time to try another peer.
func (d Deadline) ShortCallTimeout() time.Duration { return d.CallTimeout() / 2 }

// QuickCallTimeout is for the first of several steps that a client waits for.
func (d Deadline) QuickCallTimeout() time.Duration { return d.CallTimeout() / 4 }

// SlowCallTimeout is for a call to a host that may be slow: it has the whole grace.
func (d Deadline) SlowCallTimeout() time.Duration { return d.Grace() + d.Beat() }

// TransferAllowance is what a time limit must add for the bytes that its call may carry. It goes
// by the slowest link on which a host is of use, 1 Mbit/s, shared with three other calls.
func TransferAllowance(bytes int64) time.Duration {
	const bytesPerSecond = 1e6 / 8 / 4
	return time.Duration(bytes) * (time.Second / bytesPerSecond)
}

// Retry is the pause before work that has failed, or has found no room, is tried again.
func (d Deadline) Retry() time.Duration { return min(d.Beat(), time.Second) }

// BudgetWait is how long a call may hold a part of the budget that another call is waiting for.
func (d Deadline) BudgetWait() time.Duration { return max(d.Beat(), time.Second) }

// BusyTick is the time between the ticks of a keeper that has news.
func (d Deadline) BusyTick() time.Duration { return min(d.Beat()/2, 250*time.Millisecond) }

// IdleTick is the time between those of one that has none.
func (d Deadline) IdleTick() time.Duration { return d.Beat() / 2 }

// LateTick is a gap between ticks that shows that the keeper was paused, or short of processor.
func (d Deadline) LateTick() time.Duration { return 3 * d.Beat() }

// Startup is how long a keeper that has just started takes to learn who is in the swarm.
func (d Deadline) Startup() time.Duration { return 2 * d.Beat() }

// JoinWait is how long a host's join waits for the catalog. The host gives each keeper a beat.
func (d Deadline) JoinWait() time.Duration { return max(d.Beat()/2, 2*time.Second) }

// Heartbeats.

// Prompt is how soon a host that is well answers. One that takes longer is slow, or silent.
func (d Deadline) Prompt() time.Duration { return 2 * d.Beat() }

// CallOverdue is when a call with no reply makes a keeper test its link. It is longer than any call asks its peer to wait.
func (d Deadline) CallOverdue() time.Duration { return 2 * d.Prompt() }

// SlowFor is how long a host counts as slow after a late answer.
func (d Deadline) SlowFor() time.Duration { return d.Grace() / 2 }

// GoneAfter is the silence after which a host is gone, if probers miss it too.
func (d Deadline) GoneAfter() time.Duration { return d.Grace() + d.Beat() }

// DowntimeLimit is by how much a host's silences may outweigh the time for which it answers.
func (d Deadline) DowntimeLimit() time.Duration { return d.Grace() * 5 / 2 }

// DoubtLimit is how long keepers that suspect their own network put off the verdict on a silent host.
// It outlasts a cut of two thirds of the deadline, and leaves over a quarter of it to seat the rebuilt shelves.
func (d Deadline) DoubtLimit() time.Duration { return d.Grace() * 17 / 4 }

// LongDoubt is when such a host's shelves count as at risk, so that rebuilds which cannot wait begin.
func (d Deadline) LongDoubt() time.Duration { return 2 * d.Grace() }

// GonePingInterval is the time between pings to a host whose grace is over.
func (d Deadline) GonePingInterval() time.Duration { return d.Grace() / 10 }

// KeptPingInterval is the time between those unanswered pings that stay open for a whole grace.
func (d Deadline) KeptPingInterval() time.Duration { return d.Grace() / 8 }

// PassOnAfter is the silence after which a host goes to a keeper that can reach it.
func (d Deadline) PassOnAfter() time.Duration { return d.Grace() / 2 }

// PaddedPingInterval is how often a ping fills a packet. So a path that drops large packets
// shows as a silence, well before a challenge would expire and the host be blamed.
func (d Deadline) PaddedPingInterval() time.Duration { return d.Grace() / 3 }

// NewsInterval is the longest that a host goes without a signed mark, or a small change in the tally.
func (d Deadline) NewsInterval() time.Duration { return 10 * d.Beat() }

// GossipTimeout is how long a keeper waits for gossip, or keeps one ping open before it sends another.
func (d Deadline) GossipTimeout() time.Duration { return 4 * d.Beat() }

// Unobserved is a break in which a host could have come and gone unseen. After a longer
// one, what was seen before it no longer counts against the host.
func (d Deadline) Unobserved() time.Duration { return d.Grace() / 4 }

// Challenges and probes.

// ChallengeLate is when an unanswered challenge is written down, so that another keeper would ask the same.
func (d Deadline) ChallengeLate() time.Duration { return d.Grace() / 3 }

// ChallengeRepeat is when it is sent again, in case its connection has died.
func (d Deadline) ChallengeRepeat() time.Duration { return d.Grace() * 2 / 3 }

// AnswerLimit is how long a host has to answer a challenge, or to serve a probe.
func (d Deadline) AnswerLimit() time.Duration { return d.Grace() + 3*d.Beat() }

// UnansweredStep is how often the wait for a late answer is written down, for the next keeper.
func (d Deadline) UnansweredStep() time.Duration { return d.Grace() / 6 }

// ReplaceAfter is the wait for an answer after which a rebuilt shelf takes the seat, whatever the
// holder's excuse. The rebuild begins after a grace. The rest is for a holder that has just come back to
// answer, and with the default period it comes to [Deadline.LossLimit] after the slot's last proof.
func (d Deadline) ReplaceAfter() time.Duration { return d.Grace() * 3 / 2 }

// AttemptTimeout bounds one call of a challenge. An answer is of use until the shelf has been replaced.
func (d Deadline) AttemptTimeout() time.Duration { return 3 * d.Grace() }

// Recheck is the least time between two looks at one shelf, host or complaint, when there is a reason to look again.
func (d Deadline) Recheck() time.Duration { return d.Grace() / 2 }

// ProofBacklog is how long a host may take to work off challenges that all fell due together.
func (d Deadline) ProofBacklog() time.Duration { return 2 * d.Grace() }

// ReportDamageWithin is how long an honest host takes to report damage that a read has run into.
func (d Deadline) ReportDamageWithin() time.Duration { return 3 * d.Beat() }

// ProbeInterval is the longest between two hosts that are sent to read from a host.
func (d Deadline) ProbeInterval() time.Duration { return time.Duration(d) / 3 }

// ProbeLate is when a probe that has not ended is written down, so that it outlives the keeper.
func (d Deadline) ProbeLate() time.Duration { return d.Grace() / 6 }

// ProbeSlack is how much of a probe the host or its keeper may miss, and the probe still be judged.
func (d Deadline) ProbeSlack() time.Duration { return d.Grace() / 3 }

// Probation is how long a host that has stalled, or failed a probe, is the last choice for new shelves.
func (d Deadline) Probation() time.Duration { return 2 * time.Duration(d) }

// Stores.

// OpenTimeout is how long a keeper may take to open a group, or to replace one of its hosts.
func (d Deadline) OpenTimeout() time.Duration { return 2 * d.CallTimeout() }

// CommitLease is how long a ticket lasts while the keeper itself is working on it.
func (d Deadline) CommitLease() time.Duration { return 3 * d.CallTimeout() }

// KeepAbandoned is how long a shared group goes on taking files after a store in it was abandoned.
func (d Deadline) KeepAbandoned() time.Duration { return time.Duration(d) / 2 }

// LongIdle is how long a shared group waits for more files, if its keeper has lately sealed many for being idle.
func (d Deadline) LongIdle() time.Duration { return 4 * time.Duration(d) }

// MaxOpen is when a shared group is sealed although tickets are out.
func (d Deadline) MaxOpen() time.Duration { return 2 * d.Day() }

// SealLimit is how long a host has to take a packing list, and prove it.
func (d Deadline) SealLimit() time.Duration { return 2 * d.Grace() }

// Repairs.

// StormBacklog is the time to heal all losses above which rebuilds begin within the grace.
func (d Deadline) StormBacklog() time.Duration { return d.Grace() / 3 }

// NoticeLoss is how long a forecast allows for keepers to notice a large loss and begin.
func (d Deadline) NoticeLoss() time.Duration { return time.Duration(d) / 15 }

// RebuildQueue is how much work a host takes on beyond the rebuilds that it is running.
func (d Deadline) RebuildQueue() time.Duration { return d.Move() / 3 }

// ProgressLife is for how long one check of a rebuild's progress keeps other hosts from being asked too.
func (d Deadline) ProgressLife() time.Duration { return 2 * d.Move() }

// ProgressLead is how long before they would be asked the keeper makes that check.
func (d Deadline) ProgressLead() time.Duration { return d.Move() * 2 / 3 }

// LongestPollGap is the longest that a keeper leaves a rebuild unasked. Half of the lead is left for that check.
func (d Deadline) LongestPollGap() time.Duration { return d.ProgressLead() / 2 }

// SpeedLife is for how long the speed of a rebuild is remembered.
func (d Deadline) SpeedLife() time.Duration { return 2 * d.Grace() }

// SummaryLife is for how long a host that is busy with repairs may list an unchanged shelf without reading it again. It outlasts a storm.
func (d Deadline) SummaryLife() time.Duration { return 2 * time.Duration(d) }

// ExtantWait is how long after its loss a shelf that its holder still has may wait for other repairs.
// The rest of the deadline is enough for n−k liars to be tried first.
func (d Deadline) ExtantWait() time.Duration { return time.Duration(d) * 2 / 3 }

// InPlaceLimit is how long a shelf's holder has to fill its holes, before other hosts are asked.
func (d Deadline) InPlaceLimit() time.Duration { return 2 * d.Grace() }

// FileCheckLife is for how long a keeper's own reading of a file stands, and is not repeated.
func (d Deadline) FileCheckLife() time.Duration { return time.Duration(d) / 2 }

// SpreadAfter is how long the swarm's shape must hold before groups are spread more widely.
func (d Deadline) SpreadAfter() time.Duration { return d.Day() / 4 }

// LevelAfter is how long a host must have been back, or must wait after a failure, before its standbys take sound seats.
func (d Deadline) LevelAfter() time.Duration { return time.Duration(d) / 2 }

// LowRiskRetry is the longest pause after a host has been late with a move on which no acknowledged slot depends, and has failed it.
func (d Deadline) LowRiskRetry() time.Duration { return d.Day() / 6 }

// Keepers.

// Session is how long a session outlives its keeper, in etcd's whole seconds.
// The floor lets a session ride out an election.
func (d Deadline) Session() time.Duration { return max(d.Move(), 2*time.Second).Round(time.Second) }

// History is how long etcd keeps a value that has been replaced. A mirror that is further behind loads afresh.
func (d Deadline) History() time.Duration { return max(d.Grace(), time.Minute) }

// HeardLately is how recently hosts must have answered for a keeper to be sure that its catalog is
// the network's. It allows for a ping, and for gossip about it.
func (d Deadline) HeardLately() time.Duration { return max(4*d.Beat(), 2*time.Second) }

// Election is how long etcd's followers wait for a leader: up to twice this, at random.
// It fits five times into the shortest session.
func (d Deadline) Election() time.Duration {
	return min(max(time.Duration(d)/100, 400*time.Millisecond), 1500*time.Millisecond)
}

// FoundingWait is how long a majority of etcd's members waits for the others before it
// goes on without them, and so perhaps without the best disk.
func (d Deadline) FoundingWait() time.Duration {
	return min(max(time.Duration(d)/15, 2*time.Second), 30*time.Second)
}

// Steady is how long a keeper that kept restarting must hold a session to be given work:
// time enough to find a host gone, and repair it.
func (d Deadline) Steady() time.Duration { return 2 * d.Grace() }

// LinkDoubt is how long no stall counts after a keeper's link has failed a test. It outlasts
// any challenge that was open at the time, or was asked again because of that failure.
func (d Deadline) LinkDoubt() time.Duration { return 2 * d.Grace() }

// UnfitAfter is how long a keeper's work fails before it is given to the others.
func (d Deadline) UnfitAfter() time.Duration { return d.Grace() / 2 }

// HealthCheck is how often a keeper tests its own disk.
func (d Deadline) HealthCheck() time.Duration { return d.Grace() / 8 }

// HealthWindow is for how long one failure of a keeper's own is taken to last.
func (d Deadline) HealthWindow() time.Duration { return max(d.HealthCheck(), 3*d.Beat()) }

// OverloadHold is for how long a keeper stays overloaded without a new sign, and how old it then
// lets its news of other keepers' hosts grow.
func (d Deadline) OverloadHold() time.Duration { return 2 * d.Beat() }

// Warnings.

// ProofLimit is how long a proof may be overdue before people are warned. It is
// more than the grace that a silent or stalling host gets. With the default period
// it comes to [Deadline.LossLimit] after the slot's last proof.
func (d Deadline) ProofLimit() time.Duration { return time.Duration(d) / 4 }

// ComplaintLimit is how long a complaint may wait for a verdict before people are warned.
// A check takes little over two graces at worst, and this is three. With the wait
// for the routine probe that raises one, it is short of [Deadline.LossLimit].
func (d Deadline) ComplaintLimit() time.Duration { return time.Duration(d) / 2 }

// LossLimit is how old a loss may be before people are warned. It is short of the
// deadline, so that they hear before the promise is broken.
func (d Deadline) LossLimit() time.Duration { return time.Duration(d) / 12 * 11 }

// VerdictLimit is how long a host may be silent, and not gone, before people are warned.
func (d Deadline) VerdictLimit() time.Duration { return d.Grace() * 3 / 2 }

// UploadStall is how long an upload may stall before it loses its turn and its space. Its floor keeps a short deadline from cutting off healthy clients.
func (d Deadline) UploadStall() time.Duration { return max(d.Grace(), 5*time.Second) }
