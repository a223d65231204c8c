# B3983: the drill's judge takes one store that got through for a sign that the swarm had hosts for any

Status: fixed.

## How it showed
Seed 9302026 of the simulator broke `not-blocked` at 5007672d. A file whose content ID a forgery had taken ended as `busy` three times, with "a store needs 3 hosts of side B, and only 2 can take one now".
About 35 ordinary stores ended as `busy` in those 45 minutes too. The file was not tried again after the hosts came back.

## Cause
From the record. Many hosts were dead or away, and one that the groups needed had a full disk. One ordinary store began and ended within the last try, in a group that had that host and was most likely open already.
`checkNotBlocked` in `drill/verdict` wants no more than that. Nothing shows that the forgery mattered.

## Fix
A store that began a group is a witness, as before. Those that went to open groups are witnesses only if no more ordinary stores were put off meanwhile.
So the judge would miss a forgery that blocks a file only while most other stores are refused too.

## Tests
`TestAStoreIntoAnOpenGroupShowsNoRoomForAnother` in `internal/drill/verdict`, which was the expected failure.

## A second model's check
It found the new rule less strict: it misses a blocked file whenever refusals outnumber the stores into open groups. A refusal need only touch the try, while a success must lie wholly inside it. That is not mended.
