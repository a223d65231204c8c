# B342: `stat` gave a fresh last proof for a slot that its host did not have

Status: fixed.

## How it showed
Found by a tester of the hosts and keepers, on real processes. Three of a file's four slots were overwritten, and another file of its group stayed whole. `stat` showed the three as `lost`,
each with a last proof of half a minute or more after the damage, though no disk had them (P25). That misleads whoever wants to know when a file was last whole.

## Cause
Keepers remember when each shelf passed, and `stat` gave that time for each of its slots. But a shelf's challenges leave out its holes, and its slots that are written off.

## Fix
Such a slot has no last proof, and `stat` prints `not known` (`slotsOf` in `lookup/stat.go`).

## Cost
None.

## Tests
`TestStatDatesNoProofOfASlotThatItsShelfLacks` in `keeper`.

## Attacked
Not yet by anyone else.
