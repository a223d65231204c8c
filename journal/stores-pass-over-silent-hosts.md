# Stores pass over silent hosts after a ping

- **Problem.** A store needs all 24 hosts, and a host's standing says "silent" only after 10 to 20 seconds. Until then every store in its groups waited. If only the client could not reach it, no keeper ever learned.
- **Options.** Shorter timeouts; the client's word; a ping.
- **Choice.** Keeper and client each ping the hosts that they are waiting for, and go by what they have seen themselves.
- **Figure.** With 5% of hosts unplugged and 5% late, a store's p99 went from 15 times the calm to under 5. A long `put` that could not reach one host went from 0.18 of its pace to 0.96.

[The current figures](../docs/performance.md) are from a quiet machine. Those here are single runs of `drill links` on three cores of a busy one.

## The options
| | why not |
|---|---|
| a shorter timeout for a slot | To a sender, a slow host and a silent one look alike, and [slow links need the long one](when-a-client-stops-waiting.md). |
| faster heartbeats | They would cost every keeper thousands of calls a second, to learn of hosts that no store is about to use. And a host's keeper is seldom the one that takes the store. |
| pass over what the client names | An operator would [choose the hosts](no-second-draw.md) of a copy that others share. |
| time the first proofs | They wait for a disk, and for the operator's own upload. |
| **a ping that costs the host nothing** | It adds one round trip to opening a group, and up to 24 calls a second for each group in use. |

## What we built
- **One pinger** (`api/pinger.go`) serves both sides. A ping is missed after ten usual round trips, and half a second at least. A host that has missed one is pinged until it answers, so no store is risked to find out.
  It records in `rpc/latency`, which readers use too. It decides nothing that lasts, unlike [the measures that decide on seats](#the-keepers-measures-of-a-silence).
- **The keeper** (`intake/prompt.go`) pings a group's hosts before it opens the group, and whenever it gives out a place, once a second at most. It prefers an open group whose hosts are prompt, and else draws one, [unless all hosts jitter](bugs/b1220-jitter-had-groups-opened-one-after-another.md).
- **Late** is three times the round trip of three in four of the group, and 250 ms more: once for a group that is being drawn, and twice in a row for an open one. Only shared groups pass over late hosts. Most bytes are in large files, so distant hosts are still used.
- **A group passes over four hosts at most,** a quarter of n−k. An operator can delay a host's pings by flooding it. [That entry's table](no-second-draw.md) has the cost: with a quarter of the weight,
  one file in 15,000 instead of 325,000. One who can flood hosts for ten seconds could already pass over any number.
- **The client** (`client/silent.go`) pings a host that alone holds up its slots, and another that does not. If only the second answers, it gives the ticket back. All its offers then avoid the host until that answers.
  It does so three times in a store, and then waits as before, since there may be no other host.
- **It insists** once a keeper has named that host again, and the silence has lasted two beats. Those copies are its operator's alone.

## What each step gave
| | a long-lived client's store p99, against calm | a long `put` that cannot reach one host |
|---|---|---|
| before | 15.2 (23 s) | 0.18 |
| pings on both sides | 3.6; slowest 6.4 s, and 8.5 s for a fresh command | 0.78, and 0.06 with another seed |
| lateness from the last two pings, and stores that are held up leave `put`'s window | 4.9; 3.9 s for a fresh command | 0.96 |

## What we got wrong
- **A smoothed round trip took seven seconds to find a host late.** Meanwhile fresh commands took late hosts for silent, one try after another. The shorter of the last two takes two pings, and one lost packet still does not count.
- **We thought that a few stores which must wait would do no harm.** No try is given up once a slot is proved, so the ten files that were at their challenge waited 30 seconds. The others were slow once, which narrowed
  `put`'s window to fewer than ten, and it stood still. Then each of the ten was offered again, given the same copy, and waited 30 seconds more. Now they do not count in the window, and the next offer insists.
- **A crowd made three copies of a large file** in two of 24 seeds of the new fault `host-unplugged`. Its first sender gave an unreachable host a second chance, and the others were let in after five seconds.
  A sender that is replacing a host now keeps its turn against its own operator's clients.
