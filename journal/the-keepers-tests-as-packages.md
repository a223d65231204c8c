# The keeper's tests as packages

`internal/keeper` had 871 tests in 181 files of one package, many named for an incident (`hollow`, `loopholes`, `robbed`). The Makefile chose
the race detector's tests by parts of their names, so a rename changed CI in silence. It had already missed one:
`TestAMemberLeavesTheWorkToThreePlainKeepers` runs real etcd on the real clock, and ran among the tests that CI starves and pauses.

## The move
A throwaway program, over `go/types`, moved each test by a table of files. No test used a private name of the keeper, so none stayed.
A helper that several packages reach went into `tests/rig`, and was exported if it is used outside. The others stay beside their tests,
and the 113 of those that were methods of the swarm became functions. A second program compared each test's tokens before and after.
All 871 are there. They differ only in case, the prefix `rig.`, `f(s)` for `s.f()`, keys in literals, and `OpenName` for `name`.

| option | why not |
|---|---|
| The rig in `keepertest` | The services' own tests import that, and the rig imports the services |
| Every method of the swarm in the rig | A helper with one user would lie far from it |
| Packages at the usual priority | Nine packages with eight swarms each would starve the tests on the real clock. At niceness 10 they weigh what the one package did |

At a low priority a package's clock runs while it waits: on three crowded cores, `long` passed Go's ten minutes with four of processor time. So `make test` allows twenty.
