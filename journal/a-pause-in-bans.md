# Bans pause when there are too many in a day

- **Problem.** A bad release or a keeper's faulty memory could ban many honest hosts at once, and nothing could stop or undo that.
- **Options.** Limit bans by count, by rate or by bytes.
- **Choice.** Once the hosts banned within a day held 5% of the bytes, further bans wait for the admin, who runs `holdfast ban` or
  `holdfast unban`.
- **Figure.** In a test, the second of two hosts that forge proofs loses all its seats and is not banned, even across a restart of the keeper.

## Why bytes
A count of hosts can be moved both ways with free keys: more of them raise the limit, and a few that lie on purpose would stop all bans.
Holding bytes costs real disk space. Each ban records the share that the host held at that moment, since its seats have moved a few minutes
later.

## Why 5%
This is reasoned, not measured.
- Bans can all come within a minute, and every shelf of a banned host moves. Keepers admit stores only as far as the swarm can heal a sudden
  loss of 5% within the deadline, and no more.
- The design assumes that 1% or 2% of hosts lie. Several times that in a day is as likely to be our own fault.
- A reviewing model suggested 0.5% of the hosts an hour. That is 12% a day, unattended, and yet would hold up the bans of an ordinary day's liars
  if they came together.
- 10% is a day's ordinary churn, and would pause less often in a small swarm, where three hosts of 48 are 6%. But a pause costs little,
  so the lower figure is the cheaper mistake.

The limit is checked before a ban, so the first always goes ahead, however large the host.

## What a pause leaves running
A host whose ban is waiting still loses each shelf that it fails, is dismissed for a day if it fails its readers three times, and is the
last choice for new shelves. It keeps only what it goes on proving. So an attacker that gives up 5% of the bytes to pause bans gains almost
nothing, and alerts the admin.

Time alone does not end a pause in which a ban has had to wait. Otherwise a lasting fault would ban another 5% every day.

## Across keepers
The state is in the hosts' records, so it outlives any keeper. But sixteen keepers that each saw 4% would each go on. So every ban also
rewrites one counter in etcd, on condition that it is as the keeper's mirror had it. In `catalog/bans_test.go`, two keepers ban eight
hosts of 2.5% at once, and exactly two are banned.

## Unbanning
An unbanned host becomes *gone*, not *good*. It then takes the path of any host that returns: it proves what has not moved, and keeps that.

## A surge of gone hosts
The same recorded share triggers the warning that many hosts have gone: three hosts or more, with 3% of the bytes, within a deadline. The
target's churn is 0.2% in that time. With 3 of 48 hosts killed, and 36 keys that held nothing gone beside them, `status` said "3 hosts with
6% of the bytes".
