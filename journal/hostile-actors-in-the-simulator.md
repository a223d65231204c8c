# Colluding hosts and a stolen key in the simulator

- **Problem.** The drill's hostile hosts lied only in proofs and reads, yet the worst bugs that reviewing models found came from other messages.
- **Options.** Write one lie for each message, or change any message at random.
- **Choice.** Both: a seeded tactic for every call, and a dozen written lies where chance would not hit.
- **Figure.** They found four bugs in the product, and random seeds caught nine of ten fixes that we undid.

## How colluding hosts lie
The `league-*` faults each make a group of colluding hosts. The group's seed gives each call one tactic and one rate, and its members keep
to them. A lie that is drawn afresh each time does little: the next try gets the truth. The tactics are to change one field of the true
reply, to replay an earlier reply, to pretend, to refuse, to do the work and deny it, and to hang. The change goes by reflection, so a new
field is covered with no more work. A new call needs one line in `liar.New`, which it needed anyway.

A colluding group that lies in all calls is soon gone or banned, and tells few of its other lies. So `league-any` lies in a third of the
calls, and the other kinds in the calls of one part of the protocol.

The first such groups took as many hosts as they liked. With fewer than n honest hosts left the checker does not time repairs, so little was
checked, and stores that could never succeed were tried over and over: one seed got through 37 simulated minutes in 70 s of processor. A
colluding group now stops growing while n+1 hosts are untouched.

We took that for a fault of the workload, and it was also one of the product. A client with a timeout offered its file again every two
seconds, and the honest hosts keep what each try has proved: one store left 246 copies in a quarter of an hour. After eight failed attempts
a store now waits 1.5 s longer each time, which gives under 50 tries where there were 485. Giving up would be simpler, but a store may need
two tries for each liar before it has got round them all. Hosts that are merely busy do not count.

## The stolen key
The admin adds a keeper that never runs, and the attacker has its key. That takes nothing but the product's own calls. The attacker asks
hosts for their shelves, and signs false lists, labels, rebuilds, drops, tickets and copies; a sixth have one more field changed,
and a sixth are replays. A third of the attackers sign with the highest numbers that there are. Once a host shows the set that removes
the key, each further order must be refused.

Those highest numbers found a bug, which we saw in the traces of seeds that had failed `warned`. A catalog that is shown a mark that it does
not know begins a generation above that mark, and above the highest there is none: the number wrapped to zero, and did so again at every
later generation. Hosts then refused every repair in place as older than the label that they had. A catalog now records such a mark, but does
not go above one that is over 65,536 generations ahead. (That bound was
[later tied to the signed set](getting-round-the-hosts-guards.md#a-second-reading).)

An attacker can also sign a file that nobody has into a list. That is a known limit, but it costs more than space: `status` counts the
file's n slots as lost from then on, and the group's honest holders may lose their seats for the holes. Removing the key does not undo it,
and `purge` does not touch listed files. The checker excuses only the files that a look-up shows in a list at the end.

## A second host beside a late rebuild
This was the first fix. [Turns](a-turn-for-each-shelf.md) have replaced it, and fixed the failures that it left.

A keeper gives a rebuild that reports progress half the deadline, because slow sources may be the cause. Two liars in turn kept a
shelf of 4 KiB waiting for 30 minutes.

| option | why not, or why |
|---|---|
| check the progress by a challenge | a liar can do the work, and never say that it is done |
| a shorter wait | an honest host with slow sources would be given up again and again. A liar could still use up a grace on the order, and another on its first proof |
| **start another host beside it** | nothing is thrown away, and it does not matter at which step the first is stuck |

A move is late after two moves' time, or the time of its bytes at a twelfth of a typical link if that is longer. No second host
begins in a storm, or while the group has only k quick sources, since it would slow the first. There a liar still has its half deadline.
The first two options were rejected by reasoning, and not run.

That is not enough in a small swarm. In one seed of 60 a seat went between two hosts that never finish for over two hours, since the planner
prefers a host that has failed to one that is worse placed or has a stray shelf. After four failures it now takes the worse-placed host.
Four failures can outlast the deadline, and acting on the first would give up a good placement for one bad moment. We have not found the
right rule, so a seed with `league-dawdler` can still fail.

One seed of the next 40 (96, at eff7e2f) broke `repaired` under `league-source`, and was not fixed then. Exactly n hosts were honest, and
one of them had lost its disk. Its seats were offered to liars for over half an hour. We think that the planner lets a holder rebuild in
place only when no other host exists, but have not confirmed that this is the cause. Any colluding hosts that fail rebuilds could do the same. We
took those five faults out of the random draw for a few minutes. They are back in it, since the seeds that they fail are right to fail.

## Can the seeds fail?
We undid one fix at a time, and ran in order the random seeds that draw the kind of fault which aims at it. That is about one seed in
nine. A failure counted only if the same seed passed with the fix in place.

| undone | kind | its seeds run | caught by seed | as |
|---|---|---|---|---|
| a seal spares kept slots | `thief-orders` | 2 | 42 | `kept`, `trash` |
| a host asks for a successor before it drops | `thief-orders` | 2 | 42 | `kept` |
| it challenges that successor, and does not take its word | `thief-orders` | 3 | 56 | `kept` |
| a removed key is refused | `thief-orders` | 2 | 42 | `denied` |
| the client's own challenge | `thief-lies` | 1 | 1 | `placed`, `remembered` |
| a probe rests on the keeper's own read | `league-complainer` | 1 | 31 | `not-banned`, and three more |
| a write-off does too | `league-rebuilder` | 1 | 3 | `repaired`, and four more |
| an operator has one turn at a file | `operator-squat` | 1 | 1 | `not-blocked` |
| a second host beside a late rebuild | `league-dawdler` | 2 | 9 | `repaired` |
| generations do not wrap | `thief-orders` | 8 | none | |

Two undone fixes escaped at first. Trusting a successor's word went unnoticed for four seeds, since every successor that the attacker named
was honest; it now names itself too, and says that it lacks nothing. The late rebuild got past eight seeds of `league-rebuilder`, which
seldom draws two hosts that both report progress for ever, so `league-dawdler` does just that. The seed numbers are those of the draws at
the time, and that kind was among them for its own row.

The wrapped generation still escapes. A shelf that cannot be repaired in place moves to another host, which breaks no promise
that the checker knows. A test in `internal/keeper/catalog` holds that fix.

## Not done
At the time none of these kinds had been run over real processes. [Most now do](one-drill.md). Liars never borrow cells from other hosts to pass a proof. Hosts do not lie when they join,
and the attacker does not write to etcd or talk to other keepers.
