# B4040: `host leave` asks for more hosts when only an invited one would do, and the admin is not told

Status: fixed.

## How it showed
In [a newcomer's week](../a-newcomers-week.md), with 2 of 6. An invited host left while five other invited hosts and two guests were good. Its last shelf was of a group that had all five.
It said `too few other hosts are there to take its shelves. Keep it running until more join`. A third guest changed nothing in a minute. A sixth invited host ended the leave in five seconds.
Meanwhile `status` showed 0 shelves moving, and no warning of the leave.

## Cause
`lacksSuccessors` in `keeper/report` gives one answer for too few hosts and for too few invited ones. Only the leaving host's account has it.

## Fix
`status` counts the good shelves that are to move and that no host may take, and says whether the hosts to add must be invited, or on the smaller side. `host leave` says that it may need invited hosts, and to ask the admin.

## Tests
`TestStatusWarnsOfALeaveThatWaitsForAnInvitedHost` in `internal/keeper/tests/status` was the expected failure. It now also sees the leave and the warning end once a host is invited.
