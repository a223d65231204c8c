# A keeper that restarts with an old or empty disk

- **Problem.** Raft assumes that a disk never forgets. Given old disks, plain etcd crashed, or served only 100 of 200 acknowledged writes.
- **Options.** Handle the crash; remove the member and add it again; or replace its data before etcd starts.
- **Choice.** At every start a member first copies the database from a working quorum. If there is none, the most complete log founds a new
  cluster.
- **Figure.** All 172,145 acknowledged writes survived 638 foundings and 574 joins. With a million groups, an empty member serves after 7.6 s.

## The problem
A keeper may come back with an old copy of its disk, or none, and must catch up before it votes, with no help from a
person. Raft assumes that a disk never forgets, and a member cannot tell that its own has.

We tried plain etcd 3.7.4: three processes, 100 writes, a copy of one disk, 100 more writes, then the fault. Each case
ran three times and was looked at after 4 s.

| fault | what plain etcd did |
|---|---|
| one old disk, the others running | twice it panicked (`tocommit is out of range`); once it caught up |
| one empty disk, started as `new` | refused to start, every time (`has already been bootstrapped`) |
| one empty disk, started as `existing` | twice it panicked; once it caught up |
| two empty disks, one member running | both refused to start, every time; no quorum |
| all killed; one old disk and one that lagged start 1.5 s before the third | **served 100 of the 200 acknowledged writes**, every time; the third, which had them all, did not answer |

So plain etcd either stops working, or it silently loses writes that only a minority's disks had forgotten.

## Options
Only the last was built. The others were rejected by reasoning, so they have no figures.

- **Restart from the disk and handle the panic.** Does nothing for the last row.
- **Remove the old member, add a learner, promote it; `force-new-cluster` when there is no quorum.** This is etcd's own
  advice, and was our first plan. Each rejoin is three changes of membership, with a crash possible between any two. And
  it shrinks the vote: of five members, two that rejoin at once leave three voters, so two can commit, while the other
  three are a majority that may found a rival cluster. After `force-new-cluster` one member commits alone until the rest are
  promoted. Both need more rules to be safe.
- **Never change the membership; replace the disk before etcd starts.** Chosen. The idea is that of recovery in
  Viewstamped Replication: a replica that may have forgotten takes no part until a quorum without it has told it the state.

## The choice
Every start is treated as one from an old disk. The member begins *idle* and asks the others for their state. The policy
is one pure function, `decide` in `internal/keeper/catalog/quorum`.

**If a quorum is at work, join it.** One of its members commits an empty entry and then sends its database. That entry
was proposed after we stopped, so the database is past everything that we ever acknowledged, and the leader's idea of our
log cannot be ahead of the new one. We lay it out as a snapshot, write a log to match, and start under our old member ID.

**If none is, the best log founds a new cluster.** It takes a majority of idle members. The best log is chosen as raft would, by last term
and then index, and keeps its uncommitted tail. The others copy it. An idle member draws a nonce, which lasts as long as its disk is
untouched, and may follow only an invitation that names that nonce; so it joins one founding at most, and never one that it has voted in
before. All members are voters from the first moment, so two clusters cannot both have a majority. A member left running without a quorum
stops when it sees that the others need it.

A majority waits a fifteenth of the deadline (2 to 30 s) for the rest, since they may have the best disk. Past that it goes on, and if its
own disks were old the catalog has gone back in time, and must be [corrected from the shelves](the-shelves-are-the-archive.md). So each
founding has a new cluster ID, a lone keeper's too. The catalog begins a new generation whenever it sees one, before any keeper gets a
session.

## What it costs
A copy of the database at every start. `BenchmarkRestart`: three members in one process, loopback, records of 24 seats,
elections of 1.5 s. The 32 cores were shared with other work at a load average of 80 to 150, so these times are pessimistic.

| groups | empty member to first read | all stopped, to first read | a keeper loads its mirror | mirror's heap |
|---|---|---|---|---|
| 1,000 (3 runs) | 0.08-0.13 s | 0.36-0.79 s | 0.06-0.07 s | |
| 100,000 | 0.7 s | 2.8 s | 1.5 s | 730 B a group |
| 1,000,000 | 7.6 s | 21 s | 14 s | 730 B a group |

It also ties us to etcd's files: `database.go` and `log.go` write them through etcd's own packages, which promise no
stability. An upgrade of etcd must pass this package's tests.

## How we know
`TestNoAcknowledgedWriteIsLost...` runs members as processes under load, gives a minority old or empty disks, and sends
SIGKILL at random moments of the recovery. With `-crash.rounds 60`, seeds 2 to 4, and 3 and 5 members, it went through
638 foundings and 574 joins. All 172,145 acknowledged writes were on every member, and no process crashed by itself.

We then broke the code on purpose. Founding from the first disk rather than the best was caught. **Dropping the log's
tail, and copying without the empty entry, were not**, by the three rounds that `make test` runs. Each has a test of its
own now, which fails without it.

## Wrong guesses
- One try at the empty entry, with a growing timeout, seemed enough. But the keeper that restarts is often the old leader,
  and a proposal sent to a dead leader vanishes. Such joins took 5 s. Tries now overlap, four in each election timeout.
- A client hung up on any member that was slow to answer a health check. That broke a bulk load on a busy machine, and would
  have kept a large catalog from ever crossing a slow link. Now only silence, or "no leader", counts.
- With a lease of 2 s, the floor for short deadlines, a badly overloaded machine made sessions lapse about a second after
  they began. A renewal was two round trips, after a pause; it is now one, at once. Sessions will still lapse when etcd
  takes two seconds to answer. At the default deadline the lease is 90 s.

## Not covered
bbolt has no checksums on its pages. We read every key before we trust a database, which catches a broken structure but
not a flipped bit inside a value. A founder would pass that on.

## A port that was still in use
`TestRestartingEveryMemberKeepsWritesUnderANewClusterID` failed once, on a busy machine: a restarted member found its own etcd port still in use.
The member had closed it. But other tests start processes, and from its fork to its exec a child holds a copy of every socket. A loop that closed
a port and opened it again failed 0 times in 2,551 alone, and 35 in 2,009 beside a loop that started processes. A keeper starts none, so only the
tests change: a member has stopped when its ports refuse connections.
