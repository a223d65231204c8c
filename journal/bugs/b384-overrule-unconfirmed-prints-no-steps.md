# B384: `keeper announce --overrule` did not print the four steps if it timed out

Status: fixed.

## How it showed
Found by a model that tested the fix to B364, and wrote none of it. On real processes, an older copy of the folder overruled a change of members while the hosts were paused, and the command ended as `unavailable`.
The keepers had taken the set and stopped their work. A second run exited 0. Neither printed the steps, and `put` failed, in two runs of two. With the hosts running it printed them. That breaks P78.

## Cause
The steps were printed only by the run that signed the set, and only if the swarm confirmed it.

## Fix
That run prints them either way, as `keeper remove` does (`cli/announce.go`).

## Cost
None. Its JSON has `announced`, as that of `keeper remove` has.

## Tests
`TestOverrulingAChangeOfMembersPrintsTheSteps` in `cli`.

## Attacked
Its author reran the case.
A model that wrote none of it then ran each of these once on real processes, with the hosts paused. After SIGINT it printed the steps and exited 4. With `--json` a timeout gave `"announced":false` and the error.
After SIGKILL neither that run nor the next printed them, but `put` and `status` said to copy `keeper.toml` and restart. That made the swarm store again in all three runs.
