# B222: while no keeper answered, an older copy of the network's folder brought a removed keeper back

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. A keeper was removed. While the other was stopped, `keeper add` was run twice on a copy of the folder from before the removal, and exited 0.
The swarm took up the new set, and the removed keeper had a session again. With the other keeper running, both commands were refused. That breaks P72, and the guide's word that an older copy is refused.

## Cause
The check that a copy is the newest passed if no keeper answered. The second set from the older copy had a higher number than the removal.

## Fix
`keeper add`, `keeper remove` and `keeper members COUNT` sign nothing until a keeper has shown its set (`ConfirmCurrent` in `admin/set.go`). With `--offline` the admin vouches for the copy instead.

## Cost
To change the keepers while none runs takes `--offline`. The check is still only as good as the keepers that answer: one that has missed the removal passes the older copy.

## Tests
`TestNoSetIsSignedWhileNoKeeperAnswers`, in `internal/app/cli`.

## Attacked
By a model that wrote none of the fix, on real processes. Of the commands that sign a set, only `keeper announce --overrule` asks no keeper to answer, and it then signs nothing (by reading). `operator revoke` had the same gap: [B283](b283-an-older-copy-revokes-a-keeper.md).
