# B2008: a front said 304 of a key that `put --name` had replaced within a second

Status: fixed.

## How it showed
A model that tested names found it on real processes. `If-Modified-Since` with the first date still got 304 (P187).

## Cause
Only the front marked an object whose date its key has had before.

## Fix
`put --name` uses the same rule (`conditional.Replacing`). A Go program's attributes come back as it wrote them (P212), so its readers need the ETag.

## Tests
`TestAPutIntoANameMarksADateThatItsKeyHasHadBefore` in `internal/keeper`.
