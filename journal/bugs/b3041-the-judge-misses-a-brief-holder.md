# B3041: the drill's judge took a stand-in for robbed, if its successor lost the seat within seconds

Status: fixed.

## How it showed
Seed 3040076 of the simulator broke `not-robbed`, as one of 100 fresh seeds. A stand-in gave its seat to a liar that had an older shelf of it. Four seconds later the seat went to a third host, and no `stat` fell in between.

## Cause
`checkNotRobbed` looked for a lawful successor only among the shelves that came later than the stand-in's. No standby was involved.

## Fix
An older shelf counts too, if its host may have the seat, lies, and was given the seat since the last report of the stand-in. The simulator records that from the keepers' logs.
At first it was enough that such a liar had run, which hid the replacement of one stand-in by another.

## Tests
"A guest may give way to a liar, which loses the seat before any report", and the six cases after it, in `internal/drill/verdict`.
