# B51: with every keeper down no file can be read, and with no quorum nothing is repaired

Status: open. Effect: requests.

## How it showed
With all keepers stopped and every host running, `get` exits 4 (`unavailable`). With two keepers of three stopped, a dead host's slots
were still not rebuilt two deadlines later. Promises P3 and P4 have no such exception. `make check` counts these under the
excuses `no-keeper` and `no-quorum`. Neither test below finds a wrong answer, and both find that all goes on once the keepers are back.

## Cause
Only a keeper knows which hosts have a file. Only a write to the catalog gives a seat, and that takes a majority of its members.

## What was tried
No fix was attempted. This is why no whole one is possible within the design, and why the partial ones are new features and not repairs.

**Reads.** A reader has a content ID and a config. The only addresses in those are the keepers', and over the years every host that it may once have
met has left: a tenth go each day. So it must ask somebody whom it can name in advance, and any such set can be down. More keepers make
that rarer, since any one of them answers a look-up, with or without a quorum.
- A client could remember the hosts of files that it has stored or read. That does nothing for any other reader, or for the test below, whose client is new.
- `put --json` could record a file's hosts, and `get --list` try them when no keeper answers. After 10 days about 8 of those 24
  would remain, so it helps with recent files only, and with no read by content ID. It changes the format of lists.
- A look-up among the hosts themselves (a DHT) would still need a first address, and lets free keys hide files. It is a new design.

**Repair.** A keeper without a majority cannot tell dead members from members that it is cut off from, and that are giving the same seats to other hosts.
Nor can it tell dead hosts from its own isolation. So no seat can change hands safely.
- A rebuild destroys nothing, so a keeper without a quorum could order spare copies that take no seat until the quorum is back.
  That would keep P4's purpose while one keeper runs. It needs signed orders with no catalog behind them, and a bound on what a cut-off keeper can order.
  It is not small or safe: a keeper that is only cut off would see a large loss, and fill the free room that the true quorum needs for its repairs, with shelves of which that quorum has no record.
  With no keeper at all, hosts would have to challenge each other and choose successors, which free keys could steer.

**What waiting risks.** At a tenth of the hosts a day, a group of 24 needs about ten days to fall to 8. Among a million groups the first falls below 8 after about two and a half (arithmetic).

## Cost
None.

## Tests
Expected failures: `TestAFileCanBeReadWhileEveryKeeperIsDown` and `TestALostSlotIsRebuiltWithoutAQuorum`, in `internal/keeper`.

## Known issue
While every keeper is down, reads fail with `unavailable`, though the files are intact. While most of the keepers that vote are down, reads work, but
nothing is stored or repaired. Run three or more keepers on separate machines, and treat a lost quorum as urgent: with a tenth of the hosts leaving each day, the first
files would be lost after two or three days.
