# What a volunteer's host tells its owner, and how it is found

- **Problem.** Volunteers of other storage networks cannot tell how their node stands, whether it is reachable, or when it is safe to switch off.
- **Options.** Report what keepers send with their pings, or ask a keeper directly. Learn the public address from the router, or from a keeper.
- **Choice.** `host status` asks a keeper and counts the disk itself. A keeper tells the host which address it sees. Traffic is counted by
  the kernel.
- **Figure.** Behind NAT, a closed port was explained after 12 s, and a changed address was reached after 18 s with no shelf lost.

## The problem
Users of other storage networks complain of scores that fall with no warning, of figures for space that
are wrong, of routers, and of exits that never finish. Each of those is a program saying something that it does not know.

**Where a host's standing comes from.** The first plan was to put it in the news that keepers send with their pings. But the hosts
that most need an answer get no pings: they are stopped, unreachable, or banned with nothing left. So `host status` asks a
keeper itself, with the key in the folder, and counts the disk itself. The running host adds only what nobody else knows,
over a socket in the folder. Pings still carry the host's offences, so that the log warns too.

**When it is safe to leave.** "It has no seats" is not enough: a successor may have holes that only the leaver can fill, and a keeper that
has not yet heard may give it a new shelf. So a leaving host refuses new shelves, the command then names every shelf on the disk, and a
keeper whose catalog is complete and up to date says whether any is still counted on. The request to leave is an empty file outside `data`,
so it needs no running host, and outlives a lost disk.

**The address.** A host used to advertise the address of its own interface, which behind a router is of no use. Asking the
router fails where there is no UPnP, and misleads where there are two routers. Now a keeper says which address it sees. If
that is public and is not the machine's own, there is a router, and only then is one searched for. Nothing polls for a change:
a new address stops the pings, and a host that is not pinged joins again anyway.

Measured in three network namespaces, with the kernel's NAT between a host and its keeper. The deadline was 30 minutes, the
code 2 of 4, and the host had `--space 40MB --up 8mbit --down 40mbit`. One run each:

| case | result |
|---|---|
| the router drops the port | after 12 s: "have your router forward TCP port 7500 to 192.168.1.5:7500" |
| the port is then forwarded by hand | in good standing 3 s later |
| the router's address changes | reached at the new one 18 s later, with no shelf lost |
| filled until it refuses | status says 34,332,672 bytes; `du` says that plus the folder's own 4,096 |
| the filling, by the kernel's count | 35.8 MB in at 32 Mbit/s; status says 36.0 MB |
| leaving with 34.3 MB | safe after 44 s, having sent 36.0 MB by the kernel's count (6.6 Mbit/s); status says 36.1 MB |

UPnP has met only the fake router in `internal/host/nat`'s tests, never a real one.

**What I got wrong.** I expected the keeper's refusal to carry the advice. A router that drops packets gives no refusal: the
keeper is still dialling when the host gives up. So the host draws the conclusion itself, from a join that timed out with no ping.

I also took the link's totals to be exact. While it filled, the host showed 1.01 MB sent where the kernel counted 0.24 MB: the link's
scheduler assumes an acknowledgement of every second packet, and this kernel sent fewer. That was not good enough, so on Linux
`internal/host/traffic` now reads each socket's own counts from the kernel, while the pacer still uses the estimate. Bytes on a veth pair
with no segmentation offload, `--up 40mbit --down 80mbit`, one run each:

| | shown | the interface's count |
|---|---|---|
| the estimate: sent while taking 31.6 MB | 838,130 | 154,159 |
| the sockets: sent while taking 31.6 MB | 166,614 | 170,669 |
| the sockets: received | 31,501,473 | 31,625,683 |
| the sockets: sent, after also serving it all | 31,911,445 | 31,917,218 |

That count misses dials that fail, the packets that close a connection, and the bare handshakes that time the link.

**Lowering `--space`.** At first that only stopped new shelves. Marking the host as leaving until enough has gone would start every shelf
moving at once. A list of shelves would have to travel with each ping and between keepers. So the host names a *cut*, four bytes: its
shelves of all groups whose IDs sort before it add up to the excess. That stays the same as they go, in any order, and repair treats those
shelves like those of a leaving host. The test found two things that I had not foreseen:
- A host over its limit had no room for a packing list, so its unsealed shelves could not be sealed and moved too, wanted or
  not. Packing lists and other bookkeeping may now go 4 MiB over what the host started with, until the surplus has gone.
- With three keepers, the one that moves a shelf is often not the one that drops the old copy, which waited for its next
  inventory: 2 runs of 4 timed out. That keeper now looks whenever the seats of a host that is over its limit change. Then 8 of 8 passed.

## A monthly budget
`plan` gives a typical host well over a terabyte of traffic a month, which is more than a capped home link allows. Only the chosen way was built, and the others lost on argument.

| way to keep to a cap | why it lost |
|---|---|
| Lower `--up` until the month's total cannot be passed | 1 TB a month is 3 Mbit/s, and a storm needs the whole link for half an hour |
| Stop serving once the budget is spent | The host's shelves would be rebuilt elsewhere, at others' cost, and many hosts would stop together near a month's end |
| **Take only the shelves that are expected to fit** | Chosen, as `--traffic`. A bad month can go over |

`traffic/budget.go` has the arithmetic. Under the lane code a host with `--traffic 5GB` offered room for 980 MB. The allowance for readers is a guess, and no host has run for a real month.
