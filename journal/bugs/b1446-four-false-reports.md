# B1446: `stat`, `status` and `/readyz` said what they did not know

Status: fixed.

## How it showed
Models that tested the keepers, and checked a record of requests, found these on real processes (P25, P49, P51).

## Causes and fixes
| report | cause | fix |
|---|---|---|
| `stat` gave last proofs from before the file existed | A lower bound stood in for a proof that no running keeper had seen | `last_proof` is then the zero time, and the bound is `proved_after` |
| `status` said that stores were taken on a full disk | It had its own list of the reasons to refuse | It and the store both ask `intake.Refusal` |
| `status` forgot a dead member at a restart | An absence was dated from when this process saw it | Absences of over a grace are saved in `absent-keepers`, and hold until that keeper begins another session |
| `/readyz` was 200 with no quorum | A session outlasts its quorum | It asks for a quorum. So do the metrics and the lists of hosts |

## Cost
A probe of `/readyz` may take one read of etcd. Just after a quorum is lost, its 503 can take three seconds.

## Tests
`keeper/tests/status/keepers_test.go`, and `TestStatInventsNoLastProofWhenTheKeeperThatCheckedItHasRestarted`, in `keeper/tests/reads`.