- **Two pings were still too slow for a new group.** A store's second try was given hosts that had just become late, and the seven such stores of one run took 3.1 to 6.8 s. With one ping, those of the same seed took 2.5 to 3.3 s, but for the next case.
- **A host can go silent between its ping and the making of its shelf.** That held up all of a keeper's stores for 7.5 s. The keeper now pings a host that is slow to make one, within the same four.
- **Late hosts could use up those four,** and a silent host that was drawn in their place cost the same 7.5 s. A late one is now taken back for it.

## The keeper's measures of a silence
A review counted five, and advised one list of intervals from which to derive them all. Three were one thing, and now share one type and one rule for where a silence ends (`judge/silence.go`):
the present silence, which keepers that stand by time too; the sum of all silences; and their lead over the time for which the host has answered. No list is needed, as each is a running sum. Two stay apart:
- *Downtime* takes its intervals from that record, but counts only what probers have confirmed. It moves seats, and the catalog saves it. To count the rest would blame a host for its keeper's link.
- A *spell* goes by the wall clock, and grows even while the keeper is not listening. It only dates losses for `status`, which must never flatter. By the others' clock, a keeper's own trouble would hide a loss's age.

## A silent keeper, on the keepers' side
Once clients left a silent keeper in a second, two more waits showed.
- **If it had led etcd, every store waited 9 seconds.** A write that a follower had passed on to it had vanished, etcd waits eight seconds for one, and a keeper makes one commit at a time.
  A member now fails such a write as soon as there is a new leader (`quorum/leader.go`), and a commit is made again. A store's p99 went from 12.3 to 3.7 s. [The election was shortened later](a-silent-leader.md).
- **A file that it had reserved for a batch waited 30 seconds,** since the batch had gone on to another keeper and so had not failed. The client now says that it has.

## What is left
The first and the last of these were [mended later](the-slowest-store.md).
- A store whose host goes silent between taking its slot and proving it still waits 30 seconds. That is about a fifth of a second of each store. In a run of a hundred stores it can be the p99. At one store a second, it struck one in 4 of 18 runs.
  Traces show that all 30 are the keeper's wait for that one first proof. The next try then takes about a second. We weighed four cures, and built none:
  - *End the wait after a few missed pings.* The other hosts have proved their slots, so a host that was away for seconds would cost a spare copy of each such file.
  - *Replace that host alone,* as for a large file. In a shared group it would lose its seat for a silence of seconds.
  - *Begin a second try beside the first.* That leaves the same spare copy.
  - *Ping the hosts that finished early, before any is challenged.* That narrows the window to one round trip, and adds one to the store. At the target's churn a window of a whole second strikes one store in 36,000, which is 1 ms a store.
- A client that has yet to meet a late host can take it for silent, which costs it one try.
- Each client of a crowd finds out for itself that it cannot reach a host, and gives a ticket back. That [leaves no copy](bugs/b1053-restarted-hosts-keep-a-try-that-was-given-up.md).
- A duplicate whose copy is on a silent host waits as long. Giving up sooner would store it again.

## Why stores were slower while hosts were being replaced
A review had found a store's p90 two to six times that of 9f3c643, on eight cores. We killed 10 of 200 hosts on three cores, with no caps on links, and timed each step of two stores a second.

| build | slowest store | when |
|---|---|---|
| 9f3c643 | 1.1 s | 64 to 69 s after the kill |
| 0f04413, two runs | 4.4 s and 2.3 s | 65 to 69 s |
| with the lane code and these pings | 1.5 s | the same |

Dead hosts cost a store only 0.2 s, as they refuse connections. The slow stores all fall in the seconds in which the grace ends and some 170 rebuilds begin at once. None was refused or sent twice.
Offer, upload and commit were all slow, and the swarm took 255 to 287% of its three cores. So it is the processor that 200 hosts share in such a test, and no wait in the product.
We did not profile why that burst lasted longer at 0f04413.
