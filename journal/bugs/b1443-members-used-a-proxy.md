# B1443: members sent raft through `HTTPS_PROXY`

Status: fixed.

## How it showed
A model that checked the code against its libraries set that variable for three members, with a proxy that refused their port. They had no quorum, in 3 runs of 3.

## Cause
etcd's transport takes its proxy from the environment, and has no setting against that. Go exempts loopback, so no test swarm showed it.

## Fix
`holdfast keeper` unsets the variable before etcd starts.

## Tests
`TestAKeeperLeavesEtcdNoProxy` in `cli`. The finder's script, which has addresses outside loopback, now holds.
