# Status, stores and pings at the target

## The problem
[The last storm of 40,000 hosts](a-keepers-calls-at-the-target.md) missed three bars. `status` took up to 4 s, against one. Ten stores of 10,744 ended as `busy`. And on 16 keepers, one ping of a slow host was ended.

## Status
We had blamed the 40,000 hosts' lines. But they are 4.6 MB, and take 21 ms to encode and 41 to decode. The time went on two waits.

| option | verdict |
|---|---|
| Send only counts of hosts, unless `--json` asks for each | Not built: it saves 60 ms |
| Never wait for etcd | No: a keeper that is cut off must refuse, so that its caller asks another |
| Always wait only briefly, and else say that the figures may be stale | No: keepers that are far apart would say so for ever |
| Do that only while reports are slow to make, and a quorum has answered within two beats | Kept. Such a report is old anyway |
| Make a report whenever the last is a minute old | Kept. In a storm overviews come up to 105 s apart, so a first caller could find none under 90 s old, and waited for a new one |

## Stores
That run's record of stores was not kept, so the cause is an inference. Some 90 s after a second keeper's machine was lost, etcd hardly answered for half a minute: three keepers gave no `status`, and moves' writes timed out.
A client with no deadline gives up after 30 s, and ten stores are one second's worth. Two minutes later a keeper's lag passed its limit, but for under 12 s, which a client outlasts.

[B1220](bugs/b1220-jitter-had-groups-opened-one-after-another.md) does not explain them. In fake time, 120 hosts took ten stores a second, with six of them silent, two taking 7 s, and the rest late at random. None of 800 stores failed in any of twelve runs.

| the hosts' mean delay | stores' p99 without that fix | with it |
|---|---|---|
| 250 ms | 8.2 s | 4.6 and 5.2 s |
| 500 ms | 20.7 s | 9.7 s |

Nor did any fail among 400 real hosts on two starved cores, though their p99 was 32 s. One group had a host that took 7 s, and a store needs three or four of its answers.
The client's other stores waited as long, probably because one that is short of processor keeps only four tickets.

## Pings
See [B1290](bugs/b1290-a-burst-of-pings-ended-a-slow-hosts.md). To spare half of a budget's calls, and not an eighth, would halve the number of frozen hosts at which others' pings begin to wait.
To spare each host's oldest ping would let 1,536 frozen hosts stop all pings for a grace.

## The questions for many machines
1. Does `status` take under a second throughout a storm of 1.2 million moves?
2. Does any store or fetch fail, if a member dies at its start and another keeper goes silent in the middle? Does etcd stall again?
3. On 16 keepers, with the default deadline and two moves on every host, is any ping of a slow host ended?
4. Do the joins, the lost catalog and the memory still meet their bars?

The first two need 32 keepers and over half an hour, so the third has a swarm of its own, with half of the shelves.

## The answers
2e387c57 ran with one line added, which logged each call that a budget ended. The two swarms ran at once, for 478 core-hours. The figures are [below](#the-figures).
To save time the hosts froze before the recovery scan had ended, so on 32 keepers operators began only 40 s before the moves. A member was killed at the freeze, and another keeper cut off ten minutes later.

1. **No.** Of 319 answers from single keepers, 94% took a second or less, and the longest 6.1 s. Half were not `sure`. Twelve more calls were refused for want of etcd, which a client hides by asking another keeper.
2. **None failed,** but the slowest store took 68 s. Etcd stalled twice, and once before the second keeper was lost, so we were wrong to blame that loss. About 200,000 moves' writes timed out, and were made again.
   They were on 23 keepers, including one of the two members that were left. The other member and six keepers had none. So probably most keepers hung on one member, which fell behind. We did not record who used which.
3. **None,** with up to 109,689 moves. The budgets ended 27,000 calls, all pings of frozen hosts. Up to four slow hosts were still shown as silent for a moment. All had healed after 12m15s, and no other seat moved.
4. **The lost catalog does not.** It took 13m25s, where the last run took 9m27s. Its hosts were all good after 7m36s. The hypervisor stole about 6% of the keepers' time, and 27% of one's, but we have not excluded a slower build.
   Half of the shelves took 8m20s on 16 keepers. Anonymous memory peaked at 3.41 GiB on a member, and 3.55 on the keeper that was cut off.

## What is left
- **Members do a full share of a keeper's work,** besides feeding the other keepers' mirrors. Spreading keepers evenly over them, and giving them fewer hosts and groups, is the next thing to try for answers 1, 2 and 4.
- **A keeper can run out of ports.** On 16 keepers 30,000 moves failed and were made again. On the two whose logs we read, nearly all said `bind: address already in use`, on one of them all within the moves' first minute.
  A socket that is bound to a source address takes a port to itself, and those machines had 16,384, where Linux usually has 28,232. `IP_BIND_ADDRESS_NO_PORT` in `rpc.dialTCP` should mend it, and has not been tried. Of 32 keepers, only the one that was cut off lost moves to it.

## The figures
The swarm ran once on 73 EPYC virtual machines: 32 keepers of 4 cores, and 40,000 real hosts with 600 shelves each, a thousand to 8 cores. Every host had trash, and 1% took 7 s to answer.

| case | figure | aim |
|---|---|---|
| All hosts start at once, with one shelf each, on only 16 keepers | All are good after 97 s | 5 min |
| They bring back a lost catalog of 24 million seats | 13m25s. No seat moved, but up to 14 needless rebuilds ran at once | **missed:** 10 min, and none |
| 2,000 hosts freeze, and two keepers are lost | 1.2 million shelves have healed after 18m02s, and no other has moved | 30 min |
| A keeper's peak memory in that storm | 3.6 GiB, or 4.1 with a member's mapped files | 4 GiB |
| `holdfast status` while shelves move | Median 0.6 s; a tenth took over 1 s, and the longest 2.1 s | **missed:** 1 s |
| Fetches meanwhile | None of 80,432 failed; p99 0.22 s | none fails |
| Stores meanwhile | None of 8,089 failed; median 1.5 s, p99 52 s | none fails |
| Such a storm on 16 keepers, with 300 shelves and 2.7 moves on each host | No slow host's ping was cut off | none |

Etcd's members had no processor to spare in the storm, and twice most keepers waited for them for up to a minute. In so large a storm, `status` may be 90 s old, and often says that it is not `sure`.

**The counts of hosts, groups and seats were the target's, but not those of files or bytes.** Each group had one tiny file, so there were a sixtieth of the proofs and of the index.
Links had no cap or delay, and a rebuild was made to take 45 s. That these figures hold with 60 million files is extrapolated.
