# A dashboard that is cheap for keepers, and hides no problem

- **Problem.** People watch a dashboard most during a storm, when keepers are busiest, and it must never show green while files are at risk.
- **Options.** Poll the full status, which lists every host; or have the keeper compute a summary.
- **Choice.** The keeper computes a summary, at a limited rate. The gateway renders it as plain HTML.
- **Figure.** At 40,000 hosts a refresh is 13.6 kB, where the full status is 4.0 MB.

## The problem
People look at a dashboard most in a storm, which is when keepers can least spare the time. And it is worse than useless if it
shows green when it should not. The figures below are for 40,000 hosts and a million groups of 60 files, made up in memory, on
one core of a busy machine. No swarm of that size was run.

## What crosses the wire
| option | a refresh | verdict |
|---|---|---|
| poll `Status`, which lists every host | 4.0 MB | no: and it cannot say how near to loss files are |
| the keeper sums up: 24 regions, 240 samples, a count for each number of spare slots | 13.6 kB | chosen; hosts come 50 a page |

The keeper holds the history, not the gateway. Thousands of operators may run gateways, and each would have to poll all day to have any
history to show. The price is that a chart goes back only to the start of the keeper that answers. Prometheus is for history that must last.

## What it costs a keeper
| step (`go test ./internal/keeper/report/... -bench Count`) | time |
|---|---|
| count the files, with no host silent | 106 ms |
| count the files, with 2,000 hosts silent | 864 ms |
| count the hosts, and pick a page of them | 15 ms |

Those leave out reading the groups from the catalog, and the status report that an overview includes. So after each overview a keeper waits
twenty times as long as that overview took before it makes another, however many callers ask. The first version made the overview inside the
caller's request, under a lock. At that size callers would have queued behind it, given up, and set the next keeper to work as well. Now a
caller waits half a second and then gets the previous overview, and the page says how old that is.

## Where the first version was wrong
All three were found by asking what the page would say on a network unlike the test's.
- **It counted what repair counts.** Repair waits for other nodes to confirm a host's silence. When every host is silent, nobody can confirm
  it, so no shelf is queued for repair, and the page would have said that every file had all its slots. It now counts any silence.
- **It was amber whenever a slot was missing.** With a tenth of the hosts leaving each day that is always. Under 0.5% of the
  slots is now green, unless a file is near to loss or a repair is late.
- **It counted every host in the catalog,** which kept departed hosts for ever. After some weeks each region's bar would have been mostly red.

## The pages
They are made on the server by `html/template`, charts included, and a script of under 50 lines fetches the page again and patches
what changed. We tried no framework: it would bring a second toolchain, and a second place where a host's chosen label must be
escaped. The first page took 3.6 ms and 47 kB with 48 regions and 32 keepers. So many regions stretched the page far past one
screen, so it now shows the 24 in the worst state.

## Metrics on a host
An idle host had 6.1 MiB of anonymous memory without `--metrics`, and 9.8 MiB with it, after 200 scrapes.
