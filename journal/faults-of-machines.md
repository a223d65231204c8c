# Simulating failures of disks and machines, and checking the trash and `status`

- **Problem.** The drill checked the five promises, but not that a drop never brings a file nearer to loss, that `status` hides no loss, or
  that the swarm settles. Nor could it fail a disk, fill the catalog or roll back a set of machines.
- **Options.** Write a test for each case; or add the rules to the one checker, and the faults to the one list.
- **Choice.** The second, so that every fault is tried against every rule.
- **Figure.** Thirteen kinds of fault and four new checks found [six bugs in the product](what-the-simulator-found.md) in about 1,000 seeds.

## The checks
Each is defined in [the statement of the judge's rules](../internal/drill/verdict/doc.go).

- **`kept`**, the check that a dropped slot survives elsewhere, took as a successor any host that had the slot within the last deadline,
  even a dead one. Now the successor must have been running within one move of the drop, which is how long a handover may last, and the file
  must stay on as many distinct hosts.
- **`trash`** needed the drill's ledger of the disks to read the trash too. Files there are renamed as they age, so it compares sets of
  slots, not names.
- **`counted` and `warned`** must allow `status` some time to notice a loss. One figure for all losses would have to be over 25 minutes, the
  period and the grace, and would let a dead host go uncounted for that long. So a silent host has two graces. That time runs even while
  nobody can repair, since that is when people most need to know.
- **`settled`** needs a time without faults. A fixed length would cost every seed its worst case, so the drill waits 1.3 deadlines after its
  last fault, and then only while `status` shows a move, or a catalog that may be incomplete.
- The drill runs `end-wait` only once every fault is over. An admin who ran it sooner would make `not_found` a permitted answer, and hide
  the bugs that a rollback is there to find.

With the trash and the counts of `status` taken out of the product, `trash` broke in 6 seeds of 6, and `counted` in 2. `warned`
and `settled` each caught real bugs. The stricter `kept` has failed only in the checker's own tests.

## The faults
Each kind alone, four seeds of each, showed no bug in the product. Five of the six bugs needed two or three faults together, such as a power
cut of the only keeper while a group's hosts were away. The sixth, tickets at a full catalog, broke no check: we saw it in the trace of
another failure.

The seed that lasts a week has five hosts and one keeper, idle after its first two hours. It took three minutes on a busy machine, so it is
every 500th seed. In seed 500 the trash was emptied after 168 h 36 min. A shorter deadline would be quicker, but the timers that are
capped, such as the beat, would then not be the real ones.

On a machine with several times more work than cores, 104 runs with the default mix of faults took 17 s of processor each. The aim is 10 s.
In one profile, a quarter of the time was the keepers' tick, which runs four times a second whatever the deadline.

## Wrong guesses
- We took every `not-robbed` failure for a bug. None was: a lost or copied catalog fills seats that it believes vacant, which costs traffic
  and no slot.
- The check on stores at a full catalog first allowed two tries. With three keepers there are three, as each learns from its own failed commit.

## Not covered
- A failed sync leaves its pages unsynced. Linux may also drop them at once.
- If every shelf of a group is destroyed and every keeper loses its index, but etcd survives, nobody has that packing list. The keepers
  then never say `not_found` or purge, and `status` shows only `sure: false`.
- One seed still breaks `settled`, and loses no file. At 2e2ccd5, seed 3 always has a move under way: the holes of a file with fewer than k
  slots are tried again for ever, probably each time on a host that never finishes its rebuilds.
  [A later change](a-turn-for-each-shelf.md#a-file-that-cannot-be-rebuilt) ended those attempts.
