# B89: what a stolen keeper's key has signed stops repair or stores, even after its removal

Status: open.

## How it showed
An attack on the guards against a stolen key found these. None destroys a byte, and `status` warns of each, but each breaks P4 or P28, and a file that is not repaired is lost in time.

| the key | and then |
|---|---|
| leaves a stray shelf of a group on every free host, of another code or with junk at a file's offset | no host can take a lost seat of that group, until a new one joins |
| seals one honest shelf with a list that adds huge files | the group's shelves are too large for any host, so its true files are never repaired |
| has one host show a lost catalog groups that it has invented | the swarm seems full, and refuses every store |
| has one host show a lost catalog a false list or code for a true group, before any honest host | the files that it overlaps are served, and not repaired |

## Cause
A signed list counts at the size that it claims, whether or not any shelf has proved it. Lists only grow, and no command takes a row out of the catalog.
A host keeps one shelf of a group, and hands a stray over only to a sound holder of its seat.

## What was tried
Lists of a removed key that end beyond twice the longest shelf are refused. There was no time for more.

*Left to try:* count a file's size only once k shelves have proved it. Let `purge` strike out a listed file that no shelf has. Let a host keep a stray beside a new shelf of the same group.

## Cost
None.

## Tests
Expected failures, in `internal/keeper`: `TestStraysThatAStolenKeyLeftOnEveryFreeHostHoldUpRepairUntilAHostJoins`, `TestAFileIsServedAndStatusWarnsIfJunkStopsItsRepair` and
`TestGroupsThatARemovedKeyInventsDoNotFillTheSwarm`. The last row of the table has no test.

## Known issue
Whoever has had a keeper's key can leave signed records that stop the repair of some groups, or make the swarm seem full so that it refuses every store. Removing the key does not
undo them. Files stay readable, and `status` warns. Add hosts if a repair waits for one, and fetch the files of a group that is not repaired while k of their slots remain.
