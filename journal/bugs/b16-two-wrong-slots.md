# B16: a readable file with two wrong slots had all its slots written off

Status: fixed.

## How it showed
With slots 9 and 13 of 24 wrongly encoded, a reader got the file 30 times of 30. The keeper's check found all 24 wrong about 8 times of 30, and a written-off slot is never proved or rebuilt.
A first fix tried 64 random choices of k slots. With six wrong, that missed once in 25 times, and readers never looked past the data slots.

## Cause
Hosts check a slot only against the root, so nobody checked that the slots give the file. And nothing could tell which of them were wrong, except by trial.

## Fix
- **A keeper refuses a wrongly encoded file at the store,** whatever the client has checked. Hosts give [fingerprints](../fingerprints.md) of their slots, and those must be a codeword.
  This came last. The rest remains for files that are listed without that check: see [B840](b840-unchecked-encodings.md).
- **The client checks its encoding before it offers a file** (`client/upload/encode.go`). It decodes each run of k parity blocks, compares that with the data, and checks the padding
  and the content ID. A machine with bad memory gets an error, and its operator keeps the file.
- **Wrong blocks are located by their syndromes** (`erasure/locate.go`), under both kinds of code. Among m blocks that finds (m−k)/2 wrong ones in any pattern that the tests try, and m−k−1 if their
  errors are independent, as noise and scattered bit flips are. Under the default code that is 8 and 15 of 24. Runs of k are tried too, and then every choice of k if there are at most 512, or else 64 random ones.
  So under a code of up to 11 slots, or 4 of 12, any k right slots are found.
- **Readers and keepers make the same search** (`gather/miscoded.go`), stripe by stripe. Only the slots that differ from the decoded content's are written off. If no content is found
  and over half of the n−k spare slots are missing, nothing is.

## What is left, and what was tried
If no content is found although most slots are there, all are written off. That frees nothing. To write off nothing would let any operator's junk keep a group from ever being whole.

With exactly k right blocks no decoder can help: any k blocks are some stripe's, so only the content ID tells which, and each choice must be decoded and hashed. Timed over 2,000 choices,
the default code's 735,471 take 43 s for a file of 1,000 bytes, and 5 min 43 s for each full stripe. A group may have 4,096 junk files, which would cost a keeper two days for 4 MB of an operator's.
A 16-of-48 code has 2 × 10¹² choices. So that search is not made, and such a file is kept out at the store.

## Cost
Measured on one core of a busy machine, under the default code:

| file | to hash and encode | with the parity checked | to find that noise cannot be located |
|---|---|---|---|
| 1,000 bytes | 73 µs | 152 µs | 0.6 ms |
| 64 KiB | 157 µs | 266 µs | 2.1 ms |
| 32 MiB | 39 ms | 53 ms | 4 ms, once |

A file of up to 2 MiB is also hashed once more. A stripe that does not give its content costs a keeper or a reader all n blocks and up to 91 decodings under the default code, or about 530 under a small one, and a reader waits for silent hosts before it calls a file false.

## Tests
`client`: `TestAFileThatWasWronglyEncodedIsNotOffered`. `erasure`: `TestRightBlocksAreFoundAmongWrongOnes`. `gather`: `TestAFileWithOneRightSlotToSpareIsReadAndKeepsItsRightSlots`,
`TestUnderASmallCodeAFileWithJustKRightSlotsIsReadAndKeepsThem`, `TestAFewWrongSlotsDoNotCostTheOthers`, `TestNoSlotIsFoundWrongWhileTooManyAreMissingToDecodeTheFile`, and `TestNoWrongSlotPassesInAFileWithJustKRightOnes`.
`keeper`: `TestAWronglyEncodedFileIsRefusedAndNoHostIsBlamed`, `TestAListedFileIsADuplicateOnlyIfItIsRightlyEncoded`, `TestAFileWhoseTreeIsNotThatOfItsContentIDIsRefused`, `TestHostsThatLieInTheirFingerprintsDoNotOutlastAStore`.
The drill's `client-wrong-parity` and `operator-miscode` break the promise `placed` if they are acknowledged.

## Attacked
A second model's test tried 37,351 random stripes, under both kinds of code, with missing blocks and seven kinds of wrong ones. Whenever at most (m−k)/2 were wrong, a right choice was found.
With slots 9 and 13 wrong, no right slot was written off in 30 checks under each of three codes.
The search of every choice was only read by a model, which found no fault: `holdfast` refuses to store such a file, so it was not run on real processes.

A model that tested the operator's tools then stored files on unchanged nodes with a client that was altered to spoil slots and skip its check: ten files each under 2 of 6, 4 of 10 and 4 of 12, with 2, n−k−1 or n−k slots wrong, by noise or in one same bit.
The holder of a slot that was wrong in all of them was killed. Every file was read right before and after, exactly the wrong slots were written off, and the sound files of the same group were repaired.
In an earlier run that host left instead, so nothing had to be rebuilt. `stat` then still called the files `whole`, and `status` did not warn, some 35 s after they were stored.
