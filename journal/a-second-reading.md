# A second reading of the changes since ba470c3f

A second model, which wrote none of them, read the changes to judges, tests, promises and limits. It ran single tests, and no drill or simulator seed.

## Found
| | what was done |
|---|---|
| The fix of B2783 stops all repair of a file that has fewer than k slots at public addresses. An upgrade alone can cause that | Another model found it at the same time. [B2881](bugs/b2881-no-repair-onto-a-private-address.md) was filed as a loss, and has since been fixed |
| [B2742](bugs/b2742-a-missing-bucket-in-an-unknown-host-name.md)'s argument was one of cost | Mended, but for a proxy that hides the name |
| Zeros passed as the sum of a file that was never tagged | Mended; see below |
| B1446's test allowed a bound a deadline before the store | It allows a period before the swarm began. A period before the store was too strict, and failed in some runs |
| P93 no longer promised the old limit to an upgraded network that has yet to sign, though repair keeps it | It gains: "Until then, repair in such an upgraded network keeps each invitation to n−k seats." |

## Judges and tests
- `placed` and `not-robbed` are stricter. `progress` excuses a refusal only while a side has fewer fit hosts than seats, and for a grace after, as it did for invited seats.
- No seed now has three invitations with no sides, or unsigned. Only tests in `keeper/tests/members` and `planner` cover those. In ba470c3f's archive, repair runs only after signing, and `TestRepairKeepsTheOldLimitUntilTheAdminHasSigned` covers the time before.
- The scenario `rolling-upgrade`, and the tests of old protocols, short numbers, salvage and the calendar month, went with their behaviour. The two tests of the handover's chain moved to `host` with the check.
- Three tests of witnesses now start from a set that has no sides, and the test of a dismissal's end stores more and waits for the dismissal itself. Their assertions are as they were.
- `testDates` no longer wants a slow clock corrected, and holds three clocks to the new rule.
- Four S3 tests have a longer part 1, since a short one now waits for the Complete. With the short part, the race of an Abort with a Complete, and the Abort over quota, still passed once each.
  A Complete whose hosts were all killed had not failed when we stopped it, 40 s into the test. It was presumably still trying to store its parts.
  The Abort after a failed Complete got 204 at once, where that test wants 503. That Complete had stored nothing, so the answer is right, and the test needs the longer part.

## Promises
The journal has the old and new words of P28, P83, P89, P93, P96, P187, P189, P193, P195, P224, P243 and P254. But for P93, none gives up more than its behaviour does.
P28 and P243 count hosts that have joined, and do not say that one at a private address may not count.

## Limits, and what fixed bugs leave
[B840](bugs/b840-unchecked-encodings.md), [B2740](bugs/b2740-a-mirror-can-miss-an-overwrite.md) and [B2901](bugs/b2901-a-secret-in-a-terse-note.md) hold, and their entries say what was tried.

| | what is left |
|---|---|
| B2571 | A false alarm, after lost history, from a dishonest host: the mark that dates an order is its own word. A careful thief sets off none |
| B175 | `oldest_loss_seconds` can be short, but `status` then warns |
| B1501 | It is part of B2740. The entry described a bound that is gone |
| B1416 | `If-Unmodified-Since` cannot tell two writes of one second apart, as HTTP allows |
| B2720 | A leak within P334's scope, which the entry now names |
| B2641, B2133 | Nothing false |
| B2285, B722, B18 | They are open, and rightly filed: a needless error, a late end, and a late repair |

## Sums
`Check` refused the same row twice, but not the same root at two offsets. Those have the same masks, so their terms cancel whenever they draw the same symbols and factors, and then no tag is needed.
A search found two such offsets in 3,698 tries. A host could do that if it may choose its rows' offsets, or by chance if a list has a file twice. `Check`, `NewProver` and `Tagger.Add` now refuse a second copy of a root.

With that, the claim that a host may name its rows holds on paper: the masks of different roots are independent, so an untagged row leaves the tag uniform. The rows must be looked up in the keeper's list, since a mask ignores an entry's other fields.
The nonces are sound: the three kinds of input to the key's hash cannot coincide, and a stripe's masks use 50 blocks of the counter at 8 of 24. `Covers` was only read, and no fault was found.

## Later changes
Another model read these, and wrote none of them.

**Stand-ins and liars.** In seeds 375 and 472 the last failed moves all go to members of a league, and nothing promises that keepers stop trying. So the judge was wrong.
But it is not true that keepers cannot tell those from unlucky hosts: in seed 375 two had earned bans, which waited for the admin. Such a host is still offered an honest stand-in's seat, and we did not try what happens if it passes its first proof.
The excuse also covered a stand-in that was down, and a side whose only liar was down. It no longer does, and both records still pass.
It is still a count. `status` does not say which shelves are moving, so an excused seat that is resting can hide another move.

**[Repair that feeds itself](repair-must-not-feed-itself.md).**
- P224 promises more than the code does: a suspended host that serves again keeps its seats, so a pause spares more than the day ([B3020](bugs/b3020-a-suspended-host-can-keep-its-seats.md)). One that goes on starving its readers lost them all, in 20 runs of 20.
- By reading, free keys cannot hold the pause open, since only bytes count. A league can, if it is given 5% of the bytes anew each day and then fails their readers.
- The test of a dismissal's end, and the two edited tests in `audit`, assert what they did. The one of `unban` now gets its dismissal from wrong bytes, and not from withheld ones.

**Host names.** We found no undeclared name with a dot that the front serves. The name that left the list of served ones in `TestBucketsInHostNames` is of a kind that the same test now wants refused, and P185's scope says what the code does.
B2742's expected failure is an ordinary unsigned read, which P183 wants served. So it illustrates the limit, and can never stop showing.

**P93** agrees with the planner, with two reserves that the limit had before. A repair goes over it if no other host can take a lost slot. And with so little redundancy that three invitations could never keep it, stores do not wait for the admin (`placement.WasLimited`).

## Standbys, relays and overload
A second model read the changes to the judge, the promises and the older tests, from 57c16ff2 to d9e5afc0.

| change | finding |
|---|---|
| `not-robbed`, `kept` | Stricter. But one fault of a keeper, at any time since a holder was first named, still hides a seat's unlawful return to an earlier holder |
| `warned` | It accepts one more warning, only for a loss that was open while no keeper could work, and forbids it in a calm swarm |
| P117, P183, P193, P224 | Each gives up only what the new behaviour needs |
| P310 | The old words covered a bulk store of any files, and the new ones only a large file |
| P118, P198 | The wait of half a minute now has no bound while a starved swarm takes other files. The goal was quick refusals, so this is a choice of ours |
| Reservations between keepers | Five tests were deleted by accident, when a new test took their file's name. They are back unchanged, and pass |
| S3's uploads in parts | Three fault tests and the tests of quotas now run with `--hold-mib=0`. The default has new tests of a slow Complete and of a quota, and none of an Abort after a failed Complete |
