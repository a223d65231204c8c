# B1426: with many hosts damaged or slow at once, a read can hang and a slow host can lose a shelf

Status: partly fixed. Effect: requests.

## How it showed
Seen in one run on real processes. About n−k of a file's slots were overwritten, and a tenth of the hosts were slow and lossy. Four reads through the gateway gave neither bytes nor an error in a third of the deadline, and a slow, sound host lost a shelf (P2, P3, P8).
`drill promises --seeds 33013` showed the like in both of two runs on a busy machine, with its timers about a second late. Reads of one client, begun while over half of the hosts were frozen, had not ended 13 s after those woke: 39 in one run, and 16 in the other.
In each a host that answered late lost a seat.

## Cause
The first run was not traced, and no test shows it at will. [B1423](b1423-a-restart-robbed-a-slow-host.md) may explain its lost shelf.

The seat that the drill's late host lost 21 s after the catalog had gone back is [B1940](b1940-false-holes-cost-a-slow-host-its-seat.md). The drill's slow reads follow the processor that its own process gets.
That process runs two of the three clients, the floods, and the front that delays the late host's answers.

| cores | the drill's timers were late by | longest read | `readable` broken | also broken |
|---|---|---|---|---|
| 3, shared with the nodes | 4.8 s | 27.7 s | 1,027 | `not-robbed`, as the late host was declared gone; `repaired`, `liars-caught`, `progress` |
| 5, shared, on a busy machine | 1.9 s | 18.5 s | 117 | `not-robbed`, likewise |
| 5, shared | 0.5 s | 6.7 s | 0 | `not-robbed`: B1940 |
| 2 of its own and 3 for the nodes, on a busy machine | 0.7 s | 6.8 s | 0 | `repaired`: `stat` gave one slot to its old holder for over a deadline, through a recovery scan and two moves that lost their quorum |
| the same, on a quieter one | 0.1 s | 4.7 s | 0 | `repaired` and `liars-caught`: [B1943](b1943-a-dismissal-was-dated-late.md) |

The runs on a busy machine had the fixes of B1940 and B1943. In the first row the drill had a third of a core or less after the freeze. Its clients' reads then took 15 to 20 s, and the gateway's under 4.

Two later runs had four cores of a machine with a load of over 100:
- At the usual deadline the drill's timers were 11.9 s late, against a grace of 5 s. The host that was robbed answers through a front in the drill's process, and the keepers kept losing their sessions.
- With `--deadline 75s` the timers were 1.7 s late, and nobody was robbed. But 172 reads ran out of time. Of those begun in the freeze, only the drill's own clients' did: the gateway's had all ended 12 s after it.
  From 550 to 1,300 reads were open then, and almost none ended in the seven seconds after the hosts woke. We could not tell a queue in the client from want of processor.
  That run also broke `repaired` (by 0.3 s), `counted` and `overload` once each, which we did not trace. The last was a store whose connection to the gateway closed with no answer.

Seeds 181001, 181002 and 181005 showed the like in [the last check](../the-last-check.md#the-drill). So did 9400102, 9400107 and 9400116 in [the check of release 0.2](../checking-release-0.2.md#the-drill).

## The first run, staged again
On real processes, with 30 hosts, the default code and a deadline of 120 s, we overwrote the shelves of 16 hosts. Three others had `--up 2mbit`, and lost some of their packets each way. Six files of up to 3 MB were read through the gateway for 130 s.

| packets lost | reads | failed | longest | slots of each file at the end | seats that the three lost |
|---|---|---|---|---|---|
| 5% | 373 | 0 | 8 s | 24 | 0 |
| 20% | 306 | 0 | 109 s | 8 to 15 | 0 |
| 20% | 303 | 0 | 132 s | 9 or 10 | 0 |

So the long reads show, and repair is late too. But such a link hardly carries a slot: of 20 plain TCP transfers of 375 kB with 20% lost, 15 took from 5 to 73 s, and five had not ended after 130 s.
A file that is down to k slots cannot be read without those hosts. We built no fix, since a limit on a read's time would have failed reads that all ended with the right bytes.

## The reads that gave no error
`drill links --hosts 60 --cases damaged --seed 553245849` shows these. A log of each try gave two causes, and reading the code a third.
- The first try failed within about a second, as 17 hosts had shown that they lacked the block. The search still made another pass, in case a connection had dropped. By then its complaints had begun a repair,
  and the second try took 41 to 57 s. We take it that it waited for slow hosts whose links that repair had filled.
- A pass that took over ten seconds beside other reads was put down to our own link, and repeated up to ten times. A gateway always has other reads.
- Two copies of one root took turns, each of which began afresh, and were read together only once both had failed by themselves.

A fetch now says whether the hosts that it did not hear could have made up k (`gather.ErrLacking`). If not, the pass is never put down to our link, and is repeated only for a caller with a deadline.
Copies of one root that outlast a turn go on as one location. The cost: a read with no deadline no longer waits three seconds for a repair.

| one run of each, on three busy cores | before | after |
|---|---|---|
| eight files with 17 slots lost: the error | 71 to 85 s | 0.6 to 1.0 s |
| six of up to 3 MiB with 16 lost: all bytes | 0.8 to 46 s | 0.7 to 2.9 s |
| two of 8 MiB with 16 lost: all bytes | 64 and 80 s | 67 and 72 s |

The tests are `TestCopiesOnSlowHostsAreReadTogetherAndNotByTurns` and `TestOtherReadsDoNotProlongOneWhoseHostsHaveAnswered`, in `internal/client/locate`.
The last row remains: such a read needs a slow host, and gets a small share of its link. So does a read that begins once that link is full.
`TestAReadGetsHalfOfASlowHostsLinkWhileRepairsNeedItToo` in `internal/keeper/tests/reads` is expected to fail. Beside six rebuilds, a read that the link could carry in 63 s takes three to six minutes. No Go test shows the lost shelf.

## Why the read gets so little
That is the host's own division of its link (`host/link/shares.go`), and no fault of the client's. Against repair, reads get all but a sixth for 11 s, and then about three tenths. With only those weights changed, three runs of that test each gave:

| weight of reads, against 65 for repair | the read, which the link could carry in 63 s |
|---|---|
| 17, as it is | 168, 212 and 315 s |
| 65 | 113, 126 and 150 s |

So this may be a limit. The read and the rebuilds need the same slow link, and the file is down to k slots. Whatever the reader gains, the repair of a file that is one host from loss must give up.
No promise gives reads half, and equal weights did not reach that either. They were not kept. A second model did not accept that argument, so the bug stays open.

## Known issue
When about n−k of a file's slots are damaged and other holders are slow, a read that needs one of those, and shares its link with the repair, can take minutes. Give it a `--timeout`, and try again once repair has caught up.

At 6cd66393, on four cores of a machine with other work, seed 33013 broke `readable`, `repaired`, `not-robbed` and `liars-caught`. The drill's timers were up to 1.9 s late.
