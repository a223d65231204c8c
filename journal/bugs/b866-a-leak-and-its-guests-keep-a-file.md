# B866: a leaked invitation and its guests kept over n−k seats after a short outage

Status: fixed.

## How it showed
A closed network of real processes stored 2 of 6, with three invitations. A stranger had 14 hosts of one, and 10 guests. The other two had 10 hosts together.
Stores and ordinary churn gave the stranger at most 4 seats of a file. Then the five hosts of one honest invitation were off for about half a deadline, on busy cores.
Over two deadlines after they were back, the stranger still had 5 seats of 21 files of 60, and could have destroyed those. `status` had no warning.

## Cause
A repair that is short of time takes any host. Keepers undid that only where one invitation had over n−k seats by itself. That the guests count towards that limit was a preference of each draw, which nothing restored.

## Fix
Where the guests and one invitation together hold over n−k seats, the surplus guests give way to hosts of other invitations, if any are free. They stop no store, and nothing moves unless it makes the group safer.
A keeper tries 64 such groups in each scan, since beside two small invitations most groups have surplus guests that nobody can replace.
`status` counts such groups and names an invitation (`report/surplus.go`). It checks only the groups whose records or hosts have changed, and those that it has counted already.

## What is left
With too few hosts in the other invitations, a leaked one and its guests can still hold a file. The warning then lasts until the admin adds some.

## Tests
`TestGuestsGiveWayWhereTheyCouldTakeAFileWithOneInvitation` in `internal/keeper/tests/members`. The judge `not-robbed` allows just these moves (`TestWhenAGuestMayLoseAGuestsSeat`).
