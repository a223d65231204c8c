# Checking what was left unchecked

A model that wrote none of these changes checked them, so the verdicts are model-labelled. It found no loss and no new wrong answer. Each run was made once, on three busy cores, unless a count is given.

## Two entries
- [B3250](bugs/b3250-a-retried-upload-is-dated-late.md)'s remainder is a limit. MinIO misses the same rewrite, and also one that the front catches.
- [B3262](bugs/b3262-a-bound-on-proofs-spanned-a-time-with-no-keeper.md)'s two odd runs fit the error of correcting a wrong clock, which a starved client shows.

## Hosts on the keeper's private network
Real processes in network namespaces, at 2 of 6 with a deadline of a minute. Five hosts were at 10.0.0.x, one was outside, and five more joined there later. The reader outside had no route to 10/8.

| | seen |
|---|---|
| A new network | `put` exited 5, and `status` named the private addresses. Once six hosts were outside, they got all six slots, and the reader outside got the file |
| Filled by ba470c3f | `stat` said `whole` and nothing warned, while that reader got exit 4 |
| Then upgraded, with nothing signed | The first answer of `stat`, after 2 s, was `repairing`. Outside it said `unavailable`. `status` warned of the hosts and of the file |
| Three deadlines later (two runs) | The file had not moved, and the reader outside still got exit 4. That is [B2784](bugs/b2784-no-rebuild-out-of-a-private-network.md). It could be read inside |
| Stored again, as the warning says (two runs) | Six slots outside, `whole`, and read from outside. `status` still warned of the old copy |

So the false `whole` is gone, but an upgrade alone does not make such a file readable from outside.

## Judges and fault tests
| change | verdict |
|---|---|
| `not-robbed`, for [B3041](bugs/b3041-the-judge-misses-a-brief-holder.md) | Looser, by as much as reports cannot show. It excuses only a stand-in's loss, and only while a running liar that may have the seat has its shelf. Four cases hold those conditions. It was read, and its seed was not run |
| The known failures, seeds 322 and 368 | Each broke only the promise that it names: once in seed 322, and for five seats of one group in seed 368, as B731 says. Neither promise is one of loss, and a plan that stops failing fails CI. Only names of promises are compared, so a second breach of the same promise in the same plan would pass |
| Lower `--rate`s in `check` | As long as before. Stores at the new rates took 3.3 s (5 MiB), 1.0 s (3 MiB), 0.27 s (100 KiB) and 1.3 s (500 KiB). By arithmetic the old ones took 3.1, 0.9, 0.25 and 1.2 s. At 1500kbit nothing is relayed, and 256 KiB took 5 s, for 3.1 s. But the load no longer killed or froze a client that sends a large file's slots itself. Half of those stores now do so, and one `mixed` run (seed 1, 16 hosts, 2 of 6) kept every promise |
| `TestStatInventsNoLastProof…` | As strict: it wants no bound, where it wanted one within a range. A keeper that never gives a bound passes it, but fails `TestLastProofsDoNotStandStill…` |
| `TestPathsThatStripMakesOne…` | Stricter. It allowed `--replace` to put one restored file over another, and now wants the first kept and each other reported |
| S3's tests with `--hold-mib=0` | They need parts that are stored before the Complete, so the flag is right. The default lacked an Abort after a failed Complete, and now has `TestAnAbortAfterAFailedCompleteOfHeldParts…`. That fails if an Abort does not wait to learn what became of the Complete |
| `TestALostSlotIsRebuiltInside…` | No longer lighter: bc8c2c0f put its timeouts back. It passed five runs of five. B2784 has its own expected failure, `TestAFileIsMovedOutOfAPrivateNetwork` |

A wrong guess: that held parts whose bytes the swarm already has would let a Complete reach its version while too few hosts are up. It failed at the store. So the new test uses an empty part for that.
