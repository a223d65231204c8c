# A wider window for long relayed stores

## The problem
From an uplink of 1 Gbit/s, 256 MiB were stored at 26.5 MB/s. ba470c3f, which sends 3.84 times the bytes, did 28, and the goal is 70.
[The hosts' links were under half full](where-a-stores-time-goes.md), and the slowest stripe held a window of 64 blocks.

## The roofline
The file is one part, so it has 24 hosts on 100 Mbit/s. Round trips are 60 ms.

| limit | seconds | MB/s |
|---|---|---|
| the operator's uplink | 2.2 | 122 |
| the hosts' downloads, at 0.195 bytes a byte each | 4.2 | 63 |
| those, and 2.2 s of first pass, handshakes, proofs and commit | 6.4 | 42 |
| a window of 64 stripes for each 0.47 s, and the 2.2 s | 9.7 | 28 |
| sending directly: the uplink, at 3.84 bytes a byte | 8.4 | 32 |

So no window lets one part reach 70. With all stripes sent directly the hosts' downloads would still allow only 77.

## The test bed
Five cores cannot carry 1 Gbit/s: they gave 19 and 21 MB/s, and were full. So we slowed the network to a third, and multiplied the result by three:
`drill links --cases big --link 33mbit --operator-link 333mbit --round-trip 180ms --mtu 9000`. For the old window that gives 25.6, where 32 cores had given 26.5 at full speed.
It flatters a little, as the time for computing is divided by three too. The first try found [a bug in the drill](bugs/b3890-drills-delayed-the-network-after-hosts-had-timed-it.md).

## The options
Single runs. The times are of one stripe, from its start to the last host's report, by a throw-away trace.

| window | MB/s, times three | the window was full | a stripe's median; p99, ms | turns of a host's 81 | tickets on one host |
|---|---|---|---|---|---|
| 64 | 25.6 | | | 8 | 4 |
| **96** | **34.9** | 1% | 357; 798 | 11 | 3 |
| 128 | 35.6 | 0.2% | 349; 749 | 15 | 2 |

We chose 96, since 128 gains nothing more. Only tickets of over 96 MiB get more than 64, so files of middle size overlap as before. A host's report grew from 13 bytes to 21.
A host's memory has the same bound, since a window is paid for in turns. Its peak was 66 MiB.

Not built:
- **Sending a stripe before its turn,** but for its last byte, would take about 110 ms out of the window with no more memory. Every deadline of a stripe would have had to change.
- **Sending some stripes directly** on the idle uplink does not help, as the window waits for its slowest stripe.

## What it costs
A host that no relay can reach lags by a whole window, which the client sends it at the end. By count that now takes 0.4 s more.
On 100 Mbit/s and five cores of a busy machine, `bad-relay` gave 7.6, 8.2, 7.8 and 8.3 MB/s, and 9bc13c75 gave 8.4, 8.2 and 8.2 in between. In the two slow runs the nodes took 67 and 70 s of processor,
and 46 to 58 in the others, so we put those down to the machine, but did not show it. One run each of `big` and `aws-cli` gave 10.1 and 8.6.

## What stands in the way
- In mid-store 53 MB/s of the 63 are reached. The limit is now three calls to each relay, of about 0.36 s each. A fourth could gain 7% at most, for more connections and memory, and was not tried.
- Of the 7.7 s, 0.7 pass before the hosts are called, and 0.45 after the last block. The first stripes take 0.75 s, as the client and all 552 pairs of hosts must connect, and full speed comes after 1.5 s.
- For 70, a file of this size needs two groups. Parts are 256 MiB, and their size is part of what a network has signed.
- Files of several parts were not measured again. One host now takes three such tickets of a client at once, and not four, with 288 blocks in all where it had 256.
