# B342: `stat` gave a fresh last proof for a slot that its host did not have

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, on real processes. Three of a file's four slots were overwritten, and another file of its group stayed whole. `stat` showed the three as `lost`,
each with a last proof of half a minute or more after the damage, though no disk had them (P25). That misleads whoever wants to know when a file was last whole.

## Cause
Keepers remember when each shelf passed, and `stat` gave that time for each of its slots. But a shelf's challenges leave out its holes, and its slots that are written off.

## Fix
Such a slot has no last proof, and `stat` prints `not known` (`slotsOf` in `lookup/stat.go`).

## Cost
None.

## Tests
`TestStatDatesNoProofOfASlotThatItsShelfLacks` in `keeper/tests/repair`.

## Attacked
By a model that wrote none of it, on real processes. The first case passed. Then `stat` was asked about 1,000 times in two minutes, while the holders of a lost file's three missing slots were killed, paused and had their shelves deleted,
and the keeper restarted. It dated no proof of those slots after the damage.
