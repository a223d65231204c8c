# B1430: a second resume took the numbers of a forgotten one

Status: fixed.

## How it showed
Found by a model that tested names. After two lost catalogs, an acknowledged `NAME@1000001` listed other files.

## Cause
The number went only by the versions that were found.

## Fix
Each loss has a random draw, which picks one of the next 2^24 multiples of 1,000,000. So two resumes collide once in 16 million, and a name lasts 536 resumes at least below 2^53.

The first attempt kept numbers to 32 bits. That gave 1 in 1,074, and some 50 resumes. It is still used while any node speaks protocol 2, since those cannot read a longer number.
An entry has a fixed length, so a long number takes the bits that its size and symbol leave free. A reader with no keeper cannot ask for 16 million numbers, so all long resumes of a name share one ID.

## Cost
A new kind of entry, protocol 3, and `uint64` in the Go package. A reader with no keeper asks for up to 4,294 more IDs. A forgotten resume may now lie above the head, and is then read as `NAME@N.ROOT`.

## Tests
`TestAResumeDoesNotTakeTheNumbersOfAForgottenOne` and `TestAResumedNameIsFoundWithNoKeeper` in `internal/keeper/tests/names`, and `number_test.go` in `internal/format/slot`.
