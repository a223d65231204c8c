# B44: new keys on one machine took over n−k slots of new files, and left

Status: partly fixed.

## How it showed
Thirteen keys on seven addresses claimed fast links beside twelve honest hosts, at 3 of 9. `status` was green. They left, and 20 of 20
acknowledged files could not be read.

## Cause
Placement counted keys. A host's machine was the address from which it made one call. The typical disk and link were medians by key, so
a majority of boasting keys took the honest hosts' weight away. Each key on a machine had a weight of its own. And the limit on newcomers rose with their number.

## Fix
- A host's machine is where the keeper reached it: its /24 or IPv6 /32 in public, and its address on a private network. A host that goes by a name is looked at again each period.
- Hosts are weighed against the lower of two medians: by proved shelves, and by machines (older ones, if there are any). A figure
  that under two fifths of those give is unknown. The fair load is that of the hosts that hold shelves.
- All the keys of a machine share one host's weight.
- Newcomers have at most (n−k)/2 seats of a new group, if there are half again as many older hosts with room as the other seats need. Up to
  (n−k)/2 of those count on each machine. With n such hosts, newcomers' addresses and labels do not move the other limits either.
- Older hosts that are too few for that, or on too few machines, are still owed k seats: if there are n, or half again k, and up to n−k for each machine.
- A repair takes an older host in a worse place before one more newcomer. Once it is overdue it takes newcomers too, up to n−k.

In a swarm that holds nothing the medians are by machines, and not fixed figures: a new network on slow links would else be given shelves that are too large.

## Cost
An honest farm on one /24, or one provider's customers in one IPv6 /32, fill like one host. For a day after a doubling, the older hosts take two thirds of new shelves,
and stores wait if over a third of a small number of them are silent or busy. Stores can be refused for that day, though the newcomers have room, if the older hosts that have room
are on a few large machines, or have room for a shelf and not for the file. In a storm, idle newcomers beyond the limit are used only for overdue repairs.
One run of `drill model` (seed 1, 1,000 hosts, 25,000 groups, a storm on day 2) showed no cost: the longest heal was 22m20s for 31,132 shelves, where it had been 27m35s for 37,083.
That model has no farms, and a storm among large farms has not been measured.

## Tests
`TestKeysMoveNoFigureOfTheHonestHosts`, `TestWhatAStrangersKeysGetOfAGroup`, `TestAllTheKeysOfAMachineWeighAsOneHost`, `TestAHostsMachineIsWhereItIsReached`,
`TestAHostsMachineFollowsItsName`, `TestARepairTakesAWorsePlaceBeforeOneMoreNewcomer` and `TestTwiceAsManyNewKeysLoseNoFileOfADayOldSwarm`.
`TestNewcomersLeaveKSeatsToTheOlderHosts` tries other codes. `TestWithNoOlderHostsAStrangersSubnetsGetAtMostTheSpareSeats` and
`TestNewcomersLeaveKSeatsToOneOlderMachineUnderAThinCode` are the expected failures.

## Attacked
A second reader ran twice as many boasting keys as honest hosts, each on its own address, against a day-old swarm of real processes at 3 of 9. With an address for each honest host no file was lost;
with all twelve on one address the keys took 7 seats, and 20 of 25 files were lost, which is why older hosts are now owed k seats (the keys then took 6, and none was lost).
A third reader tried 1,200 random swarms. At 12 of 16, newcomers' labels could raise the limit for one older machine over n−k, and more often since those k seats were owed. It now stays at n−k
if a group can be filled so (`TestNewcomersLabelsGiveNoMachineMoreSeatsThanAFileCanSpare`). A repair that finds no host still loosens it.

## Known issue
On a network's first day, and for a day after its catalog is lost, every host is a newcomer, so the limit on newcomers protects nothing. A stranger who then
listens on about as many subnets as the honest hosts have, or more, can get over n−k slots of some of the files that are stored or repaired that day. The same holds on any day on which the older hosts are full,
or are on so few subnets that n−k slots on each do not make k. Keep your own copy of what you
store on such a day, and look in `status` for a rush of new hosts.
