# B401: `unban` did not lift a dismissal that a host had earned while it was leaving

Status: fixed.

## How it showed
Found by a model that tested the fix to [B341](b341-a-dismissal-never-ended.md), on real processes. In a swarm of n hosts, one failed three reads while it was leaving, stayed after all, and was later off for a few graces.
It came back whole, but stayed `gone`, its slots were not repaired (P4), and stores were refused (P28). `unban --all` said that no host was left to be unbanned (P61). Without B341's fix, or without the failed reads, the host was back in seconds.

## Cause
Since B341, any dismissal that is in force keeps a host gone. `unban` still looked only for one that was earned since the host was last good.

## Fix
`unban` goes by the penalty in force too (`unban` in `audit/offences.go`).

## Cost
None. Without `unban` such a host waits out its day, like any other that is dismissed.

## Tests
`TestUnbanLiftsADismissalFromBeforeTheHostWasGone` in `keeper/audit`. On real processes the host is good a second after `unban`, in two runs of two.

## Attacked
Not yet by anyone else.
