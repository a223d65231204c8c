# Reads without keepers

## The problem
Only a keeper could say where a file is. With all of them gone, `get` exited 4 though every slot was intact ([B51](bugs/b51-nothing-without-keepers.md)).
An archive has to outlive the few machines of its maintainers.

## What was built
There is no index of files. A reader who gets no help from the keepers asks every host, in a *sweep*.
- **The roster** is the list of hosts. Keepers cut it into signed pages that name 64 to 128 hosts, and give each host one (`keeper/roster`).
  Every host is named on two pages, so any host leads to all the others.
- **A host** says which of up to 8,192 IDs it has, by their first four bytes (`host/locate.go`). It covers open shelves, strays and its trash.
- **The reader** begins with *seeds*: up to 200 hosts from its config, as many that it has saved beside that, and any given with `--host`. It asks 256 hosts
  at once, and reads as soon as k slots are claimed (`client/sweep.go`). A list, a file's parts and a gateway's misses each share a sweep (`client/locator_hosts.go`).

A sweep starts if no keeper answers, or if the keepers' locations have failed and fewer than two of them (or the only one) say that they have just caught up with a whole catalog.
So in a healthy network neither a mistyped ID nor a file that is short of hosts causes one. A sweep never ends in `not_found`.

## Options
Only the chosen ones were built. The figures here are arithmetic, for 40,000 hosts of which 4,000 join and 4,000 leave each day.

| where files are | why not |
|---|---|
| a rendezvous index, or a DHT | 2.4 million updates a day for each replica. It decays just when the keepers are down, and free keys can surround an ID |
| the hosts' addresses in each list | Two thirds are stale after ten days, and a bare content ID has none |

| the roster | keepers send in a day | a new host is listed within | a host holds |
|---|---|---|---|
| all of it on every host, daily | 88 GB | a day | 2.2 MB, which any stranger may download |
| pages, sent when they change (chosen) | 3 GB | 200 s; 10 s among 2,000; a beat among 48 | 5 KB |

A daily roster fails the very case that matters. Up to n−k of a file's hosts may be in their first day, so with n−k others gone the file could not be found.
Signed changes to a daily roster would mend that, but every host would have to be sent every change.

A host's reply to a ping names its page, for 11 bytes. So keepers save nothing, and one that restarts sends nothing again.

**Prefixes, not a Bloom filter.** A filter would be a quarter of the size, but a host would have to test each of its slots against it. With sorted prefixes, a question
about one file is a binary search for each shelf.

## Bounds
| who | could try to | and meets |
|---|---|---|
| a stranger | wear out a host's disk | A miss costs no read, as the host keeps four bytes for each slot (8 MiB at most). All questions together get a quarter of its time, a shelf at a turn, and one address may have four waiting |
| a stranger | use a gateway to load the hosts | One sweep at a time, and after the first 16 one a second at most, however many IDs are asked for |
| a stranger | fill the roster with keys | Guests without seats add no pages, and are left off full ones. In an open network all keys count, and thin the honest hosts out |
| a host | send a reader to private addresses | Pages must be signed by a keeper, and may lead only to addresses as public as the host that served them, or as the config's keepers |
| a host | hold a reader | 10 s for a reply, and 30 s plus 20 ms a file for all. While a sweep runs, each location is read only for a turn |
| a host | fill a reader's memory | Past 64 claims a file and 32 MiB, the host that has claimed most is dropped |
| a stolen keeper's key | sign pages without end | 200,000 hosts and five minutes a sweep |

[B895](bugs/b895-limits-of-reads-without-keepers.md) has what is left.

## Measured
`go test ./e2e -run '^$' -bench ReadsWithoutKeepers -benchtime 1x -v`: 2,000 real hosts in one process, one keeper, 8 of 24, and 1,000 files of up to 128 KiB.
Sixteen hosts of the first file are silent. Each reader is a new process, with an invitation that names no host, and one host's address.
All shared four cores of a busy machine. Each figure is from one run, and every file was compared with its original.

| | no delay, before the fix below | hosts 60 ms away | connections | bytes |
|---|---|---|---|---|
| dead keeper, one file | 1.4 s | 2.6 s | 1,985 | 3.9 MB |
| dead keeper, the list | 2.4 s | 8.0 s | 2,760 | 86 MB, with the files |
| silent keeper, one file | 11.3 s | 12.2 s | 1,985 | 3.8 MB |
| silent keeper, the list | 21.1 s | 18.7 s | 2,788 | 86 MB |

The delay is a sleep before each of a host's replies, with no loss and no slow start. A silent keeper costs the 10 s that a look-up may take.
A shorter wait would turn an overloaded keeper into a sweep by each of 3,000 operators.

**At 40,000 hosts,** by arithmetic from those runs, a whole sweep is 78 MB, 33 s of the reader's processor, and 28 s at 60 ms (256 at once, three round trips each). A file that has all
24 hosts is found after a third of that. Each 1,000 files add 5 KB for each host, which is 200 MB. Each tenth of the hosts that is silent adds about 13 s.
A host pays one handshake. Cutting and hashing the pages took a keeper 92 ms, once in 200 s (`BenchmarkRefreshAmong40000Hosts`).

## What failed
- **Pages by a host's number, modulo the count of pages.** With 99 guests between each two invited hosts, those fell on two pages of eight, which overflowed: 41 of 500 were missed. Pages are now drawn by a hash.
- **Each fetch waited for silent keepers by itself.** Those that a restore began during the first wait each had their own 10 s, hence the 21.1 s above. The first failure now ends them all (`client/outage.go`).
- **The fallback hid the keepers from their own tests.** Many read a file to show that a keeper has recovered, and that now worked at once. Those tests use `client.WithKeepersOnly`.
