# The client as a set of packages

- **Problem.** `client` had 10,900 lines in 82 files, nearly all methods on one struct of 36 fields. Any part could reach the state of any other, and relays, windows and terms were about to be added. A store remembered bad hosts in six places.
- **Choice.** A package for each job under `internal/client`. The public package keeps the types that callers see, and their documentation. A store has one table of bad hosts.
- **Check.** Simulator seeds 1 to 30 gave the same checksums before, after the split, and with the table.
- **Cost.** The product grew by 1,100 lines, of which 460 are code. The design review had hoped to lose 250.

## The packages
| package | its state | is given | lines |
|---|---|---|---|
| `errs`, `streams` | none | | 170 |
| `core` | key, connections, keepers, seeds, timers, rate | | 700 |
| `locate` | look-ups, outage, sweeps | | 1,750 |
| `fetch` | limits on parts at once | `NewSearch`, `Expect` | 700 |
| `upload` | memory, batches, limiter, bad hosts | `LocationsOf`; `Add` of roots | 3,700 |
| `verify` | true roots | five methods of `locate`, two of `fetch` | 1,100 |
| `names` | caches, heads, queues of writes | three methods each of `locate`, `fetch` and `upload`; `StatRoot` | 2,000 |
| `wiring` | puts those together | | 80 |
| `client` | | | 1,750 |

Each from `locate` to `names` also holds the `core`, as a struct. An interface for it would have had a dozen methods and one implementation.

Relays go behind `delivery.send` in `upload`, and can add a reason to its table. `fetch` decides how many parts are read at once, so a budget of bytes belongs in `Fetcher`.
A file's term would be one more field of `upload.Options`.

## The options
| question | option | why not |
|---|---|---|
| the public types | aliases of internal ones | `go doc` shows neither fields nor methods of an alias |
| | wrap all, with `Change`, `Object` and `Gap` | Conditions are callbacks on objects, and gaps lie inside wrapped errors. Both would have to be converted each way |
| | **keep those public, and give `names` rows and pieces** | Two thirds of the public package is therefore what a change means for its key |
| our own commands' access | keep `HeldUp` and `Keepers` | One returned an internal type, and no guide named either |
| | a function variable that `client` sets when it starts | It is global, and takes `any` |
| | **`Client` embeds a handle with one unexported method** | `wiring.Of(c)` is checked by the compiler, and adds nothing to the public API |
| tests that need a swarm | build each part alone | They would no longer go through the public calls |
| | **external test packages over `clienttest`** | They need an `export_test.go` in each package |

Only the chosen options were built. `Received`, `Echo` and `FirstKeeper` also serve our commands, but use no internal type, so removing them would break programs for no gain.

## One table of bad hosts
| was | is the reason | whose | ends |
|---|---|---|---|
| `store.avoided` | `hostFailed` | a store's | when it stops avoiding, or after 64 others |
| `store.insists` | `hostInsistedOn` | a store's | when it stops avoiding |
| `store.silent` | `hostWasSilent` | a store's | at its next offer |
| `silentHosts.insistedOn` | `hostMayBeCutOff` | the client's | at the next such host |
| `spoilers` | `hostSpoiled` | the client's | after the deadline, or 1,024 others |
| `guestLies` | `guestsLied` | the client's | after the deadline |

Who is silent now stays with the pinger, which measures that. One thing differs: a row's end is fixed when it is written, so a new deadline no longer moves it.
`store` went from 23 fields to 17. Six of the old ones are a `history`, which a file takes over whole from its batch.

`retryPolicy.after` takes a try's result, and returns the next policy and the step. Its jitter is passed in. A table of 22 cases tests it.

## Size
| | all lines | code | comments | imports |
|---|---|---|---|---|
| before | 10,926 | 8,018 | 1,007 | 917 |
| after the split | 11,943 | 8,413 | 1,161 | 1,239 |
| with the table | 12,047 | 8,482 | 1,169 | 1,249 |

Tests are left out. The split's 395 lines of code are constructors, interfaces, the public methods that pass a call on, and five small structs that are declared on both sides.

## Wrong guesses
- **That one table would be shorter.** Six memories had six bounds and three ways to end. The table says those in one place, but its general code takes 69 lines more than theirs did.
- **That moving the policy's call past the check of the context changed nothing.** Six of nine checksums changed, because a store whose time had run out no longer drew its jitter. With the call back before the check, they were the old ones again.
- **That nothing used a zero `Client`.** Three tests of `verify` and those of the S3 front's spool did, since an expired call or a new search touched no field. It now has no parts, so they make a real one, or the search itself.
