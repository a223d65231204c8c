# B364: `keeper announce --overrule` stopped all stores and repairs, and did not say so

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. On real processes, a network went from one member to three, and an older copy of its folder then overruled that, as the guide says.
The command exited 0 and listed the keepers. All three stopped their work, and `put` ended as `unavailable` until their settings were replaced and they were restarted. Only `status` said why. That breaks P78.

## Cause
Any change of members needs four steps by the admin. `keeper remove` and `keeper members` print them, and this command did not.

## Fix
It prints them if the set that it overrules has other members (`cli/announce.go`).

## Cost
None.

## Tests
`TestOverrulingAChangeOfMembersPrintsTheSteps` in `cli`.

## Attacked
By a model that wrote none of the fix, on real processes. It printed the steps when one member had been replaced by another, and they worked. It printed none if its announcement timed out: [B384](b384-overrule-unconfirmed-prints-no-steps.md).
