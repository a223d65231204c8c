# B2463: the drill's judge blames the swarm for a replaced liar's upload, after a rollback

Status: open. Effect: tests.

## How it showed
Seed 171320 of the simulator broke `kept` and `trash`. A store sent a slot to a liar, and then to another host in its place, which the acknowledgement named.
A minute later the drill took that host and the keepers back to backups. The liar's upload, which nothing rested on, was then freed.

## Cause
`liarPassedOver` excuses such an upload only while the replacement has its slot, since the liar may otherwise have been given the seat.

## The attempt
46fe7af0 also excused it if the replacement lost its slot along with the catalog, and no report gave the liar that seat. The seed then passed.
But so did the drop of a needed slot ([B2592](b2592-the-judge-excuses-a-needed-slots-drop.md)), so it was undone.
A sound excuse would need a report from after the loss, on any file of the group, that shows the seat is not the liar's. It should not cover one of a file's last k slots.

## Tests
Expected failure: `TestAReplacedLiarsUploadMayGoAfterARollback` in `drill/verdict`.
