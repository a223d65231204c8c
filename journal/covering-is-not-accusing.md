# Silence moves slots, and only wrong bytes ban

- **Problem.** A slow host and a liar look alike, and a deadline of 30 minutes leaves no time to tell them apart. Punishing slowness makes a
  storm worse.
- **Options.** Keep one score for each host; act only on proof of a lie; or decide separately whether to replace a slot and whether to blame
  its host.
- **Choice.** Decide separately. Silence or lateness moves a host's slots after the grace, and blames nobody. Three proofs with wrong bytes
  ban the host.
- **Figure.** At worst, a slot that is deleted just after its challenge is noticed after 0.85 of the deadline.
- **Since then.** Complaints are no longer tested by five hosts: [the keeper reads for itself](a-keeper-reads-for-itself.md). Nor is a wrong
  encoding [taken on rebuilders' word](writing-off-a-slot.md).

## The problem
A slow host and a liar look alike, and with a 30-minute promise we cannot wait days to tell them apart, as Storj does.
Codex does not try: two missed proofs cost the slot and the stake. Here that would make a storm worse, since repair
traffic makes honest hosts late, and evicting them makes more repair traffic.

## Options
- **One score for everything.** Then enough lateness equals a lie, and a big host is ruined by a short outage. Storj
  began there and split its score in three.
- **Never act without proof of a lie.** Then a host that deletes everything and stays silent keeps its slots for ever.
- **Two separate questions.** *Does the file need another copy?* is answered quickly, and blames nobody. *Is the host a
  liar?* needs bytes that fail the root. Chosen.

## The choice, and the traps in it (`internal/keeper/judge`)
**Honest hosts check their own proofs** and admit a loss rather than send a bad one. So a wrong proof is evidence, and
three of them ban. Rot never does.

**The clock stops with the keeper.** Hosts are timed by a clock that stops whenever the keeper has no quorum, is paused, or cannot reach
more than a third of its hosts while other nodes do not confirm their silence. After a long stop the grace starts again: otherwise two short
silences, either side of the keeper's own absence, would add up to one long one.

**Keepers call hosts,** not the reverse. A heartbeat *from* a host shows that it can dial out, which is no use to a
reader. It also means that a change of keeper needs nothing from the host.

**A connection stays silent after the network has recovered.** TCP backs off by doubling, so a silence of 0.8 of the grace can look like 1.6. But
giving up on a request would be unfair to a host that is only slow. So old attempts stay open, and new ones join them.

**A late challenge stays the same challenge,** and is written to the catalog, or a host could stall until it was asked
for cells that it has. Time spent silent is forgiven, but only one grace of it, or a host could go silent again and again, and never answer.

**A new keeper starts the grace again.** It cannot know that the host did not come back while nobody was looking. That
costs one more grace, a sixth of the deadline, and the loss keeps its date for the order of repairs.

**A complaint is tested by five hosts, and four must agree.** With two of three, and one host in a hundred crooked, a false
complaint would succeed once in 3,400 tries, and anyone may complain. With four of five it is once in 20 million.
That counted keys, which are free, and [a keeper now reads for itself](a-keeper-reads-for-itself.md).

**A wrong encoding is believed for one slot only.** The first sketch wrote off the *file* once three rebuilders blamed
its encoding. With 1% of hosts lying and 2.4 million moves a day, three liars in a row would have happened twice a day.
Now they can cost a file one slot, until that shelf next moves.

## What failed
- **A slow link was taken for a stalling host.** In the first storm at true weight all five slow hosts lost their shelves as "stalled" (2,030
  slots), beginning before any host had left. Proofs take about 60% of such a link. I allowed 64 open challenges for each host, so that
  stalled ones could not hold up the others, and asked each again after a third of the grace: every answer was then late, and asked three
  times. Now a twelfth of a period's work is open at once, and the rest queues at the keeper.
- **A trickling host lost one shelf a complaint,** and kept the others for 88 s of a 30 s deadline, since its proofs all passed. Now a slow probe
  is recorded, a failed probe leads to probes of three more shelves, and three failed probes dismiss the host for a day. That is not a ban,
  because anyone can make a host fail its readers by flooding it.
- **Two short silences ran together.** A silent host was pinged ten times a grace, and the simulator found one that came back
  between two pings. It is now every two beats. A shorter return than that is still missed.
- **I believed a host's own word twice too often.** The order number in its inventory was used to raise the group's version, which shuts out
  older orders, so one stranger could wrap a group's version and stop its repairs for good. And its claim to be building a shelf won it the
  move, so it could choose its groups. A reviewing model reproduced both. Both now go by the signed label.
- **Keys were counted, not machines.** One machine could supply four of the five probing hosts, or make its keeper think itself cut off.
- **One stalled challenge made the keeper send all of a slow host's challenges at once,** and thirty missed the grace together. That rule is
  meant for a host that stalls on purpose, whose other answers are prompt. It no longer applies while the host's last answer was late.
- **Probing hosts were assumed to be running.** A prober that is paused in mid-probe resumes with its time up and finds the accused
  answering, which is just what withholding looks like. The keeper now ignores a prober that has been silent for a third of the grace.
- **The keeper was assumed to be running too.** A host's absence during its probe was measured by the clock that stops with the keeper. So a
  host that was away while the keeper was stopped seemed to have been present, and failed the probe. The keeper's own lost time now counts
  as the host's absence, and if the absence comes to a third of a grace the complaint is probed again. Ticks that are only late do not count
  as lost time.
- **Hosts were put on probation too easily, twice.** (A host on probation is the last choice for new shelves.) Recording a stall before the
  loss of its shelf penalised an honest host that had itself reported the loss during the probe. And a first proof that never came counted
  as a stall if the host's *own* keeper could reach it. Now the shelf must still be held, and the host must answer the keeper that asked.

## Left open
A lone slot that is deleted just after its challenge, by a host that then stalls, takes a period and a grace to catch: 0.85 of
the deadline. If its keeper also dies just before that grace ends, the successor gives a whole grace again, and the total is
about 1.1 deadlines. Crediting the time already waited would take the shelf of a slow, honest host whose answer went to the dead keeper.
