# B1430: a second resume took the numbers of a forgotten one

Status: fixed.

## How it showed
Found by a model that tested names. After two lost catalogs, an acknowledged `NAME@1000001` listed other files.

## Cause
The number went only by the versions that were found.

## Fix
Each loss has a random draw, which picks among the first quarter of the steps that are left. Numbers have 32 bits, so two resumes still collide once in 1,074, and once in about 270 after ten. A name lasts some 50 resumes, and a reader with no keeper asks for up to 4,294 more IDs. A forgotten resume may now lie above the head. A floor in the signed tally would order them, and was not built.

## Tests
`TestAResumeDoesNotTakeTheNumbersOfAForgottenOne` in `internal/keeper`.
