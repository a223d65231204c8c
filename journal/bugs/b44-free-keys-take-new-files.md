# B44: in an open network with no older hosts, a stranger's keys can take new files

Status: limit.

## Where it stands
In a closed network [invited seats](../placing-invited-hosts.md) end it: guests get at most (n−k)/2 seats, however many or early they are (`TestGuestsTakeNoFileHoweverManyAndOld`). Founders are deleted.

It remains a limit of an open network, for as long as that has fewer than k day-old hosts with files. Swap the names of the honest hosts and the stranger's, and the keepers have seen just the same,
so a rule that lets a new network store also lets the stranger in. `TestNewKeysTakeNoFileOnAnOpenNetworksFirstDay` is the expected failure.

The sections below tell what came before that change.

## How it showed
Found by models that read the code at f0f747d.
Thirteen keys on seven addresses claimed fast links beside twelve honest hosts, at 3 of 9. `status` was green. They left, and 20 of 20
acknowledged files could not be read.

## Cause
Placement counted keys. A host's machine was the address from which it made one call. The typical disk and link were medians by key, so
a majority of boasting keys took the honest hosts' weight away. Each key on a machine had a weight of its own. And the limit on newcomers rose with their number.

## Fix
- A host's machine is where the keeper reached it: its /24 or IPv6 /32 in public, and its address on a private network. A host that goes by a name is looked at again each period.
- Hosts are weighed against the lower of two medians: by proved shelves, and by machines (older ones, if there are any). A figure that under two fifths of those give is unknown.
  While no shelf has been proved, all machines weigh the same and the link is a fixed figure. All the keys of a machine share one host's weight.
- A *newcomer* is a host in its first day. A *founder* is not one: it joined by a grace after the swarm's first store. So a network has older hosts from its first file on.
- A host keeps its age through an absence. Keepers sign the age into every label, and a catalog that was lost takes it back from the shelves.
- Newcomers have at most (n−k)/2 seats of a new group if the older hosts can fill the rest, with up to (n−k)/2 on each machine. With n such hosts, newcomers' addresses and labels do not move the other limits either.
- **Once k older hosts hold files, newcomers never have over n−k seats of a new group.** If the older hosts are full or away, the store is refused as `busy`, and the error and `status` say why.
  The same holds while a catalog that was lost waits for its hosts. Older hosts on very few machines get their k seats all the same, as they had all n before the newcomers came.
- A repair takes an older host in a worse place before one more newcomer. Once it is overdue it takes newcomers too, up to n−k, and beyond that only if no older host has room.

Three cases give newcomers more than (n−k)/2 seats though older hosts have room, and none lets them take a file. Newcomers stand in, up to n−k, for older hosts that fail stores:
in a simulator seed, six of those had else stopped every store (`TestOlderHostsThatFailStoresDoNotStopThemBesideNewcomers`). A repair that is overdue does not wait for a busy older host, since a vacant seat
is worth less than a newcomer's. And older hosts on one machine are owed only k seats, since their keys may be a stranger's too.

**What is left** is a stranger who comes before the first store. No host has then proved anything, so nothing sets its keys apart from the honest hosts of a new network, which must be able to start.
No fix is possible while anyone may join: swap the names of the honest hosts and the stranger's, and the keepers have seen just the same. So any rule that lets one of the two have k seats of every group, whatever the other does, lets the other too.
A longer wait before the first store only has the stranger wait as long.
Keepers that have lost their folders as well as their data look just like a new network's, until one host that has a shelf joins again.

## Cost
An honest farm on one /24, or one provider's customers in one IPv6 /32, fill like one host. For a day after a doubling, the older hosts take two thirds of new shelves, and that now includes a network's first day.
**Hosts that are added to a full swarm take no store for a day.** After a lost catalog, stores wait until k hosts have shown their shelves. A host that held none is a newcomer again.
In a storm, idle newcomers beyond the limit are used only for overdue repairs. A swarm's first groups are placed and sized without regard to its links.
A label and a host's record each have one more field. Ages go by the keepers' wall clocks, so on the first day one that is over a grace wrong can take founders for newcomers, or the reverse.
One run of `drill model` (seed 1, 1,000 hosts, 25,000 groups, a storm on day 2) showed no cost: the longest heal was 22m20s for 31,132 shelves, where it had been 27m35s for 37,083.
That model has no farms and no founders, and a storm among large farms has not been measured.

## Tests
On whole swarms: `TestTwiceAsManyNewKeysLoseNoFileOfADayOldSwarm`, `TestGuestsTakeNoFileHoweverManyAndOld`, `TestNewKeysTakeNoFileAfterALostCatalog`, `TestAStoreIsRefusedIfOnlyNewKeysHaveRoomForIt`,
`TestAHostsMachineIsWhereItIsReached` and `TestAHostsMachineFollowsItsName`. On the rules: `TestKeysMoveNoFigureOfTheHonestHosts`, `TestWhatAStrangersKeysGetOfAGroup`, `TestAllTheKeysOfAMachineWeighAsOneHost`,
`TestARepairTakesAWorsePlaceBeforeOneMoreNewcomer`, `TestNewcomersLeaveKSeatsToTheOlderHosts` and `TestNewcomersLeaveKSeatsToOneOlderMachineUnderAThinCode`.
`TestNewKeysTakeNoFileOnAnOpenNetworksFirstDay` is the expected failure.

## Attacked
A second model ran twice as many boasting keys as honest hosts, each on its own address, against a day-old swarm of real processes at 3 of 9. With an address for each honest host no file was lost;
with all twelve on one address the keys took 7 seats, and 20 of 25 files were lost, which is why older hosts are now owed k seats (the keys then took 6, and none was lost).
A third model tried 1,200 random swarms. At 12 of 16, newcomers' labels could raise the limit for one older machine over n−k, and more often since those k seats were owed. It now stays at n−k
if a group can be filled so (`TestNewcomersLabelsGiveNoMachineMoreSeatsThanAFileCanSpare`). A repair that finds no host still loosens it.

A model that tested the stores, and wrote none of the code, ran the first case again on real processes (0 of 20 files lost). Then twice as many boasting keys as honest hosts, each on its own address, joined a swarm that had stored files, at 3 of 9, and were all killed at once.
**No file was lost in any of eight variants,** with 21 to 40 files each. The keys had at most 3 seats beside twelve honest hosts, beside nine, after all keepers restarted, after a lost catalog, when some keys left in waves,
and after the honest hosts had been away in turn (in two ways). They had up to 6 when eight of the twelve were paused for longer than a grace. All these keys came after the first store, and left within their first day.
An honest network that had lost nearly all its older hosts could not store for a day: see [B262](b262-stores-wait-for-hosts-that-are-gone.md).
Six parts of the fix were taken out in turn, and a test failed for five. The guard while a lost catalog waits had none, and now has `TestALostCatalogTakesItsUnheardHostsForOlderHolders`.

## Known issue
In an open network, new hosts are limited only while k hosts that are a day old hold files. On the network's first day, after nearly all its older hosts have gone, and after a lost catalog until they are back,
a stranger with about as many subnets as the honest hosts can get over n−k slots of new files. Keep the network closed.
