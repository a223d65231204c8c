# B43: a keeper ended when it had few descriptors, after a full disk, or when its old machine returned

Status: fixed.

## How it showed
- With a low limit on open files, connections used up every descriptor. etcd then could not open a file, and the keeper exited. It also exited once a full disk had room again.
- A member's folder was started on a new machine under the same name, and then the old machine booted. It entered the cluster too, and ended
  25 times with "tocommit is out of range". The others went on, but two processes shared one vote.
- On overloaded machines, at a deadline of under a minute, keepers lost their sessions of two seconds, reads failed and repairs were late.

## Cause
A keeper's limits on connections assumed 20,000 descriptors. A member was known by its key alone.
etcd gives up at its first failed write and keeps its locks, so only a new process can start it.
A keeper that cannot renew its session must stop, since the others then take over its work.

## Fix
- The limits on callers, calls and idle connections shrink with the process's limit, and leave 160 descriptors for files and for other keepers.
- Before a member gives another a copy of the catalog, it calls that member's address, and checks that the same process answers.
  The old machine is refused before it has a vote, and exits with a message that says what to do.
- A keeper whose etcd has failed replaces its own process, under the same process ID, once its disk works (`app/cli/keeper.go`). It needs no supervisor.
  Windows cannot do that, so there it still exits, and says that it must be started again.

A keeper that gets no processor can do no work, so what it owes is to do no harm, and a test now shows that. The session is 90 s by default, and it took 3% of a core
to lose that. While no keeper has a session, this is [B51](b51-nothing-without-keepers.md).

## Cost
A keeper with few descriptors closes idle connections sooner, and makes more handshakes. A member that the others cannot call can no longer join them.
Members' messages have a new field each. A keeper that starts itself again drops its callers, and answers no look-up for a moment.

## Tests
`TestCallersCannotUseUpAKeepersDescriptors` in `internal/keeper/tests/keepers`, and `TestAMembersOldMachineIsKeptOutBesideItsReplacement` in `keeper/catalog/quorum`.
`TestAMemberIsBackInTheQuorumOnceItsDiskHasRoomAgain` in `e2e` makes a real keeper's writes fail.
A failed open takes the same path, and has no test on real processes: `TestAKeeperStartsAgainOnceItsEtcdHasRunOutOfDescriptors` in `fitness` has a real member fail so.
`TestAStarvedKeeperDoesNoHarm` in `internal/keeper/tests/keepers` delays all of a keeper's messages; it needed no fix.

## Attacked
A second model read the first two fixes, and undid them to see their tests fail. They do not cover the old machine of a lone member, which is now found as [B21](b21-second-catalog.md) says.
A model gave real keepers 12 descriptors, limits on the size of files, full disks, kills and pauses, at random and under load, in one run with one member and one with three. No keeper exited, no file was denied, and all 512 were read and verified.
Other cases found B302, B303 and B304.
