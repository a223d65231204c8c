# B2463: the drill's judge blames the swarm for a replaced liar's upload, after a rollback

Status: fixed.

## How it showed
Seed 171320 of the simulator broke `kept` and `trash`. A store sent a slot to a liar, and then to another host in its place, which the acknowledgement named.
A minute later the drill took that host and the keepers back to backups. The liar's upload, which nothing rested on, was then freed.

## Cause
`liarPassedOver` excuses such an upload only while the replacement has its slot, since the liar may otherwise have been given the seat.

## Fix
A first excuse (46fe7af0) went by the lack of a report, and so passed the drop of a needed slot ([B2592](b2592-the-judge-excuses-a-needed-slots-drop.md)).
The upload may now go only if some file of the group had a report between the rollback and the drop, none until a grace after the drop gave the liar the seat, and k other slots were left.
It may also go if no report gives it the seat, and the drill had destroyed so many slots that fewer than k were left with it. That is the case of seed 171320, in which the rollback took all eight.
Otherwise the drop is still blamed, since nothing shows that it was safe.

## Tests
`TestAReplacedLiarsUploadMayGoAfterARollback` in `drill/verdict`. B2592's test is unchanged.
