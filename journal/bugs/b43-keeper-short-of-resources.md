# B43: a keeper ended when it had few descriptors or its old machine returned, and stops work when it is short of processor

Status: partly fixed.

## How it showed
- With a low limit on open files, connections used up every descriptor. etcd then could not open a file, and the keeper exited.
- A member's folder was started on a new machine under the same name, and then the old machine booted. It entered the cluster too, and ended
  25 times with "tocommit is out of range". The others went on, but two processes shared one vote.
- On overloaded machines, at a deadline of under a minute, keepers lost their sessions of two seconds, reads failed and repairs were late.

## Cause
A keeper's limits on connections assumed 20,000 descriptors. A member was known by its key alone.
A keeper that cannot renew its session must stop, since the others then take over its work.

## Fix
- The limits on callers, calls and idle connections shrink with the process's limit, and leave 160 descriptors for files and for other keepers.
- Before a member gives another a copy of the catalog, it calls that member's address, and checks that the same process answers.
  The old machine is refused before it has a vote, and exits with a message that says what to do.

Nothing was changed for a lack of processor. The session is 90 s by default, and it took 3% of a core to lose that. A longer session only
delays the repairs that follow a keeper's death. While no keeper has a session this is B51, which has the test.

## Cost
A keeper with few descriptors closes idle connections sooner, and makes more handshakes. A member that the others cannot call can no longer join them.
Members' messages have a new field each.

## Tests
`TestCallersCannotUseUpAKeepersDescriptors` in `internal/keeper`, and `TestAMembersOldMachineIsKeptOutBesideItsReplacement` in `keeper/catalog/quorum`.
`TestAMemberIsBackInTheQuorumOnceItHasDescriptorsAgain` there is expected to fail, and so is `TestAMemberIsBackInTheQuorumOnceItsDiskHasRoomAgain`.
The cause is one: etcd gives up at its first failed write and keeps its locks, so only a new process can start it. `make check` counts that exit as `disk-full`.

## Attacked
A second reader read both fixes, and undid them to see their tests fail. They do not cover the old machine of a lone member, which is now found as [B21](b21-second-catalog.md) says.

## Known issue
A member still exits if its etcd cannot open a file, which takes a limit of under about 200 descriptors, or a machine that has run out of them. It also exits once a full disk has room again.
A keeper that gets almost no processor loses its session, and if all do, stores and repairs wait while `status` says why.
No file is harmed. Give keepers whole cores and 20,000 open files, and run them under something that starts them again, such as the systemd unit.
