# B16: a readable file with two wrong slots had all its slots written off

Status: partly fixed.

## How it showed
With slots 9 and 13 of 24 wrongly encoded, a reader got the file 30 times of 30. The keeper's check found all 24 wrong about 8 times of 30, and a written-off slot is never proved or rebuilt.

## Cause
The check tried any k slots, and then each half of the indexes. If none of those three gave the content, all n counted as wrong, however many hosts had answered.

## Fix
Where a stripe does not give the content, the keeper reads every block of it that any host has. It tries the data blocks, each further run of k, and 64 random choices, stripe by stripe.
Only the slots that differ from the decoded content's are written off. If it finds no content and over half of the n−k spare slots are missing, it writes off nothing.

## What is left
If no choice gives the content although nearly all slots are there, all are still written off. To write off nothing would let any operator's junk keep a group from ever being whole, and
move its shelves for ever. To find k right slots among any n takes up to 735,471 decodings under the default code, or a decoder that corrects errors, which the regenerating code lacks.

## Cost
A stripe that does not give its content costs the keeper three times the bytes, and up to 67 decodings. A file whose content cannot be found costs those decodings once.

## Tests
`TestAFewWrongSlotsDoNotCostTheOthers` and `TestNoSlotIsFoundWrongWhileTooManyAreMissingToDecodeTheFile` failed before the fix.
Expected failure: `TestAFileWithJustKRightSlotsIsNotFoundAllWrong`. All are in `internal/gather`.

## Attacked
A second reader undid each half of the fix and saw its test fail. The figures below are for one spoiled stripe with all slots there: by calculation, with four wrong and eight missing the search fails once in 13.

## Known issue
If a client with bad memory encodes many slots of one file wrongly, data slots among them, the keeper may not find k right ones, and then stops repairing the whole file. Under the default code that
happens once in 30,000 times with four wrong slots of 24, and once in 25 with six; most reads of such a file fail too. `status` warns of the write-off. Store the file again from a sound machine.
