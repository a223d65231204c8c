# B2008: a front says 304 of a key that a Go program has replaced within a second

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested names found it on real processes. `If-Modified-Since` with the first date still got 304 (P187).

## Cause
Only the front marked an object whose date its key has had before.

## Fix
`put --name` uses the same rule (`conditional.Replacing`). A Go program's attributes come back as it wrote them (P212), so its readers need the ETag.

## Tests
`TestAPutIntoANameMarksADateThatItsKeyHasHadBefore` in `internal/keeper`.

## What is left
A model that wrote none of the fix reopened this. `Name.Apply` sets no mark, so its writes get the same 304 (P187). A mark that lay outside the attributes would keep P212. Until then, use `If-None-Match`.
Expected failure: `TestAFrontAtItsBounds/two_writes_by_a_program_in_one_second` in `s3`.
