# Known issues
<!-- Written by "make bug-lists" from the entries in this folder. -->

These are all the open bugs, with the worst effects first. Each line links to an entry, which says when it happens and what to do about it, and the [glossary](../../docs/design.md#glossary) explains the words.

## A file can look safer than it is
- [B18](b18-small-damage-goes-unseen.md): small damage to a slot can go unseen for longer than the deadline, while `stat` says `whole` (partly fixed)
- [B172](b172-a-host-serves-only-keepers.md): a host that serves only the keepers' addresses keeps its seats, if other hosts vouch for it, and `stat` counts its slots as held (partly fixed)
- [B3979](b3979-the-warning-of-a-late-loss-lapsed-at-the-verdict.md): the warning of a late repair can lapse as the lost host is declared gone

## Repair can be late, or stop
- [B51](b51-nothing-without-keepers.md): with no keeper nothing is repaired (partly fixed)
- [B89](b89-false-records-outlast-a-key.md): after a lost catalog, a stolen keeper's junk in a lost slot's place on every free host holds up that repair until a host joins (partly fixed)
- [B171](b171-late-answers-put-off-challenges.md): a host that cannot keep up with its challenges, or feigns that, puts them off (partly fixed)
- [B250](b250-revoked-while-hosts-were-away.md): in an open network, files that only a revoked keeper signed for are not repaired (partly fixed)
- [B490](b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md): outages of over a grace fill the hosts with trash, and leave no room for repairs
- [B825](b825-an-invited-host-in-a-guests-seat.md): a guest stays in an invited seat while an invited host has a guest's seat of the same group
- [B860](b860-a-shelf-too-large-to-rebuild-twice.md): a lying rebuilder can make a shelf late that is too large to be rebuilt twice
- [B1425](b1425-a-stolen-key-moves-a-seat.md): a stolen keeper's key can take an honest host's seat
- [B1565](b1565-a-damaged-slot-is-fetched-twice.md): a nearly full host downloads its badly damaged slot twice, which can make the repair late (partly fixed)
- [B1621](b1621-a-host-that-no-keeper-reaches-is-replaced.md): a sound host loses its seats if no keeper can reach it for long
- [B1670](b1670-a-mostly-down-host-loses-its-seats.md): a host that is down more than it is up loses its seats, though each outage is under five minutes
- [B1672](b1672-a-slot-with-no-header-is-not-kept.md): a slot that has lost both its header and its shelf's log can go to the trash with no challenge of a successor (partly fixed)
- [B1713](b1713-an-honest-host-lost-seats-in-a-large-storm.md): an honest host can lose seats while a very large loss is repaired
- [B1985](b1985-only-n-hosts-have-room.md): where only n hosts have room, stores are taken though a loss could not be repaired (partly fixed)
- [B2051](b2051-two-silences-are-taken-for-one.md): two short outages of a host cost it its seats, if it was back only while its keeper restarted a second time (partly fixed)
- [B2131](b2131-early-rebuilds-share-a-slow-source.md): rebuilds share a slow source, and are late, if no other host states its link (partly fixed)
- [B2221](b2221-a-network-that-was-filled-when-young.md): a network with very unequal links, filled when young, can heal late once its hosts have been replaced
- [B2261](b2261-brief-keepers-saw-a-third-of-a-silence.md): a host that has lost its power is not repaired while its keeper changes every half minute (partly fixed)
- [B2305](b2305-a-killed-put-holds-up-a-leave.md): a killed `put` can leave a hole that keeps other hosts from leaving, if its holder never finishes it (partly fixed)
- [B2462](b2462-a-trashed-shelf-outranks-its-successor.md): if a catalog is lost after a copy of the keepers has run, an honest host can lose a seat to an earlier holder
- [B2591](b2591-a-slow-link-loses-a-shelf.md): an honest host loses a shelf if its link cannot carry the proofs within a grace
- [B2680](b2680-a-proof-was-late-while-keepers-were-cut-off.md): a slot can go unchallenged for longer than a period while keepers are cut off
- [B2784](b2784-no-rebuild-out-of-a-private-network.md): a file with fewer than k slots at public addresses is not moved out of a private network
- [B2844](b2844-a-blind-keeper-believes-lying-probers.md): a keeper that is cut off from most hosts believes the liars among the few that it reaches
- [B2845](b2845-holes-of-a-late-listed-file-cost-seats.md): a file that was listed late, and could not be rebuilt, cost sound hosts their seats
- [B3170](b3170-the-forecast-ignores-processors.md): on machines that are short of processor, a storm can heal late
- [B3300](b3300-a-holder-with-holes-is-passed-over-after-a-scan.md): a seat with holes can move at the end of a long scan, though its holder never got an order to fill them
- [B3371](b3371-fetches-were-slow-in-two-storms.md): in two of three storms fetches were slow and healing late, on a machine that was short of processor
- [B3692](b3692-forcing-proofs-delays-a-hosts-challenges.md): under sums, hosts that force Merkle proofs can put off their own challenges
- [B3952](b3952-the-aged-model-moved-a-good-hosts-shelves.md): in one run of the aged model, about one good host's shelves were moved
- [B3971](b3971-a-full-scan-leaves-too-little-of-the-deadline.md): a repair is late if a recovery scan takes its full 20 minutes, and the free hosts lie or are slow
- [B3972](b3972-a-lost-catalog-forgets-a-hosts-downtime.md): a lost catalog forgets that a host is mostly down, so its slots are repaired late
- [B3973](b3973-a-seat-goes-from-one-mostly-down-host-to-another.md): when most hosts are mostly down, a seat can go from one of them to another
- [B3974](b3974-a-host-that-turns-slow-while-keepers-are-cut-off.md): a host that becomes very slow while all keepers are cut off from it can lose its seats
- [B3976](b3976-a-forger-keeps-its-hole-in-a-falsely-acknowledged-file.md): a liar whose ban waits keeps its slot of a file that a stolen key acknowledged, so that slot is not repaired
- [B3977](b3977-invited-liars-are-asked-before-an-honest-guest.md): invited hosts that have failed a rebuild are asked again before a guest that has not, so a repair can be late
- [B3978](b3978-liars-whose-bans-wait-keep-seats-moving.md): liars whose bans wait for the admin can keep shelves moving without end
- [B4010](b4010-a-tricklers-successor-died-at-once.md): a repair was late when a trickler's successor died at once

## Reads, stores and commands can fail, or cost more
- [B25](b25-read-failed-with-k-good-hosts.md): a read failed with k good hosts running (partly fixed)
- [B39](b39-many-shelves-and-host-numbers.md): an old swarm had more shelves than it could prove, and more host numbers than gossip could carry (partly fixed)
- [B42](b42-spoiled-stores.md): a store that hosts spoil leaves spare copies (partly fixed)
- [B381](b381-a-revoked-label-keeps-a-host-from-leaving.md): a shelf of a lost group under a revoked label keeps its host from leaving (partly fixed)
- [B581](b581-a-failed-store-after-a-lost-catalog.md): after a lost catalog, what a failed store left cannot be purged
- [B696](b696-sixteen-stuck-files-stop-a-restore.md): files on very slow hosts can hold up the rest of a list, if they are large or no keeper is within 250 ms (partly fixed)
- [B722](b722-verify-json-outlasts-its-timeout.md): `verify --json` of a long list ends after its timeout, if its output is slow (partly fixed)
- [B731](b731-a-league-after-a-lost-catalog.md): after a lost catalog, k hosts can have honest hosts' seats moved
- [B732](b732-one-host-withholds-not-found.md): one host can make an ID that was never stored `unavailable`
- [B767](b767-a-bad-start-leaves-a-restore-crowding-its-link.md): a restore that starts on a slow link while that is busy crowds it to its end (partly fixed)
- [B895](b895-limits-of-reads-without-keepers.md): with no keeper, a reader misses hosts that have changed their address or only just joined, and waits for slow ones only with `--timeout`
- [B935](b935-a-front-forgets-unfinished-uploads.md): a front that restarts forgets its unfinished multipart uploads
- [B1426](b1426-reads-hang-among-slow-and-lossy-hosts.md): with many hosts damaged or slow at once, a read can hang and a slow host can lose a shelf (partly fixed)
- [B1522](b1522-unchanged-files-were-charged-again.md): while one of their hosts is down, `put --name` can send and charge unchanged files again, or time out on them (partly fixed)
- [B1601](b1601-a-lost-catalog-forgets-quotas.md): with over about 10,000 operators, a lost catalog forgets the quotas of those that have stored least (partly fixed)
- [B1663](b1663-a-long-stream-is-stored-twice.md): a file of over 1.75 GiB from before release 0.1 is stored a second time from a pipe
- [B1669](b1669-replacing-a-member-stops-stores.md): a change of members leaves the keepers with no quorum for a few seconds (partly fixed)
- [B1692](b1692-guests-do-not-keep-names-going.md): in a closed network with few invited hosts, losing n−k of them stops names and S3, however many guests remain
- [B1702](b1702-etcd-stalls-in-the-largest-storms.md): in a storm among tens of thousands of hosts, stores can wait for minutes (partly fixed)
- [B1704](b1704-hosts-and-keepers-may-pass-their-memory.md): a host in every flood at once, or a keeper with 60 million files, can pass its bound on memory (partly fixed)
- [B1705](b1705-admission-ignores-processors.md): on machines that were short of processor, a flood of stores was queued, and starved fetches and repair (partly fixed)
- [B1714](b1714-unfinished-stores-pass-a-quota.md): an altered client can pass its quota by leaving the same files unfinished again, or at each keeper (partly fixed)
- [B1715](b1715-joins-through-a-proxy.md): a keeper behind a proxy calls private addresses that a joining host names
- [B1920](b1920-a-fault-at-the-commit-leaves-a-second-copy.md): a keeper or host that fails just before a store's commit can leave a second copy (partly fixed)
- [B1984](b1984-on-windows-a-keeper-exits-when-etcd-fails.md): on Windows, a keeper whose etcd has failed exits
- [B2071](b2071-one-old-folder-marks-the-catalog-lost.md): a keeper's whole folder from before a change of members makes a sound catalog count as lost, if it meets a host that missed the change too (partly fixed)
- [B2072](b2072-emptied-hosts-stop-names.md): names and S3 wait for the admin if half of a small network's hosts are away at once, and return with empty disks (partly fixed)
- [B2282](b2282-half-a-line-blocked-the-list.md): half a line that could not be erased keeps `put --list` from running again (partly fixed)
- [B2283](b2283-parts-spent-the-quota.md): a large upload that meets the quota midway leaves its first parts charged (partly fixed)
- [B2285](b2285-an-unread-folder-failed-a-list-for-good.md): a folder that `put` once could not find or read fails a list for as long as it has no file at all (partly fixed)
- [B2286](b2286-a-put-with-a-time-limit-never-advanced.md): a `put` whose `--timeout` is too short for eight files at once stores none of them
- [B2300](b2300-overrule-lost-the-catalog.md): `keeper announce --overrule` lost the catalog if the member that was left was behind (partly fixed)
- [B2303](b2303-one-corrupt-inode-kept-a-node-down.md): a corrupt inode of one of a node's top folders keeps it down (partly fixed)
- [B2308](b2308-a-host-that-left-a-count-joined-again.md): a host that left a `--count` with `--no-wait` joins again under a new key, if its folder is deleted before a command has called that safe (partly fixed)
- [B2433](b2433-status-may-not-name-the-awaited-keeper.md): after a change of members, `status` does not always name the keeper that is awaited
- [B2434](b2434-a-keeper-that-is-brought-back-stays-stopped.md): a removed keeper that still runs must be restarted if an overrule brings it back
- [B2460](b2460-a-lost-catalog-with-no-quorum.md): keepers with an old or lost catalog and no quorum cannot say where a file is (partly fixed)
- [B2611](b2611-proofs-overran-the-rate.md): under a low `--rate`, the proofs of `put --name` exceed it for a second at a time (partly fixed)
- [B2681](b2681-sure-but-not-yet-not-found.md): an ID that was never stored can be `unavailable` while `status` is sure
- [B2682](b2682-a-second-copy-after-an-old-catalog.md): a file that is stored again after an old or lost catalog can get a second copy
- [B3000](b3000-one-invitation-waits-for-sides.md): an upgraded network with one invitation takes no store after a lost catalog, until its admin signs that it has no sides
- [B3140](b3140-a-relayed-store-starts-slowly-on-a-slow-uplink.md): on an uplink of 1 Mbit/s a relayed store loses about a minute at its start (partly fixed)
- [B3141](b3141-relayed-stores-miss-their-promised-speed.md): with Ethernet's packets a relayed store was slower than promised, and 1 Gbit/s gained nothing (partly fixed)
- [B3693](b3693-the-tagged-share-stays-under-one.md): the tagged share stays under 1 while files are being stored
- [B3951](b3951-small-restores-on-loopback-are-slower.md): on loopback, a restore of many small files can be slower than in release 0.1
- [B3975](b3975-a-refusers-seat-goes-to-the-host-that-the-client-avoids.md): two hostile hosts can fail a store, if one refuses its shelf and the other takes its place
- [B4040](b4040-a-leave-waits-for-an-invited-host-unsaid.md): `host leave` asks for more hosts when only an invited one would do, and the admin is not told
- [B4041](b4041-usage-omits-the-allowance.md): `usage` does not show the allowance for temporary files

## Gaps in the tests
- [B4](b04-tests-that-failed-at-random.md): tests failed at random (partly fixed)
- [B2461](b2461-the-judge-takes-two-losses-for-one.md): the drill's judge can take two losses of a slot for one late repair
- [B2463](b2463-the-judge-blamed-a-replaced-liars-upload.md): the drill's judge blames the swarm for a replaced liar's upload, after a rollback
- [B3040](b3040-the-judge-blames-a-name-for-a-total-rollback.md): the drill's judge blames a name for a rollback of every node
- [B3430](b3430-the-model-starves-all-keepers-but-one.md): outside a storm, `drill model` lets only one keeper use each host
- [B3890](b3890-drills-delayed-the-network-after-hosts-had-timed-it.md): drills add their round trip after hosts have timed the network, so long ones give figures that are too low (partly fixed)
- [B3950](b3950-two-benchmarks-do-not-run.md): `drill links --cases paused-keeper` and `minio.sh` fail
- [B3980](b3980-the-judge-dates-a-restart-by-its-end.md): the drill's judge blames a host that was down for over an hour for keeping a vanished client's slot
- [B3981](b3981-the-judge-takes-a-silent-stray-for-the-holder.md): the drill's judge takes a silent host with a stray shelf for a seat's holder
- [B3982](b3982-a-thiefs-order-that-half-failed-is-not-recorded.md): the drill does not record a thief's order that a host carried out, but answered with an error
- [B3983](b3983-one-lucky-store-is-the-judges-witness.md): the drill's judge takes one store that got through for a sign that the swarm had hosts for any
- [B4011](b4011-a-starved-drill-dates-repairs-late.md): a starved drill dates repairs late, and then blames `status`
