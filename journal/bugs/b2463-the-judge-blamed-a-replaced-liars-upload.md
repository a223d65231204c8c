# B2463: the drill's judge blamed the swarm for a replaced liar's upload, after a rollback

Status: fixed.

## How it showed
Seed 171320 of the simulator broke `kept` and `trash`. A store sent a slot to a liar, and then to another host in its place, which the acknowledgement named.
A minute later the drill took that host and the keepers back to backups. The liar's upload, which nothing rested on, was then freed.

## Cause
`liarPassedOver` excuses such an upload only while the replacement has its slot, since the liar may otherwise have been given the seat.

## Fix
It also does so if the replacement lost its slot to a planted fault at the moment when the catalog was lost, and no report has given the liar that seat.
To excuse it after any erasure would have passed the drop of a seated shelf. The excuse can still do that: [B2592](b2592-the-judge-excuses-a-needed-slots-drop.md).

## Tests
Three cases of `TestVerdicts`, with `freesUploadAfterErasure`. The seed passes, with the same checksum.
