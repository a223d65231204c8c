// Drill loads a holdfast swarm, breaks it, and checks and times what happens. It sees the product only from
// outside. docs/testing.md lists its commands. This comment says what the benchmarks measure, and how to run
// them on many machines.
//
// A run writes one record, and all verdicts and a storm's figures come from that record alone. The packages
// are in internal/drill:
//
//	record                the lines of a record, and the timeline of faults from outside
//	operator, load        clients' requests, and files made from a seed
//	ledger, usage         what lies on the hosts' disks; processor time and memory
//	promises              the faults and the storm, over processes or the simulator
//	liar, rogue, mutate   a proxy that makes a real host lie; clients and keys that break the rules
//	verdict               the judge
//	swarm, netns, simrun  processes; the kernel's cuts and caps; the simulator's program
//	harddisk              the hard disk of the model and of tests, and its emulation
//
// Gateways run without their cache in every drill but "files", since it could hide a file that the swarm has
// lost. Processor time and memory are measured on Linux only, and leave out the drill's own.
//
// # The cases of drill links
//
// The kernel caps every host and operator both ways, and the drill holds each packet for half a round trip.
// That needs ss and /dev/net/tun, besides what a storm needs.
//
//   - restore, store: get --list and put of files from 64 KiB to 32 MiB. Headers alone keep the share of the
//     link below 95.6%.
//   - duplicate: a put of 32 MiB that the swarm has.
//   - trips: one small fetch by an operator who has met only a keeper, and then the same again.
//   - dying: twelve fetches of 8 MiB. Half way through each, the host that is sending is cut off.
//   - slow: 200 small stores and fetches, before and after a tenth of the hosts get a tenth of their link.
//   - popular: 100 operators fetch one file at once. Run it by name and with --link 10mbit, since one machine
//     can delay only about 80 MB/s.
//
// Five more are run by name. Each has a new swarm with three keepers, and files of 256 KiB. Calls arrive at
// random, through a long-lived gateway and as fresh commands, and reads follow Zipf's law. They are timed for
// --calm, and then for --for after the fault. Each figure is printed with its bar. A miss is not an error, but a
// call that fails is.
//
//   - silent-hosts: 5% of the hosts are unplugged, and all that another 5% send is 400 ms late.
//   - silent-keeper, paused-keeper: during a long put, whose link the fresh commands share. Three seeds in a row
//     strike the leader of etcd, and then each of the others.
//   - unreachable: one host is cut off from a long put, and from nobody else.
//   - flood: hosts have a 25th of --link, and other operators offer five times what those links can take. Their
//     stores may be refused as busy.
//
// Six more store one file of --big bytes on a new swarm, and read it back. They give MB/s, and the bytes that the operator
// sent and that hosts sent each other. For 1 Gbit/s add --operator-link 1gbit --mtu 9000 --hosts 120 --big 4GiB.
//
//   - big, big-pipe, big-gateway, big-package: by put, from a file and from stdin, through a gateway, and by the Go package.
//   - aws-cli: by aws s3 cp with its defaults, through holdfast-s3, which must lie beside holdfast.
//   - bad-relay: by put, to 24 hosts of which one is cut off from the other 23.
//
// These read as an operator who has met nobody, and check every byte:
//
//   - get-big: one file of --big bytes, by get, through a gateway, and by the Go package.
//   - get-small: --bulk bytes of files of 64 to 256 KiB, by get --list.
//   - damaged: 16 files at once through a gateway, with n-k or n-k+1 slots of each overwritten, while a tenth of the hosts send 4 Mbit/s, 450 ms late.
//
// # The crowd
//
// One file in parts is stored, and the swarm starts again on capped links. Readers, each a process with an address
// and a faster link of its own, then fetch it at the same moment. The figures are shares of what all hosts could have
// sent until the last reader was done, including hosts that have none of the file. Status is asked every two seconds.
//
// # The storm
//
// The swarm is first filled, until each host holds what its link would carry in --weight deadlines. It then
// starts again with every host's link capped by the kernel, and 5% of the hosts get only a fifth of that
// link. Keepers are not capped.
//
// In the calm that follows, three operators restore on capped links. Through one gateway that is not capped,
// fetches with a Zipf distribution take 2% of the swarm's upload, and stores are offered at 1% of its
// download. Those use files of at most 256 KiB, since larger ones would leave too few samples for a p99.
// With --round-trip 60ms --store-max 8MiB hosts relay them, until the keepers call a storm. What they relay counts among the wire bytes.
//
// Then a region leaves over a third of the deadline, while that load goes on. A host's packets are dropped
// before it is killed, so no reset gives it away. With --liar, one host that stays sends rebuilders wrong
// shares. The figures are:
//
//   - Heal time: the longest wait of any slot, from when its host was cut off until stat showed it held by a
//     live one. The drill confirms that afterwards, on the new host's disk.
//   - Heal by slots lacking: the median wait, by how many slots the file lacked. It shows whether files that
//     are near to loss come first.
//   - Wire bytes per lost byte: all that hosts sent to hosts in the storm, by the kernel's count of IP
//     packets, over a k-th of the file's size for each healed slot.
//   - Fetch p99: a fetch counts in the phase in which it ended. One that fails counts with the time that it
//     took.
//   - Slowest restore: the bytes of files received, over what the link could carry.
//   - Stores acknowledged: each is offered once. One that is refused, or is still waiting when the storm
//     ends, does not count.
//   - Peak memory: the most anonymous memory of any one host, and of any one keeper.
//   - Honest hosts banned: those that status shows as banned, or whose ban waits for the admin.
//   - Honest hosts robbed: those that never left and had a slot moved away, and those that left and lost one
//     within the grace.
//
// Each host is also sampled, to show where the time went:
//
//   - Limit: the shares of the shelves that healed, over the links of all hosts that stayed, as if none were slow.
//   - Phases: when half of the hosts, 90% and the last had passed each step for the last time. Loss noticed is by lost host.
//   - Uploads waited: the part of the link that was not sending, by what the host was doing at each sample.
//   - Other rebuilds: extra ones of a lost shelf and those called off, and those of shelves that were not lost, such as a liar's.
//
// A bad figure is not an error. The drill fails on wrong bytes, a healed slot that is not on its disk, a node
// that dies of itself, or a storm that has not ended after --give-up deadlines.
//
// With --dir the record is kept, and later storms reuse the filled swarm, unless one had a liar. To compare
// two builds, give each a folder of its own and the same seeds.
//
// With --sim a seed gives the same figures however busy the machine is. But processor time is free there,
// disks take no time, and links have no TCP, so those figures are not results.
//
// # A storm on many machines
//
// The storm comes in pieces, for a swarm that is already running. You start each piece, inject the faults
// yourself, and collect the records. The machines' clocks must agree to about a second.
//
//	holdfast init --dir network --deadline 6m --shelf-size 512KiB k1 k2 k3   # then start keepers and hosts
//	archive="--config network/operator.toml --seed 1 --files 1250000 --min-size 4KiB --mean-size 8KiB"
//
//	drill storm sample --host DIR --record sample.jsonl &        # on every machine; --host where it has one
//	drill storm fill $archive --part 3 --parts 8 --at-once 768   # a part on each client; wait for all
//	drill storm watch $archive --record watch.jsonl &            # on one; wait until it says "watching"
//	drill storm play $archive --fetches 100 --stores 10 --record play.jsonl &   # on any number
//	drill storm play $archive --restore --record play.jsonl &    # on one with a link like a host's
//
// To fill to a weight, store weight × deadline × link × hosts × k/n bytes before you cap the links. A liar is
// an ordinary host on a hidden port, with a proxy in front of it. Start that with no vice for the fill, and
// again with one, or with --delay for a slow host. It needs the keepers' keys, so it is for test networks
// only.
//
//	holdfast host --dir liar --join network/invitation.txt --listen :7600 --advertise m8:7540 &
//	drill storm lie --dir liar --network network --vice forge --record lie.jsonl
//
// Wait out a calm, cut machines off, and write down when, in Unix seconds. A target is a machine, a region or
// a host's address.
//
//	1799062000 calm
//	1799062120 lost m7 m27
//	1799062120 lies m8:7540
//
// Once status counts no lost slot, interrupt play and watch, and bring the records together. Give --link only
// if the links were capped.
//
//	drill storm judge --faults timeline.txt --link 3mbit */*.jsonl
//
// Here no disk is inspected and no wire bytes are counted. One file of each group is followed, since a
// group's files move together, and the files that play stores are not. The figure "between proofs" is the
// wait from one proof of a slot to the next, which should be two thirds of the deadline.
//
// # The target's counts on many machines
//
// A pack is many real hosts in one process, with made-up shelves of 8-byte files on disks in memory. The keepers begin
// with no catalog, and get it from the hosts. One host in a hundred answers late once rebuilds begin, and each rebuild
// is made to take half of a move. A slot takes 1.6 kB of memory, and 130 µs to make. Use 40 or 80 machines for
// the hosts, so that no group has two on one.
//
//	holdfast init --dir network --members 3 k1 k2 ... k6
//	swarm="--network network --hosts 24000 --shelves 600 --files 32 --seed 7 --machines 10.0.0.1,...,10.0.0.80"
//
//	drill scale pack $swarm --first 350 --count 50 --trash --after 4s &   # one for each core; they wait for the keepers
//	drill scale follow $swarm --keeper 4 &                                # then start all the keepers
//	drill scale find $swarm                                               # ends once every file can be looked up
//	holdfast end-wait --dir network --yes                                 # once all seats are back, until it succeeds
//	drill scale operate $swarm > requests.txt &
//
// Then stop the packs of the first twentieth of the hosts, which are region-0. When follow counts no seat there,
// "drill scale seats $swarm" says how many were taken from other hosts. On one machine, "drill scale swarm" does all this.
// With --stuck on every piece, some seats never heal, and must hold up no others. Packs double their memory unless GOMEMLIMIT is set.
//
// # Profiles
//
// With DRILL_PROFILE set to a folder, the drill writes its profiles there for each half minute, and its own and its
// machine's counters every five seconds. So does cmd/drill/profiled, which is holdfast with that profiler.
//
//	go build -o bin ./cmd/drill/profiled
//	DRILL_PROFILE=$PWD/profiles bin/drill scale swarm --holdfast bin/profiled
//
// # The promises on many machines
//
//	drill promises watch --dir HOSTS --record watch.jsonl   # wherever there are hosts; again after a power cut
//	drill promises load --config operator.toml --record load.jsonl --deadlines 8   # where no fault strikes
//	drill promises judge load.jsonl */watch.jsonl --faults timeline.txt --skew 1s
//
// Start watch before the hosts. Records go by the wall clock as it was when their process started, so set
// clocks wrong only afterwards. The timeline names machines by their host names, or by watch --machine:
//
//	keepers m0 m1 m2                        # the machines that have a member of etcd
//	1799060000.0 1799060021.5 down m7 m8    # a power cut, kill, pause or partition
//	1799060030   -            down m9       # for good
//	1799060040   1799060044   forgets m1    # back with an old or an empty disk
//	1799060050   1799060070   isolated m2   # a keeper cut off from the others; "blind" is from most hosts
//	1799060080   1799060200   note m3       # such as a wrong clock; it excuses nothing
//	1799060090                lies m4       # for good; it may be banned, and lose any shelf
//
// Machines on the far side of a partition from the load are down. A power cut is "down" and not "forgets",
// since what a host has confirmed must survive it. Let each fault begin a little early and end a little late,
// and give as --skew the most by which that or the clocks may be off.
package main
