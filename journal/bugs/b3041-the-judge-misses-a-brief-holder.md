# B3041: the drill's judge takes a stand-in for robbed, if its successor lost the seat within seconds

Status: open. Effect: tests. Not reproduced.

## How it showed
Seed 3040076 of the simulator broke `not-robbed`, as one of 100 fresh seeds. A stand-in gave its seat to a liar that had an older shelf of it. Four seconds later the seat went to a third host, and no `stat` fell in between.

## Cause
`checkNotRobbed` looks for a lawful successor only among the shelves that came later than the stand-in's. No standby was involved. No test shows it, and no fix was tried.

## Known issue
A seed with liars in a closed network can break `not-robbed` though the product is right.
