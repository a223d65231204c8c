# B3983: the drill's judge takes one store that got through for a sign that the swarm had hosts for any

Status: open. Effect: tests.

## How it showed
Seed 9302026 of the simulator broke `not-blocked` at 5007672d. A file whose content ID a forgery had taken ended as `busy` three times, with "a store needs 3 hosts of side B, and only 2 can take one now".
About 35 ordinary stores ended as `busy` in those 45 minutes too. The file was not tried again after the hosts came back.

## Cause
From the record. Many hosts were dead or away, and one that the groups needed had a full disk. One ordinary store began and ended within the last try, in a group that had that host and was most likely open already.
`checkNotBlocked` in `drill/verdict` wants no more than that. Nothing shows that the forgery mattered. The judge was not changed.

## Tests
`TestAStoreIntoAnOpenGroupShowsNoRoomForAnother` in `internal/drill/verdict` is expected to fail.

## Known issue
A seed can break `not-blocked` while a side is short of hosts, though that file fared no worse than others.
