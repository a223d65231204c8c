# Stories in the check

## The problem
Since 779d6422, some eighty losses and wrong answers have been fixed. The check and the simulator had passed that release: random faults under load do not abort an upload at the right moment, or run a command from an old folder.
Each fix has a Go test, but many of those know the code, and would go with it in a rewrite.

## Options
| option | result |
|---|---|
| Draw the new requests and faults in the existing loads | Not built. Each seed would change, and a rare sequence would still be rare |
| Add them to the simulator | Not built. It has no S3 front, gateway or command, where about half of these bugs were, and each seed costs time in CI |
| **A fixed story for each, in new scenarios of the black-box check** | Kept. No seed changes, and CI only lints them. `make check` takes about ten minutes longer |

Each scenario was also run on 779d6422, where it must fail. Four first passed there, and were made harder:
- `brief-rollback` needs a long deadline, or the hosts hear of every write.
- `member-count` needs the member that stays to be behind.
- `old-folder` must overrule the set before the catalog is lost.
- `wider-code` needs 48 hosts, which die in an order that keeps the regions equal. Where they died at random, today's keepers gave a large region three slots of six, and warned of it.

Two stories first asked too much. A forgotten version whose number is above the latest may be readable only by its root, as the guide says. And on overloaded cores an object was dated 2.3 s after the check had begun to start its client, so a date may now lie in the first half of a longer upload.

## Where each bug's kind is
"Seen" means that the story broke its rule on 779d6422. Bugs in brackets are of the same kind, but a later fix caused them or their trigger is narrower, so only their Go tests are known to show them.

| scenario | requests and faults | bugs | seen |
|---|---|---|---|
| `rewrites` | A write is abandoned at a paused front | B1402 (B2001) | yes |
| | A key is copied onto itself during a PUT | B1403 | yes |
| | Unknown headers, failing conditions, a private ACL | B1404, B1417 | yes |
| | An abort follows an abandoned Complete | B1405 | yes |
| | Eight PUTs of one key overlap | B1406 | yes |
| | A download is resumed after its key was replaced | B1407 (B1502) | yes |
| | A Complete is repeated after a later write | B1453 (B1503) | yes |
| | A copy's source, or a part, has lost every slot | B1415, B1504 (B2004, B2196) | yes |
| | A slow upload, or a slow `put --name` | B1416, B2192 (B1501, B2021) | yes |
| | `If-Modified-Since`, just after `put --name` | (B2008) | no |
| `folders` | A file in parts changes, and keeps its size and time | (B949, B1525) | no: it took over 4 GiB |
| | A second `put` overtakes the first | B2284 (B2000) | yes |
| | A file takes a folder's path | B1414 | yes |
| | An index has paths with colons and escapes | B1408 (B1520, B1526) | yes |
| | A key or an invitation is put | B1417 | yes |
| | Four tries fail, and then the keepers go | B1413 | in two runs of three |
| `brief-rollback` | A keeper's disk goes back by a moment | B1431 (B900, B1580) | yes |
| `emptied-hosts` | Old keepers meet emptied hosts, and restart | B1693 (B1907) | yes |
| `two-catalogs` | A backup is written to with a few of the hosts | B1409 (B940, B1581, B1583, B1701, B1808, B1900, B1903, B2050) | yes |
| `resumed-twice` | Two lost catalogs, and two resumes | B1430 (B1432, B1433, B1584) | yes |
| `member-count` | Fewer and more members, and an old or empty folder | B1410 (B1809, B1986, B2071, B2100) | yes |
| `old-folder` | `--overrule` from an old copy | B1401 (B1541, B1543, B1544, B1716, B1811, B2300) | yes |
| `wider-code` | Repair after a change of k and n | B1411 | yes |
| `revocations` | Two keys have one name | B1412 (B1982) | yes |
| `missing-disk` | A host leaves without its disk | B1540 | yes |
| `rolling-upgrade` | Two releases run together | (B1585, B1602) | it needs both |

These kinds were there already:

| where | bugs |
|---|---|
| The drill's `client-crowd` with `liar-damage`, and the check's `race` | B1418 |
| The check's judge of every `stat` and `status`, in `bad-keeper`, `keepers`, `hosts` and `restore` | B1446, B1622, B1942, B2060, B2254 |
| The drill's `client-wrong-parity` | B2160 |
| The simulator's `host-disk-failing` | B1667 |

## What only Go tests have
- Two sets of keepers that run at the same moment on the two sides of a partition. `two-catalogs` runs them in turn, as they share their addresses.
- Guests that age for a day and then get an invitation (B865, B1707). On real processes that takes 48 deadlines.
- Calls that only the Go package has (B2005, B2007), since the check shares no code with the project.
- A proxy that buffers (B1501, B2021), and a list in another encoding (B2280).
