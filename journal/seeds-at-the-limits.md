# Seeds at the limits

## The problem
[B5010](bugs/b5010-seats-with-no-host-stopped-all-repair.md) and [B5011](bugs/b5011-old-trash-stopped-repair.md) stopped repair, and thousands of seeds had seen neither. Their swarms were young, had room to spare, and held a few dozen groups.
The judges knew nothing of room either, so they would have blamed any full swarm.

## The design
A seed from 2,000,000,000 stores a few large files, gives each host an outage, waits a day, and then stores small files until they are refused. [Testing](../docs/testing.md#at-the-limits) has the rest.
The ledger records each shelf's size, and the judge works out each host's room from those. `repaired` then stops a seat's clock only while no host could take it.

| option | result |
|---|---|
| Fill first, and then live through the day | Not built. Every shelf would be proved 72 times for nothing. And B5011 needs stores that come after the trash is old |
| Make the trash old by renaming it | The black-box check does, as a day there is 48 real minutes. The simulator lives the day, so that keepers' and hosts' own timers run |
| The default deadline | A small seed took 162 s of processor. Beats are capped at 5 s, so a deadline of ten minutes has a third as many in a day, and that seed took 92 s |
| All the usual faults on top | Among nine hosts they left none that was alive and honest, and `readable` applied to no fetch. A third are kept |
| A rule of its own for room | Not built. It would have repeated every stop of `repaired` |

## A wrong guess
The first `strain-dwindle` gave a host an empty disk behind some 900 seats that no host could take. A build without the fix of B5010 passed it, as it had passed an earlier test on fake time.
The likely cause is that challenges find the losses one by one, and disks take no time here. Each seat is then mended while its group is the only one so near to loss, and none ever queues.
The disk is now also full until all its losses have been found, and that build fails.

## What the builds without the fixes do
B5010's fix was reverted. B5011's no longer reverts, so its four parts were undone by hand: the reserve is twice a loss again, old trash counts towards it, hosts do not empty it, and keepers that wait release no trash.

| seed | with both fixes | without B5010's | without B5011's |
|---|---|---|---|
| 2000000025 with `--faults strain-dwindle` | passes | `repaired`, `settled` | not run |
| 2000000140, which draws `strain-dwindle` | passes | `repaired`, `settled` | not run |
| 2000000076, which draws `strain-restart` | passes | not run | `repaired`, `settled` |
| 2000000025, which also draws `strain-restart` | passes | not run | `repaired`, `settled` |

Seed 2000000076 first broke `settled` with both fixes. Its faults end early, so the drill gave up waiting in the same instant as it ran `end-wait`. The calm now leaves the swarm as long after the load as a usual seed has at least.

Nine other seeds were run to their end, four of them of the larger size, and all passed. Those four took 320 s of processor each, and the smaller ones about 100 s.
