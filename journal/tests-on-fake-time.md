# Tests on fake time

- **Problem.** The keeper's tests waited on the real clock for graces and deadlines. They took 328 s on two busy cores, `make test` took
  8m45s, and load could change their outcome.
- **Options.** Shorten the deadlines; rewrite the tests for the simulator's own swarm; or keep each test, and replace the clock, network,
  etcd and disks under it.
- **Choice.** The last, with Go's `testing/synctest` and no patches to Go.
- **Figure.** The keeper's tests take 30 to 50 s.

## The options
| option | what came of it |
|---|---|
| shorter deadlines | Not tried. The tests already had 20 s, with a beat of 167 ms, and a shorter beat is what load upsets |
| rewrite them for `sim.Swarm` | Not tried. They stop nodes gracefully, replace single handlers and put liars at a host's address, so each would have been a new test, to be checked against the old |
| **the same test fixtures, in a `synctest` bubble** | A test gains one line, `simtest.Run`. All 80 or so swarm tests passed on the first run, in 19 s together |

`simtest.Run` gives a test fake time and a simulated network. The servers and clients of the tests' RPC helpers find that network by the
test's `t`, so no helper changed its signature. Outside `simtest.Run` the same fixture uses real etcd, TCP and folders. The deadlines are as
they were: a keeper ticks at least four times a second, so the true 30 minutes would cost 30 times the ticks for each grace.

| two cores, on a machine that others were loading | before | after |
|---|---|---|
| keeper | 328 s | 38 s with real folders; 30 s with disks in memory (other runs took up to 49 s) |
| client | 17 s | 2.5 s |
| host | 9.5 s | 6 s |
| `make test`, by the clock | 8m45s | 4m26s, with more tests |
| `make test`, processor time | 369 s | 360 s |

The machine's load was 100 to 200 on 32 cores throughout, so these are rough. The gain is in waiting, not in work. One other run took
5m20s and 477 s of processor time. I suspect that it had to compile dependencies again, but did not show that. Of the 4m26s, the
end-to-end tests take 194 s and the short drill 62 s, so any further gain must come from those. Under the race detector the keeper's
tests take 298 s.

Files took 12 of the 38 s of processor time in the simulated tests, so their disks are in memory too. With `-p 3` on two cores,
`go test ./...` took 210 s against 238 s, in one run of each: the end-to-end tests occupy one of the parallel jobs for the whole run. The
short drill still runs by itself afterwards, since it judges real deadlines.

## What stays real
- `TestAKeeperWithAnOldDiskCatchesUpFromTheShelves` is a whole store, repair and recovery on real etcd, TCP and disks.
- One test needs etcd's own alarm and its recovery from it, and one the errors of real ports. Two have fake time and real folders.
- The client's examples use TCP.
- Only the six tests of the host that wait for a timer moved. I moved all of them first, and one hung: it holds a sync open, and a second
  sync then waits on a mutex. The rest take a tenth of a second each, and test a real file system.

## What fake time asks of the code
Fake time stands still while any goroutine waits on a `sync.Mutex`, so a lock that is held across a call is a `pause.Mutex`. The keeper had
two. No test found a goroutine left behind.

Time also stands still between two statements. One test compared the dates of two counts, which had become equal: one of its
assertions failed, and the other could no longer fail. It now sleeps between them.

I assumed that a test in a bubble could not reach the real network. `strace` counted 2,873 real connections: a host that measures its
link dialled TCP itself, whatever `Dial` it had been given. It now uses that.

The check for overload (now in `internal/system/cpu`) reads the whole process's run queue, so tests that run at once can still see each
other's load. Those that overload the process on purpose use `simtest.RunAlone`. Goroutines still run in any order, so a run does not
replay. The keeper's simulated tests ran six times over at first, and 159 of them for another 280 s at the end, with no failure.

## Four tests that failed at times
| test | cause | failures |
|---|---|---|
| `TestACheckOfEncodingsNamesTheWrongSlots` | The product: a wrong slot that spoiled only a small file's padding had right slots written off. [Fixed already](writing-off-a-slot.md) | 62 of 300 before that, 0 of 300 after |
| `TestAHugeAnswerToAPingIsNoAnswer` | The product: a host whose inventory failed was asked for its mark several times a second, and those answers made it seem alive. Fixed already. I first blamed load | 80 of 80 before, 0 of 120 after, in real time and 20 or more at once |
| `TestABoastGainsNothing` | The test: it bounded by 0.5 a cost that includes a timing, which is 0.37 to 0.53 by chance. The part that a host can change by overstating its link must now be zero, and the whole must be under the cost of a missing piece | 10 or more of 150 before, 0 of 200 after |
| `TestTheStandInAnswersAsEtcdDoes` | The test: its first write went to a real etcd that had no leader yet, and our client hangs up on such a member. It now waits for one, as the member's own client | with the process stopped for 0.5 s in each 1.2 s: 21 of 60 before, 0 of 100 after |

## A crash of the race detector
One run of the keeper's tests under `-race` ended with `ThreadSanitizer: CHECK failed`. Go's runtime gives all the timers of a fake clock one
context in the detector, and two threads can fire timers at once. That is the likely cause, and [Go has an open issue](https://github.com/golang/go/issues/78156)
for such a crash. With `-cpu 1` it could not happen, but the tests that run on real time then lose their keepers' sessions. It is not worked round.
