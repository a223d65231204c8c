# B220: a member was ready before it had its vote, so a rolling restart lost the quorum

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. Three members were restarted in turn as the runbook says, each once `/readyz` of the last was 200. In ten rounds the quorum was lost and
founded again five times, in each of two runs, and unknown files were `unavailable` for a grace after each. With three more seconds between restarts it was never lost. That breaks P75.

A member whose port 7401 was cut both ways stayed ready for good, with no warning in `status` and no `MemberDown`. The loss of one other member then stopped all stores, which breaks P28.

## Cause
A keeper gets its session from any member's etcd. Readiness, the warnings and the metrics all went by the session, and none by the keeper's own etcd.

## Fix
A member is ready only while its own etcd is part of a quorum (`fitness/member.go`). Gossip carries for how long it has not been. After a grace `status` warns, and the member counts as down.
It goes on with its share of the work.

## Cost
A member is ready later, by the time that it takes to copy the catalog. Gossip has one more field, which older keepers skip.

## Tests
`TestAMemberWithNoVoteIsNotReadyAndIsWarnedOf`, in `e2e`.

## Attacked
By a model that wrote none of the fix, on real processes. Three members, and then five, were restarted in turn for eight rounds under load, each as soon as the last was ready: by SIGTERM or SIGKILL, and with a whole, old or empty disk. The quorum was never founded again, and no answer was wrong.
