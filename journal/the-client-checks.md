# The client checks a store for itself

- **Problem.** `put --remove` deleted a file on one keeper's word. A keeper that skipped the proofs, falsely said "already stored", or named
  one host twice could so lose the file.
- **Options.** The client has every file proved, or one file of each ticket, or takes a proof with the upload.
- **Choice.** For new files, one file of each ticket, in parallel with the commit. For duplicates, every file, in place of the keeper's proof.
- **Figure.** Small stores cost 4% more processor at the median of five noisy pairs; on a quiet machine, this and the other new guards
  together cost 17%. Duplicates became a fifth faster.

## How we knew
A model of the protocol gave a false acknowledgement in two steps. Tests with such a keeper then had `Put` return nil in all three ways,
with no file stored.

## New files
| option | result |
|---|---|
| prove every file to the client | an earlier experiment: 25% more processor and 18% fewer stores a second, in seven pairs |
| a proof in the upload's reply | not built. A host keeps what it has proved, so every abandoned upload would stay for good |
| **name all the ticket's files, and prove the one that the seed picks** | the same experiment gave 8% and 6%, without the host's check of the others. The figures below include that check |

The host must have every file named, and keeps them all. A host that lies about the others is caught by the keeper, which still has each
file proved. So a false acknowledgement needs a lying host as well as a lying keeper.

`drill files --large 0 --small 4000`: 256 KiB files, 32 at once, 40 hosts, on four cores of a machine with a load average of 40 to 120. The
order within a pair alternated.

| pair | stores a second, before | after | processor seconds, before | after |
|---|---|---|---|---|
| 1 | 339 | 333 | 39.6 | 41.3 |
| 2 | 334 | 338 | 39.3 | 40.2 |
| 3 | 344 | 250 | 37.2 | 46.7 |
| 4 | 323 | 329 | 41.5 | 41.6 |
| 5 | 257 | 367 | 46.7 | 36.1 |
| median | 334 | 333 | 39.6 | 41.3 |

One run on each side was a quarter slower than the rest, and its fetches, which did not change, were slow too. The figures suggest a cost
under the tenth that we had set as our limit, but are too noisy to say what it is.

## Duplicates
Most operators store blocks that another has stored. `holdfast put` of 2,000 such files of 256 KiB, on the same cores; three runs of each,
alternating with the old program.

| | seconds | swarm's processor seconds | client's |
|---|---|---|---|
| the keeper proves them, as before (six runs) | 1.6 to 2.0 | 4.6 to 5.8 | 1.0 to 1.1 |
| the keeper and then the client | 2.5 to 3.3 | 7.4 to 9.2 | 1.7 to 1.9 |
| **the client alone** | 1.3 to 1.4 | 2.9 to 3.3 | 1.5 to 1.7 |

We first kept the keeper's proof, as it was simpler, and guessed that the client's second proof would cost little. It cost 60%. Now the
keeper answers from its catalog, and proves a duplicate only for a client whose own challenge has failed. The price is that a copy on a host
that has just frozen is waited for twice, once by the client and once by the keeper.

## When the challenge fails
The file may be committed by then, so offering it again finds a duplicate on the same host. The client cannot tell a lying keeper from a
host that proves to keepers alone. It avoids the host, and tries other keepers first. If that host fails a second time, the keeper passes
over its copy, and the client makes and pays for another. Without that, one host could keep a file from ever being acknowledged.

These challenges have a queue of their own at the host, with 64 places for an operator and 256 in all. The eight places in the queue that
`verify` uses would have been too few for one client's 32 tickets.

## On a quiet machine
`drill files --small 6000`, on 32 cores, four times each in turn. The new build has the other guards against losses too, so this is the cost
of them all.

| small stores | before | after |
|---|---|---|
| a second | 702, 745, 763, 772 | 734, 694, 705, 693 |
| processor seconds | 123, 87, 87, 86 | 99, 102, 102, 102 |

By the medians they are 7% slower, and take 17% more processor. Fetches and large stores did not change beyond the noise.

`drill storm` with its light default load, seeds 1 to 3, healed in 0.33, 0.33 and 0.35 of the deadline before, and in 0.33, 0.34 and 0.33 at
0fcace6, with 8% more processor. The storm at true weight has not been measured again. We tried three at once on one machine, and they
filled its disk or timed out.
