# Trying to forge a sum

A model that wrote none of [sums](sums.md) attacked them on real processes, on one machine. Every verdict here is model-labelled.
To repeat it, apply [the trials](unmerged/forged-sums.patch), and run `go test ./e2e -run TestForgedSums -v -parallel 8`. They print what they see, in three minutes.

**No false sum passed without the present epoch's secret.** Two faults around the sum were mended, and three are open.

## False answers
The swarm had 28 hosts at 8 of 24, a period of 3 s, and 139 files, of which 60 were temporary twins. Six hosts lied, and could use any other host's tags.
They gave true Merkle proofs when asked, so they kept their seats and went on trying. An answer has passed if the keeper asks for no such proofs with its seed. These are two runs together.

| in place of one slot's part of the sum, or of the answer | passed |
|---|---|
| control: the true part | 42 of 42 |
| control: zeros, with a tag from the present secret | 58 of 58 |
| nothing; zeros with true tags; one wrong bit | 0 of 138 |
| the true bytes with no tags, as an operator in league could give | 0 of 54 |
| the part of another root, or of another index | 0 of 100 |
| the temporary twin's part, or its tags with the true bytes | 0 of 111 |
| true bytes with tags of another group, index or epoch; zeros with the old secret | 0 of 185 |
| a part, or a whole sum, for another seed | 0 of 105 |
| an empty, short or zero sum; an empty answer; no slot summed | 0 of 266 |
| a slot left out; empty proofs; the slot that must have its own proof summed | 0 of 159 |
| an untagged file claimed, of zeros or of 64 bytes | 0 of 52 |
| **zeros with true tags, for a file that is nearly all zeros** | **13 of 46** |

The last are true sums, which need no slot ([B3694](bugs/b3694-tags-alone-prove-a-sparse-file.md)). So few tries would find a broken check, but not odds like 1 in 255.

The first design had three forgeries. Another file's tags under a row, and a slot that was tagged as zeros, are in the table only by their likes: no row was replaced, and no liar served the keeper's reading.
For a mask that is used twice, all 16 sidecars of a swarm were deleted, and the keeper made the same bytes again. No list grew in between. `format/sums` has tests of all three as they were.

## Other questions
| question | what was seen |
|---|---|
| Does a sum blame? | No. After 472 wrong sums in each run no shelf had moved, and all 28 hosts were in good standing |
| Is an erased slot found behind a forged, replayed, missing or stalled sum? | Yes, in 8 to 16 s, at 2 of 4 with a period of 20 s |
| Can an old epoch's sum make a slot `held`? | It could, if it was held back across the change. Mended: [B3690](bugs/b3690-a-sum-outlasted-its-epoch.md) |
| Is the fallback free? | It was, for a host that stalled or broke off its reply. Mended: [B3691](bugs/b3691-a-broken-sum-forced-proofs-for-free.md) |
| Can the fallback delay a finding? | Yes, on the hosts that force it, if the keeper's link is too slow: [B3692](bugs/b3692-forcing-proofs-delays-a-hosts-challenges.md) |
| Do sums and terms work together? | Yes. Temporary groups were tagged and summed. With a term of 50 s, their 16 shelves were gone at 71 s and their sidecars at 91 s. The 30 permanent twins verified, and no sum was wrong |

Two of my measures were wrong at first. The mended keeper asks again with a new seed, so the table's sign of a pass cannot see B3690's fix. And a last proof that was compared with the very moment of the release did not show the fault; one compared with a second before did.

## The promises
P4, P13 and P55 keep their words, and P385 gives up only the theft and the time after a removal. But it ends that time at a `tagged_share` of 1, which a busy network may never show ([B3693](bugs/b3693-the-tagged-share-stays-under-one.md)).
P107 gives up one reading in an epoch. By the code, a group is also read again if its list changes or its tags are lost. P13 and P382 promise more than B3692 and B3694 allow.

## The keeper's tests of sums
Each of three guards was taken out, and its test failed: the check of the sum, the slot that must have its own proof, and the single try for a seed. Without the check, the case of a replayed sum still passed in that one run.
In ten runs of all of them, one failed once, since it polled for a loss that was repaired in 83 ms. It now waits for the new holder. Their setup also had a data race, which is mended.

## Not tried
Several keepers, the removal of one (the epochs here came from `--new-epoch`), shelves of more than one call's slots, and a liar that goes silent to stay under B3691's fix.
