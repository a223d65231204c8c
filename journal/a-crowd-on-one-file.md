# A crowd on one file

## The problem
A large file's parts lie in different groups, but every reader took them in order. So readers who start together queue at the same 24 hosts.
In `drill crowd`, 48 readers of 16 parts used 15% of the upload of 200 hosts. The aim was half.

## The design
`File.SaveTo`, which `get -o` and `get --into` use, writes parts at their places in a random order.
- **Up to four at once,** while hosts say that their links are full, or the reader's own brings over 4 MiB a second. The three extra turns are the client's, so a restore of many large files takes only about 20 MiB more.
- **While hosts' links are full, a part's reader asks all 24 for their queues,** at most every five seconds. Rebuilds had that poll already.
- **Nothing is saved to resume.** The hidden file is sparse. A rerun takes a part's last byte that is not zero for how far it came, fetches the rest, and checks the part against its ID.

## What each change gained
On fake time with the real nodes and the lane code, with hosts at 500 kbit/s and parts of 2 MiB, once each. Figures are file bytes over all hosts' upload. The harness was a scratch test, and is not kept.
Real processes gave 39.6% and 47.3% where it gave 39.9% and 46.9%.

| parts at once, in a random order | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| alone | 34% | 40% | 47% | 50% |
| with a poll of queues | 54% | 60% | 65% | |
| alone, with parts of 8 MiB and links of 20 Mbit/s | 40% | 50% | 59% | |
| alone, and four times as slow to ask a spare host | | 36% | 44% | |

The poll gains most where a part is one batch, as here. With longer parts a reader learns the queues from replies too. Its gain at the real part size was not measured.

## Wrong guesses
- **That spare requests wasted the links.** Readers received only 1.05 times the file, and asking for fewer spares was worse. The limit was the busiest hosts: 16 random groups give a host two seats on average, and some five or so.
  A reader that picks any 8 of 24 waits for those. A quarter of the hosts were full, and a fifth idle.
- **That two cores could carry links of 1 Mbit/s with a delay.** They were full at 7 MB/s. A quarter went to the drill's delay of packets and its watch on the readers' memory, so the crowd does without both by default.

## Rejected, and not built
- Drawing a file's groups so that they do not overlap. An operator could then steer the draw, and among 40,000 hosts they seldom overlap.
- A file that lists the parts that are done. It would have to be synced in step with the data, and be checked anyway.

## Measured on real processes
"Before" is 280d5a1e and "after" is 808b3dcd, or a few commits earlier on two cores. No fetch failed in any run, and no host was taken for silent. The parts lay on 163 to 178 hosts.

| links | readers | file bytes | on the wire | time |
|---|---|---|---|---|
| 500 kbit/s, on two cores of a busy machine | `get -o`, before | 15% | 18% | 846 s |
| | `get -o`, after | 59% | 64% | 217 s |
| 1 Mbit/s and 60 ms, on 2 to 10 cores each | `get -o`, before | 13% | 15% | 492 s |
| | `get -o`, after, twice | 55 and 61% | 59 and 66% | 118 and 106 s |
| | a pipe, after | 23% | 25% | 277 s |
| | a gateway each, after | 22% | 24% | 295 s |
| 2 Mbit/s and 60 ms, parts of 8 MiB | `get -o`, after | 63% | 70% | 203 s |

"Before" is unfair by something: a part of 2 MiB was read mainly from its first k hosts, and one of the real size never was. The pipe's row is the better guide to what reading in order gives.

## Readers who must go in order
A pipe or a gateway now fetches up to six later parts into temporary files, but only while hosts say that their links are full. The files are those that the client's stores share, so the space has one bound.
When such a part's turn comes, what it has is copied out, and its fetch goes on straight to the reader. To wait for its end would stop the output for minutes, and to cancel it would waste what was in flight.

| 500 kbit/s, once each, on three cores | file bytes | on the wire | time |
|---|---|---|---|
| a pipe | 43% | 48% | 303 s |
| a gateway each | 38% | 45% | 341 s |

That is short of `get -o`, since all readers have the same seven parts under way, and those lie on about 120 of the 200 hosts.
A lone reader gains nothing: it does not fill a host's link for long enough to be told so.

### Which parts to fetch ahead
Taking the nearest, the crowd read seven parts, seven more, and then the last two from 48 hosts. A fluid model, in which each host shares its upload evenly among its readers, gave the 48% on the wire that was measured.
It then gave these, in hosts' worth of upload for 48 readers, as means of three draws:

| the next part to fetch ahead | 8 parts on 200 hosts | 16 parts | 64 parts | 64 parts on 4,000 hosts |
|---|---|---|---|---|
| the nearest | 80 | 97 | 131 | 185 |
| any of the nearest three that are not begun | 105 | 121 | 145 | 216 |
| **any of the nearest six** | 110 | 126 | 158 | 250 |
| any within 16 of the reader | 111 | 118 | 160 | 245 |

Real processes gained less, and still miss half: 46% for pipes and 44% for gateways, at 1 Mbit/s on a quiet machine. On machines short of processor, pipes gave 51%, and gateways 40 and 45%.
Drawing from the nearest three gave gateways 45% too.
A trace showed where the rest goes. Once far parts have filled a reader's temporary files, it has only the part before it under way, and that took 45 s of a run of 287.
More files would mend that, but temporary space is to stay under 2 GiB.
