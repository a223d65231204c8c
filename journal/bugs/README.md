# Bugs
<!-- Written by "make bug-lists" from the entries in this folder. -->

One entry for each bug: how it showed, what caused it, how it was fixed, what that cost, and which test shows it. Some numbers were never used.
A *limit* lies outside the promises, or has an argument that no fix is possible. *No bug* means that every promise was kept. The [known issues](../../README.md#known-issues) list the open bugs by their effect.

| | what happened | status |
|---|---|---|
| [B1](b01-the-judge-blames-the-wrong-copy.md) | the drill's judge raised false alarms | fixed |
| [B2](b02-one-shelf-three-lies.md) | lies about one shelf were counted three times, and banned its host | fixed |
| [B3](b03-queued-store-said-unavailable.md) | a store that timed out in its own client's queue said `unavailable` | fixed |
| [B4](b04-tests-that-failed-at-random.md) | tests failed at random | **partly fixed** |
| [B5](b05-seeds-that-did-not-replay.md) | simulator seeds did not replay, and fresh ones failed | fixed |
| [B6](b06-only-copy-retired.md) | a file's only copy was retired, and then rotted under a green status | fixed |
| [B7](b07-damaged-duplicate-acknowledged.md) | a duplicate was acknowledged on a copy that could not be read | fixed |
| [B8](b08-a-message-ends-a-node.md) | one line of an inventory crashed the keepers, again at every restart | fixed |
| [B9](b09-replayed-ticket-crashed-hosts.md) | a replayed ticket crashed the hosts that rebuilt its group | fixed |
| [B10](b10-a-slot-that-exists.md) | good slots in the trash, or on a shelf with no seat, were neither read nor rebuilt from | fixed |
| [B11](b11-repairs-waited-for-the-scan.md) | after a lost catalog, hosts that joined held up all repair for 20 minutes | fixed |
| [B12](b12-purge-of-an-acknowledged-file.md) | `purge` freed a slot of an acknowledged file, and unlisted files were never repaired | fixed |
| [B13](b13-revoked-hosts.md) | the runbook had the admin revoke honest hosts, which were then never read again | fixed |
| [B13](b13b-revoking-a-current-keeper.md) | second half: `revoke` took a current keeper's key, and the steps for a stolen key failed with three keepers | fixed |
| [B14](b14-wrong-record.md) | one wrong record made a group unreadable for good, with all its hosts sound | fixed |
| [B15](b15-slot-proved-that-the-disk-never-got.md) | after a failed sync and a restart, a host proved a slot that its disk never got | fixed |
| [B16](b16-two-wrong-slots.md) | a readable file with two wrong slots had all its slots written off | fixed |
| [B17](b17-commands-destroyed-files.md) | commands destroyed a user's file or key unasked | fixed |
| [B18](b18-small-damage-goes-unseen.md) | small damage to a slot can go unseen for longer than the deadline, while `stat` says `whole` | **limit** |
| [B19](b19-purge-destroyed-a-proved-slot.md) | a purge destroyed a proved slot that overlapped a forged one | fixed |
| [B20](b20-not-found-after-a-lost-catalog.md) | an acknowledged file was `not_found` after a lost or old catalog | fixed |
| [B21](b21-second-catalog.md) | if `end-wait` is run at new keepers while the old ones still run with most hosts, the old ones deny new files to a client that has no mark of them | **partly fixed** |
| [B22](b22-whole-with-no-hosts.md) | `stat` said `whole`, and HEAD 200, of a file whose hosts were all dead | fixed |
| [B23](b23-exit-code-of-first-failure.md) | `verify --list` exited 1, "can be read", for a list with a lost file | fixed |
| [B24](b24-success-for-what-was-not-done.md) | exit 0, or 200, for what was not done | fixed |
| [B25](b25-read-failed-with-k-good-hosts.md) | many false records under a file's content ID can delay its readers | **partly fixed** |
| [B26](b26-keeper-disk-full.md) | with a full disk a lone keeper acknowledged files that it then could not find | fixed |
| [B27](b27-forgotten-age-of-a-loss.md) | a lost catalog forgot how old a loss was, so `status` did not warn | fixed |
| [B28](b28-refusals-stopped-other-files.md) | eight refused files stopped all the rest, and `put --rate` failed on a healthy swarm | fixed |
| [B29](b29-admin-folder-unguarded.md) | one of two admin commands was undone, and `dev` took over a real network | fixed |
| [B30](b30-false-statements.md) | twenty statements in the documents were false or stale | fixed |
| [B31](b31-seat-stays-empty.md) | a seat stayed empty for hours, with honest hosts free | fixed |
| [B32](b32-mostly-down.md) | a host that answered once in each grace kept its seats for ever | fixed |
| [B33](b33-one-sick-member.md) | one sick member of three stopped all stores and repairs | fixed |
| [B34](b34-slow-rebuilders.md) | slow, honest hosts kept their rebuilds past the deadline | fixed |
| [B35](b35-admission-too-generous.md) | admission took more than heals in time after a sudden loss | fixed |
| [B36](b36-stallers.md) | a host that stalled, or starved its readers, could keep its seats past the deadline | fixed |
| [B37](b37-restarting-keepers.md) | while keepers kept restarting, no dead host was declared gone | fixed |
| [B38](b38-first-keepers-replaced.md) | once the first keepers were replaced, old hosts could not join again, and `stat`, `status` and `/readyz` failed | fixed |
| [B39](b39-many-shelves-and-host-numbers.md) | an old network keeps gaining shelves to prove, even from few bytes | **partly fixed** |
| [B40](b40-endless-wait.md) | the wait for hosts never ended | fixed |
| [B41](b41-host-leave-never-ended.md) | `host leave` never ended, and said nothing | fixed |
| [B42](b42-spoiled-stores.md) | a store that hosts spoil leaves spare copies | **partly fixed** |
| [B43](b43-keeper-short-of-resources.md) | a keeper ended when it had few descriptors, after a full disk, or when its old machine returned | fixed |
| [B44](b44-free-keys-take-new-files.md) | in an open network with no older hosts, a stranger's keys can take new files | **limit** |
| [B45](b45-spreading-moves-files-to-one-machine.md) | spreading moved over n−k slots of every old file to one stranger's machine | fixed |
| [B46](b46-keys-stop-stores-and-repair.md) | keys with no disk stopped all stores, all repair, or a recovery | fixed |
| [B47](b47-strangers-hold-memory.md) | idle connections made a node refuse every large reply, and joins filled a keeper's memory | fixed |
| [B48](b48-stolen-key.md) | in an open network, a stolen keeper's key can move files to its own hosts | **limit** |
| [B49](b49-old-labels-in-a-recovery.md) | in a recovery, old labels let hosts list junk, or take a seat unproved | fixed |
| [B50](b50-cross-site-stores-and-an-advisory.md) | any web page could store through an open gateway, and a library had an advisory | fixed |
| [B50](b50-space-overrun-without-holes.md) | a host overran `--space` on a file system without holes | fixed |
| [B51](b51-nothing-without-keepers.md) | with no keeper nothing is repaired, so a large network starts to lose files after two or three days | **partly fixed** |
| [B52](b52-host-that-keeps-nothing.md) | a host that keeps nothing, and works each cell out from the others, passes every proof | **limit** |
| [B53](b53-loss-beyond-the-links.md) | a loss that is larger than the links can carry is not healed in 30 minutes | **limit** |
| [B54](b54-one-owner-many-hosts.md) | in an open network, or with an invitation, one owner of enough hosts can take a file | **limit** |
| [B55](b55-the-admins-word.md) | if the keepers and most hosts are all put back from backups without `--restored`, newer files are `not_found` for a client that has no mark of them | **partly fixed** |
| [B56](b56-the-race-detector-crashes.md) | Go's race detector crashed in tests on fake time | fixed |
| [B76](b76-reads-gave-up-on-a-slow-link.md) | reads that shared a slow link gave up on honest hosts | fixed |
| [B80](b80-slow-host-gone-when-its-keeper-is-cut-off.md) | a keeper that was cut off declared a slow, honest host gone | fixed |
| [B89](b89-false-records-outlast-a-key.md) | after a lost catalog, junk that was stored with a stolen keeper's key can hold up a repair until a host joins | **partly fixed** |
| [B90](b90-restart-forgets-unwritten-losses.md) | a restart of all keepers forgot the losses that a full catalog had refused | fixed |
| [B92](b92-lost-catalog-reseats-a-liar.md) | a lost catalog gives a seat back to a host that had lost it | fixed |
| [B93](b93-judge-excuses-a-lost-revocation.md) | the drill's judge excused a revoked key too widely | fixed |
| [B105](b105-trash-holds-up-a-rebuild.md) | a host's trash waited for a rebuild, which waited for the room that it took | fixed |
| [B110](b110-no-new-session-at-the-quota.md) | a keeper that lost its session at etcd's quota stopped counting losses | fixed |
| [B111](b111-over-a-lowered-space.md) | a host stayed a few KiB over a lowered `--space` | fixed |
| [B115](b115-judge-of-copies-and-trash.md) | the drill's judge blamed a crowd for a later store's copy, and did not know that trash can be needed | fixed |
| [B116](b116-repair-waited-for-another-file.md) | a file that had k slots again was not rebuilt, while another of its group stayed lost | fixed |
| [B124](b124-slow-host-gone-for-a-failed-ping.md) | a slow, honest host was declared gone when a few of its pings failed | fixed |
| [B130](b130-a-slow-successor-holds-up-a-repair.md) | a lost seat stayed empty while the only free hosts had strays for a slow holder | fixed |
| [B160](b160-sound-disk-taken-for-damaged.md) | a member took a disk that it could not open for a damaged one, and a lone member then lost its catalog | fixed |
| [B170](b170-restarts-shield-stallers.md) | while all keepers kept restarting, a host that stalled kept its seats | fixed |
| [B171](b171-late-answers-put-off-challenges.md) | a host that is slow to answer, or feigns it, is checked late, so its losses are found late | **partly fixed** |
| [B172](b172-a-host-serves-only-keepers.md) | `stat` can count the slots of a host that serves the keepers and no readers, if other hosts vouch for it | **partly fixed** |
| [B175](b175-a-wrong-clock-hides-an-old-loss.md) | if every node is down while the keepers' clocks are put back, `status` gives a loss too small an age, though it warns | **partly fixed** |
| [B176](b176-a-restore-sleeps-through-its-timeout.md) | `get --list` sleeps through the last seconds of its `--timeout`, and fails files that can be read | fixed |
| [B185](b185-restarts-prolong-a-scan.md) | keepers that kept restarting never ended a recovery scan | fixed |
| [B186](b186-a-refused-shelf-held-up-another.md) | a shelf that the free hosts kept refusing held up the repair of another | fixed |
| [B200](b200-a-half-made-shelf-took-its-own-room.md) | an interrupted rebuild took up the room that it needed to go on | fixed |
| [B201](b201-lost-for-a-neighbours-damage.md) | `stat` called a whole file lost, because another on its shelves was damaged | fixed |
| [B202](b202-an-empty-file-stayed-lost.md) | an empty file stayed lost after its hosts had their slots back | fixed |
| [B203](b203-a-lost-file-pinned-its-shelves.md) | a lowered `--space` never freed a shelf whose group had a lost file | fixed |
| [B204](b204-stores-left-no-room-for-repairs.md) | stores filled every host, and left no room for repairs | fixed |
| [B205](b205-an-overwritten-shelf-needs-a-spare-host.md) | an overwritten shelf was not repaired without a spare host | fixed |
| [B210](b210-remove-deleted-a-young-file.md) | `put --remove` deleted files that had just been written to | fixed |
| [B211](b211-a-full-pipe-outlasts-the-timeout.md) | a pipe that did not move outlasted `--timeout` and an interrupt | fixed |
| [B212](b212-slow-downloads-fill-a-gateway.md) | slow downloads took a gateway to three times its bound on memory | fixed |
| [B213](b213-remove-deleted-the-keepers-file.md) | `put --remove` deleted the client's record of the keepers | fixed |
| [B214](b214-remove-left-a-hard-link.md) | `put --remove` left a hard link, and exited 0 | fixed |
| [B215](b215-a-failed-store-left-the-list.md) | the list that `verify --json` printed forgot a failed store | fixed |
| [B216](b216-404-for-a-stored-file.md) | the gateway answered 404 to a stored file's ID with a slash after it | fixed |
| [B217](b217-a-paused-verify-blames-the-hosts.md) | a `verify` that was paused reported sound slots as unproved | fixed |
| [B218](b218-parts-left-beside-whole-files.md) | a killed restore could leave a hidden part for good | fixed |
| [B220](b220-ready-without-a-vote.md) | a member was ready before it had its vote, so a rolling restart lost the quorum | fixed |
| [B221](b221-safe-to-delete-the-trash.md) | after a lost catalog, `host leave` called a host safe to delete whose trash had a file's last slots | fixed |
| [B222](b222-old-folder-brings-a-keeper-back.md) | while no keeper answered, an older copy of the network's folder brought a removed keeper back | fixed |
| [B223](b223-no-witness-among-older-members.md) | a new client could store nothing while the members ran an earlier version | fixed |
| [B224](b224-no-upgrade-from-the-first-version.md) | a network that was made by the version at f0f747d cannot be upgraded | no bug |
| [B225](b225-forgotten-keeper-not-warned-of.md) | after a lost catalog, nothing warned of a plain keeper that did not come back | fixed |
| [B230](b230-a-full-disk-forgets-a-saved-file.md) | a keeper whose disk filled forgot a file that it had saved, once it was restarted | fixed |
| [B232](b232-proofs-dated-by-an-old-clock.md) | after a keeper's clock was set, it went on dating proofs and losses by the old one | fixed |
| [B240](b240-a-broken-path-counts-as-downtime.md) | a path that kept breaking between a keeper and a host cost the host its seats | fixed |
| [B241](b241-outages-count-as-failed-reads.md) | a host whose link was up for half the time was dismissed for failing its readers | fixed |
| [B242](b242-a-host-changes-keepers-only-once.md) | a host was passed to another keeper only once in its life | fixed |
| [B250](b250-revoked-while-hosts-were-away.md) | in an open network, files that only a revoked keeper signed for are not repaired, so they are lost as their hosts leave | **partly fixed** |
| [B251](b251-struck-file-never-listed-again.md) | a file that was struck out was not listed again when its revoked hosts returned | fixed |
| [B252](b252-readable-file-struck-out.md) | `purge --absent` struck out a file that was being read from revoked hosts | fixed |
| [B253](b253-vacant-seats-counted-as-empty.md) | after a lost catalog, `purge --absent` struck out files whose hosts were only off | fixed |
| [B260](b260-abandoned-slots-in-an-open-group.md) | the slots of a vanished client stayed for hours beside a trickle of stores | fixed |
| [B261](b261-a-resting-witness-was-unknown.md) | a client with an old config found no witness while a member rested | fixed |
| [B262](b262-stores-wait-for-hosts-that-are-gone.md) | stores waited a day for older hosts that were gone for good | fixed |
| [B270](b270-status-forgets-a-silence-at-a-restart.md) | for ten seconds after a keeper started, `status` showed no trace of a host that had long been silent | fixed |
| [B271](b271-a-refused-downtime-is-forgotten.md) | a mostly-down host that a full catalog could not record was forgotten when its keeper restarted | fixed |
| [B272](b272-a-brief-return-hides-an-old-loss.md) | after a wide outage, `status` did not warn of a host that had been mostly down for over a deadline | fixed |
| [B273](b273-repair-onto-a-host-that-is-mostly-down.md) | lost slots were rebuilt onto hosts that were known to be mostly down | fixed |
| [B274](b274-a-handover-left-two-slots-to-one-host.md) | a handover could leave the last copies of two slots on one host | fixed |
| [B275](b275-a-proof-ended-a-loss-that-reads-had-shown.md) | a host that failed its readers got its seat back by a proof, which hid the loss and its age | fixed |
| [B276](b276-restarts-hid-a-stallers-other-shelves.md) | while keepers kept restarting, a staller with many shelves lost only a few at a time | fixed |
| [B277](b277-keepers-that-restart-in-turn-never-end-a-scan.md) | after the catalog had gone back, keepers that restarted in turn never ended its scan | fixed |
| [B278](b278-the-only-free-host-is-slow.md) | a lost shelf is not rebuilt if the only free host answers minutes late | fixed |
| [B279](b279-a-return-hides-a-loss.md) | a host that comes back and fails its readers ends its loss in `status` | fixed |
| [B280](b280-the-trash-and-a-backup.md) | a file in the trash was lost if a backup of the catalog had its group empty | fixed |
| [B281](b281-struck-out-and-in-the-trash.md) | a file that was struck out was not listed again from the trash | fixed |
| [B282](b282-a-panic-under-a-revoked-label.md) | an inventory panicked on a shelf with a revoked label | fixed |
| [B283](b283-an-older-copy-revokes-a-keeper.md) | an older copy of the network's folder revoked a working keeper | fixed |
| [B290](b290-client-ran-out-of-descriptors.md) | a client with few descriptors failed files, and `verify` called sound ones unavailable | fixed |
| [B291](b291-gateway-broke-off-slow-downloads.md) | the gateway broke off a slow download that was moving | fixed |
| [B292](b292-restores-list-ended-with-replaced-file.md) | the list that `get --json` printed could restore a replaced file | fixed |
| [B293](b293-timeout-threw-away-a-whole-part.md) | a timeout threw away a large file that had all but arrived | fixed |
| [B294](b294-timeout-said-no-keeper-knows.md) | a timeout said that no keeper knew of a file that had been found | fixed |
| [B295](b295-slow-pipe-outlasted-the-timeout.md) | a slow pipe outlasted `--timeout` and SIGTERM | fixed |
| [B300](b300-a-full-disk-drops-a-list-that-another-keeper-indexed.md) | a keeper with a full disk forgot the files whose lists another keeper had indexed | fixed |
| [B301](b301-half-a-flush-of-the-saved-catalog.md) | a full disk left a keeper's saved catalog with no hosts | fixed |
| [B302](b302-no-word-of-why-etcd-stopped.md) | a keeper that could not open its catalog blamed the quorum | fixed |
| [B303](b303-two-copies-of-a-host.md) | two copies of a host's folder took turns at being that host | fixed |
| [B304](b304-a-member-ends-when-it-starts-on-a-full-disk.md) | a member that was started on a disk that took no writes ended at once | fixed |
| [B305](b305-a-full-disk-drops-a-fetched-list.md) | a keeper with a full disk threw away each list that it fetched | fixed |
| [B310](b310-no-room-for-a-large-shelf.md) | a full swarm had no host with room for a large shelf | fixed |
| [B311](b311-a-full-host-that-is-mostly-down.md) | a mostly-down host was given a lost seat, if it was full | fixed |
| [B312](b312-silences-dated-by-an-old-clock.md) | after a keeper's clock was set, it went on dating silences by the old one | fixed |
| [B313](b313-a-first-proof-from-the-future.md) | after a keeper's clock was set back, `stat` gave a last proof that was yet to come | fixed |
| [B320](b320-cut-off-from-a-new-keeper.md) | a host that is cut off from its new keeper loses its seats, though other keepers reach it | fixed |
| [B321](b321-an-old-proof-for-a-new-seat.md) | for a moment after a move, `stat` gave the new host a last proof from before it had the slot | fixed |
| [B340](b340-an-old-disk-keeps-out-its-own-shelf.md) | a holder with an old disk could not rebuild its own shelf | fixed |
| [B341](b341-a-dismissal-never-ended.md) | a dismissal never ended for a host whose seats could not move | fixed |
| [B342](b342-a-last-proof-of-a-missing-slot.md) | `stat` gave a fresh last proof for a slot that its host did not have | fixed |
| [B343](b343-gone-for-good-after-a-run-of-stalls.md) | a host that had stalled on all its shelves stayed gone for good | fixed |
| [B344](b344-two-hosts-wait-for-each-other.md) | two hosts that have taken each other's seats never hand their old shelves over | fixed |
| [B350](b350-remove-in-a-container.md) | in a container, `put --remove` deleted a file that was open for writing | fixed |
| [B351](b351-connections-fill-a-gateway.md) | a flood of connections took a gateway past its bound on memory | fixed |
| [B352](b352-a-download-waits-for-a-body.md) | a download that announced a body kept its turn for ever | fixed |
| [B353](b353-verify-on-a-slow-link.md) | on a slow link, `verify` reported sound files as short of slots, or unavailable | fixed |
| [B354](b354-json-after-a-file-in-a-pipe.md) | `get --json -o /dev/stdout` added a line of JSON to the file in a pipe | fixed |
| [B355](b355-stores-crowd-a-slow-uplink.md) | on a slow uplink, `put` of a folder failed half of its files | fixed |
| [B360](b360-trash-that-did-not-come-back.md) | after a lost catalog, files in the trash of leaving hosts were lost | fixed |
| [B361](b361-a-forked-copy-revokes-a-keeper.md) | a copy of the network's folder that had signed its own set revoked a working keeper | fixed |
| [B362](b362-an-earlier-keeper-drops-no-shelf.md) | a keeper of the earlier version could not have a shelf handed over, so `host leave` never ended | fixed |
| [B363](b363-an-overruled-keeper-is-revoked-unchecked.md) | a keeper that `--overrule` had removed was revoked before its shelves were signed again | fixed |
| [B364](b364-overrule-stops-the-keepers-unannounced.md) | `keeper announce --overrule` stopped all stores and repairs, and did not say so | fixed |
| [B370](b370-no-keeper-on-a-read-only-disk.md) | a keeper that was started on a read-only disk ended at once | fixed |
| [B371](b371-setting-bytes-aside-went-over-the-limit.md) | setting bytes aside took a host far over its `--space` | fixed |
| [B372](b372-a-steady-pipe-outlasted-the-timeout.md) | a pipe that took each line within 10 ms outlasted `--timeout` and SIGTERM | fixed |
| [B373](b373-a-large-store-hung-with-few-descriptors.md) | a large store hung if the client had fewer connections than the file has hosts | fixed |
| [B374](b374-remove-took-the-files-beside-a-linked-config.md) | `put --remove` took the files beside a config that was named through a link | fixed |
| [B380](b380-trash-of-a-group-that-a-backup-lists.md) | a backup that listed some of a group's files hid the rest in the trash | fixed |
| [B381](b381-a-revoked-label-keeps-a-host-from-leaving.md) | after a lost catalog, `host leave` can wait for good on a shelf that the keepers no longer know | **partly fixed** |
| [B382](b382-unsealed-trash-on-an-earlier-version.md) | a leaving host of the earlier version keeps the files of its unsealed trash out of reach | fixed |
| [B383](b383-untrash-after-a-wrong-clock.md) | after one `untrash` from a clock that was ahead, and a lost catalog, hosts ignored the next | fixed |
| [B384](b384-overrule-unconfirmed-prints-no-steps.md) | `keeper announce --overrule` did not print the four steps if it timed out | fixed |
| [B390](b390-a-passing-read-error-counted-as-damage.md) | a read error that passed cost a lone member its catalog | fixed |
| [B391](b391-a-disk-quota-counted-as-damage.md) | a disk quota that was met as etcd started cost a lone member its catalog | fixed |
| [B392](b392-a-failed-write-as-etcd-starts-crashed-the-keeper.md) | a write that failed as etcd started crashed the keeper | fixed |
| [B393](b393-the-admins-word-went-by-the-wall-clock.md) | under a clock that was ahead, `end-wait` also gave up hosts that were lost later | fixed |
| [B394](b394-a-refused-host-warned-at-every-try.md) | a refused copy of a host logged its warning at every try | fixed |
| [B395](b395-a-cut-off-keeper-kept-its-stores.md) | a keeper that reached no host kept its share of the stores, and failed them | fixed |
| [B400](b400-a-rotten-version-byte.md) | a shelf with a rotten version byte was taken for a later version's | fixed |
| [B401](b401-a-dismissal-that-unban-did-not-lift.md) | `unban` did not lift a dismissal that a host had earned while it was leaving | fixed |
| [B410](b410-stores-at-once-took-the-room-for-repairs.md) | stores that came at once took the room that is kept for repairs | fixed |
| [B411](b411-restarting-keepers-and-a-holder-with-holes.md) | while keepers kept restarting, a holder that could not fill its holes kept them | fixed |
| [B412](b412-short-outages-filled-the-hosts-with-trash.md) | short outages filled every host with trash, and left no room for repairs | fixed |
| [B420](b420-put-followed-a-link-made-after-its-walk.md) | `put --remove` followed a link that was made after its walk | fixed |
| [B421](b421-stalled-connections-shut-a-gateway.md) | stalled connections shut everyone out of a gateway | fixed |
| [B422](b422-put-repeated-a-spoiled-store.md) | `put` repeated a store that had left all the copies that it may | fixed |
| [B423](b423-uploads-crowd-a-gateways-slow-uplink.md) | uploads at once crowd each other out of a gateway's slow uplink | fixed |
| [B424](b424-remove-deleted-a-mapped-file.md) | on an overlay, `put --remove` deleted a file that was mapped for writing | fixed |
| [B430](b430-stalled-reads-were-repeated.md) | a host that stalled every read and ignored some pings kept its seat past the deadline | fixed |
| [B431](b431-a-restore-crowds-a-slow-link.md) | on a very slow link, `get --list` can run out of three times the time that its bytes need | fixed |
| [B440](b440-no-keeper-whose-index-lacks-a-file-on-a-read-only-disk.md) | a keeper whose index lacked a file ended at once on a read-only disk | fixed |
| [B441](b441-a-full-host-cannot-repair-its-own-slot.md) | a damaged slot on a nearly full host is not repaired without a spare host | fixed |
| [B442](b442-a-purge-goes-over-the-limit-while-it-copies.md) | a purge takes a host over its `--space` while it copies | fixed |
| [B443](b443-remove-took-the-files-beside-a-link-in-a-chain.md) | `put --remove` took the files beside a link in the middle of a chain | fixed |
| [B450](b450-hosts-that-show-no-shelves-hold-up-each-restarted-keeper.md) | while keepers restarted in turn, k hosts that showed no shelves stopped all repair | fixed |
| [B460](b460-link-inside-the-folder.md) | `put --remove` followed a link that stayed inside its folder, even to the config | fixed |
| [B461](b461-mappings-that-were-missed.md) | on an overlay, `put --remove` still missed some writers' mappings | fixed |
| [B462](b462-download-waits-for-a-body.md) | downloads that announced a body kept a gateway's turns | fixed |
| [B470](b470-trash-that-was-unreadable-at-first.md) | trash that was unreadable at a host's first inventory was never compared again | fixed |
| [B471](b471-unsealed-trash-under-a-revoked-label.md) | files in unsealed trash under a revoked label were denied after a restore | fixed |
| [B472](b472-seat-moved-before-the-first-inventory.md) | unsealed trash was not brought back if repair moved its seat first | fixed |
| [B480](b480-a-few-hosts-kept-fit-keepers-resting.md) | a few hosts kept fit keepers resting, so one with a full disk kept its work | fixed |
| [B490](b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md) | many outages of over five minutes fill the hosts' trash, and leave no room for repairs for a day | **partly fixed** |
| [B491](b491-small-early-rebuilds-took-the-room-for-losses.md) | early rebuilds of small shelves took the room that is kept for losses | fixed |
| [B510](b510-a-lone-member-deleted-what-it-could-not-read.md) | a lone member deleted a catalog that it could not read for a minute | fixed |
| [B511](b511-the-runbook-waited-for-ever.md) | the runbook's wait after a lost catalog never ended while a tenth of the seats were away | fixed |
| [B530](b530-a-slow-holder-was-not-asked.md) | a slow holder was taken to lack a file that it had, and lost its seat | fixed |
| [B531](b531-outages-dismissed-an-honest-host.md) | reads that a host missed in its outages dismissed it for a day | fixed |
| [B550](b550-put-followed-a-link-in-place-of-the-named-folder.md) | `put --remove` followed a link that took the place of the named folder, even to the config | fixed |
| [B560](b560-one-broken-link-stopped-a-keepers-repairs.md) | one broken link between a keeper and a host stopped repairs, and cost the host its seats | fixed |
| [B561](b561-a-keeper-that-could-not-be-called-kept-its-hosts.md) | a keeper that could not be called kept its hosts, which the others could not use | fixed |
| [B570](b570-crowded-groups-without-a-warning.md) | over n−k slots of a file were on one machine, and `status` did not warn | fixed |
| [B571](b571-a-batch-stored-whole-files-again.md) | every `put` of a folder stored its small files again while their oldest copy was not whole | fixed |
| [B572](b572-a-leaving-holder-made-a-second-copy.md) | a whole file was stored a second time if one of its holders was leaving | fixed |
| [B573](b573-stores-at-once-all-passed-admission.md) | stores that came at once all passed admission | fixed |
| [B580](b580-a-new-address-without-a-quorum.md) | without a quorum, a host that changed its address could not be read from | fixed |
| [B581](b581-a-failed-store-after-a-lost-catalog.md) | after a lost catalog, what a failed store left cannot be purged | **open** |
| [B582](b582-no-start-with-new-flags-on-a-full-disk.md) | a host did not start with new flags on a full or read-only disk | fixed |
| [B583](b583-wrong-advice-on-a-read-only-disk.md) | on a read-only disk, `host leave` told its owner to be another user | fixed |
| [B584](b584-a-copy-that-fills-holes.md) | a folder that was moved by a copy that fills holes stayed over `--space` | fixed |
| [B590](b590-a-repair-in-place-counts-its-pages-twice.md) | a repair in place needs more free disk than it writes | fixed |
| [B591](b591-untrash-drops-half-of-a-slot-purged-twice.md) | `untrash` deletes half of a slot whose purge the previous release finished | fixed |
| [B600](b600-safe-to-switch-off-with-a-holes-only-slot.md) | `host leave` called a host safe to delete while its trash had one of a file's last k slots | fixed |
| [B601](b601-verify-believed-a-keeper-that-was-cut-off.md) | `verify` called whole files `unavailable` while one keeper was cut off from the others | fixed |
| [B602](b602-a-crashed-node-stayed-down-under-systemd.md) | under its systemd unit, a node that crashed was never started again | fixed |
| [B603](b603-a-gateway-under-systemd-forgot-the-keepers.md) | under its systemd unit, a gateway forgot the keepers at each restart | fixed |
| [B604](b604-a-timeout-blamed-files-and-keepers.md) | a timeout on a healthy swarm blamed the keepers, or the file | fixed |
| [B610](b610-unread-trash-of-an-unknown-group.md) | unread trash of a group that the catalog had lost did not withhold `not_found` | fixed |
| [B611](b611-a-read-error-made-trash-seem-needless.md) | a passing read error made `host leave` call a needed host safe to delete | fixed |
| [B620](b620-the-judge-took-an-exchange-for-a-robbery.md) | the drill's judge took the undoing of a ring for a robbery | fixed |
| [B621](b621-the-check-judged-the-wrong-try.md) | the check judged the wrong try of a store | fixed |
| [B630](b630-true-file-beyond-a-lowered-shelf-size.md) | `purge --absent` struck out readable files after the shelf size had been lowered | fixed |
| [B640](b640-trash-gave-way-while-untrash-moved-it.md) | a purged file gave up its room while `untrash` was moving its slot | fixed |
| [B641](b641-trash-gives-way-to-a-repair-that-cannot-fit.md) | old trash gives way to a repair that cannot fit | fixed |
| [B642](b642-host-leave-outlasted-its-timeout.md) | `host leave` outlasted its `--timeout` while keepers came and went | fixed |
| [B643](b643-untrash-deleted-a-whole-copy.md) | `untrash` deleted the whole copy of a damaged slot | fixed |
| [B644](b644-a-group-at-k-slots-waited-for-the-grace.md) | in a storm, a group that was down to k slots got only one rebuild within the grace | fixed |
| [B645](b645-stat-said-unavailable-for-a-keepers-link.md) | `stat` calls a readable file unavailable while a keeper is cut off from its hosts | fixed |
| [B650](b650-a-small-quota-kept-other-operators-out.md) | an operator with a small quota could keep the others out of an empty swarm | fixed |
| [B651](b651-unused-tickets-keep-other-operators-out.md) | an operator with no quota can keep the others out with stores that it does not finish | fixed |
| [B660](b660-a-relay-joined-a-stolen-key-to-any-service.md) | a relay joined a stolen keeper's key to any service, and went on after the key's removal | fixed |
| [B661](b661-a-host-was-blamed-for-a-paused-relay.md) | a host was blamed for a paused relay | fixed |
| [B662](b662-a-keeper-that-could-call-no-other-kept-its-groups.md) | a keeper that could call no other kept its groups, and did not repair them | fixed |
| [B670](b670-short-silences-kept-a-host-gone.md) | short silences kept a host that had come back gone | fixed |
| [B671](b671-read-errors-made-trash-count-as-lost.md) | read errors made a host report its trash as lost | fixed |
| [B680](b680-flags-of-a-count-never-saved.md) | with `--count`, flags that were given on a full disk were lost at the next start | fixed |
| [B690](b690-a-leaving-host-waited-hours-after-one-late-move.md) | a leaving host waited for hours after one late move | fixed |
| [B691](b691-split-keepers-all-kept-their-work.md) | keepers that were split into parts all kept their work, and repair stopped | fixed |
| [B692](b692-no-seat-behind-a-cut-link-after-a-failed-read.md) | a host that had once failed readers got no seat from a keeper that could not reach it | fixed |
| [B695](b695-slow-hosts-held-up-a-restore.md) | a few files on slow hosts held up the rest of a restore for minutes | fixed |
| [B696](b696-sixteen-stuck-files-stop-a-restore.md) | files on very slow hosts can hold up the rest of a `get --list` | **partly fixed** |
| [B697](b697-put-stored-the-config-from-standard-input.md) | `put -` stored the config if standard input was redirected from it | fixed |
| [B700](b700-two-keepers-that-could-call-no-other-both-worked.md) | two keepers that could call no other both kept their work, and repair stopped | fixed |
| [B701](b701-an-unfinished-repair-had-true-files-struck-out.md) | `purge --absent` struck out true files that a repair had yet to copy | fixed |
| [B705](b705-old-trash-gives-way-after-a-failed-untrash.md) | old trash can give way while `untrash` waits to try again | fixed |
| [B710](b710-unreadable-slots-in-the-trash.md) | read errors in only the slots of a trashed shelf made a file `not_found` | fixed |
| [B711](b711-unreadable-shelves-left-out-of-an-inventory.md) | hosts that could not open their shelves counted as heard | fixed |
| [B712](b712-untrash-deleted-a-damaged-copy.md) | `untrash` deleted a damaged copy that had the pages which its slot lacked | fixed |
| [B720](b720-status-said-that-stores-are-taken-with-no-quorum.md) | `status` said that stores are taken while the keepers had no quorum | fixed |
| [B721](b721-hosts-with-no-label-were-called-a-region.md) | `status` said that files would be lost with the region of hosts that have no label | fixed |
| [B722](b722-verify-json-outlasts-its-timeout.md) | `verify --json` of a long list ends after its timeout, if its output is slow | **partly fixed** |
| [B730](b730-hosts-that-answer-only-probers.md) | hosts with over a third of the seats can stop all repair | fixed |
| [B731](b731-a-league-after-a-lost-catalog.md) | after a lost catalog, k hostile hosts can give an honest host's seat to an accomplice | **limit** |
| [B732](b732-one-host-withholds-not-found.md) | one host can make an ID that was never stored `unavailable` | **limit** |
| [B733](b733-revoked-hosts-after-a-lost-catalog.md) | after a lost catalog, revoked hosts were never read again | fixed |
| [B734](b734-storms-heal-later-than-the-forecast.md) | a swarm that is filled to its limit heals a sudden loss a fifth later than its forecast | fixed |
| [B735](b735-a-slow-opening-lets-a-second-sender-in.md) | a file that a crowd stores was kept twice if its group was slow to open | fixed |
| [B740](b740-a-handover-through-a-chain-of-strays.md) | a handover through a chain of strays could put a file on one host fewer | fixed |
| [B741](b741-a-called-off-rebuild-was-not-read.md) | readers were not told of a rebuilt shelf whose move had been called off | fixed |
| [B742](b742-a-damaged-index-without-a-quorum.md) | a keeper without a quorum did not fill its damaged index | fixed |
| [B743](b743-a-free-hosts-downtime-was-forgotten.md) | a free host's downtime was forgotten after a full catalog | fixed |
| [B744](b744-a-brief-silence-after-a-lost-catalog.md) | after a lost catalog, a brief silence could cost a host a seat | fixed |
| [B750](b750-a-new-hole-hid-the-age-of-a-loss.md) | a new hole hid the age of a lost shelf, so `status` warned late | fixed |
| [B751](b751-repair-waited-for-hosts-that-had-earned-a-ban.md) | a repair waited for older hosts that had earned a ban, while an honest host was free | fixed |
| [B752](b752-probers-that-say-they-reach-dead-hosts.md) | after a large loss, hosts that say they reach the dead ones can delay or stop repair | fixed |
| [B753](b753-a-mostly-down-host-gives-a-loss-a-new-date.md) | a slot that is rebuilt on a mostly-down host gets a new date, so `status` warns late | fixed |
| [B754](b754-a-false-date-makes-founders-newcomers.md) | on a network's first day, a group with a false date makes every host a newcomer | fixed |
| [B760](b760-dropped-connections-held-up-a-read.md) | after a router forgot a client's connections, a read waited six minutes and failed | fixed |
| [B761](b761-a-long-list-could-not-be-looked-up-on-a-slow-link.md) | on a slow link, `verify` of a long list said that no keeper could answer | fixed |
| [B762](b762-a-slow-link-had-duplicates-stored-again.md) | on a slow link, files that the swarm had were stored again | fixed |
| [B763](b763-a-name-can-lead-a-keeper-to-a-private-address.md) | a host's name can lead a keeper to a private address | fixed |
| [B765](b765-a-restore-crowds-a-link-with-a-short-queue.md) | a restore crowded a slow link whose router has a short queue | fixed |
| [B766](b766-slower-keepers-keep-stuck-files-from-giving-way.md) | once the keepers answer 50 ms slower, files on silent hosts stop a restore again | fixed |
| [B767](b767-a-bad-start-leaves-a-restore-crowding-its-link.md) | a restore that starts on a slow, busy link runs at half speed to its end | **partly fixed** |
| [B768](b768-a-restore-that-times-out-prints-every-file-left.md) | a restore that runs out of time prints a line for every file that is left | fixed |
| [B770](b770-a-gone-host-returned-behind-a-broken-link.md) | a gone host that came back behind one broken link stayed gone, and `stat` called readable files lost | fixed |
| [B771](b771-no-relay-to-a-host-whose-keeper-is-out-of-reach.md) | a keeper that was cut off from a host and from that host's keeper had no relay, and its repairs stopped | fixed |
| [B772](b772-keepers-split-one-way-into-halves.md) | keepers that were split one way into halves all kept their work, and repair stopped | fixed |
| [B773](b773-keepers-split-one-way-into-unequal-parts.md) | four or more keepers that are split one way all keep their work, and repair can stop | fixed |
| [B774](b774-a-host-that-only-resting-keepers-reach.md) | a host that only resting keepers reach cannot be used, and repair can stop | fixed |
| [B775](b775-a-keeper-that-is-split-off-calls-whole-files-unavailable.md) | a keeper that is split off from the others calls whole files unavailable | fixed |
| [B776](b776-keepers-that-are-two-relays-apart.md) | keepers that are two relays apart all keep their work, and repair can stop | fixed |
| [B780](b780-a-passing-read-error-destroys-a-purged-slot.md) | a passing read error in `purge` or `untrash` destroys a sound slot | fixed |
| [B781](b781-an-unreadable-log-hides-a-forgotten-file.md) | read errors in a shelf's log and list make a forgotten file `not_found` | fixed |
| [B782](b782-read-errors-on-seats-have-a-file-struck-out.md) | `purge --absent` strikes out a file whose holders have passing read errors | fixed |
| [B783](b783-an-unreadable-list-is-brought-back-for-ever.md) | trash with an unreadable packing list is brought back and dropped for ever | fixed |
| [B784](b784-a-failed-sync-needs-room-for-a-whole-shelf.md) | after one failed sync, a shelf stays lost if its host has no room for a copy | fixed |
| [B785](b785-late-files-give-way-behind-two-silent-ones.md) | behind two files on silent hosts, a restore gets no file from hosts that answer late | fixed |
| [B786](b786-a-restore-that-times-out-blames-the-keepers.md) | a restore that runs out of time says that no keeper could answer | fixed |
| [B787](b787-dropped-connections-fail-a-store.md) | after a router forgets a client's connections, its next store fails | fixed |
| [B790](b790-a-removal-that-is-cut-off.md) | a `keeper remove` that is cut off can leave the keeper at work | fixed |
| [B791](b791-an-unrecorded-set-in-the-invitation.md) | a change of keepers that is killed half-way can take effect unrecorded | fixed |
| [B792](b792-a-torn-first-page-in-untrash.md) | a power cut at the end of `untrash` could destroy a large purged slot | fixed |
| [B795](b795-revoked-hosts-after-the-wait-is-ended.md) | after a restore and `end-wait`, a file that only revoked hosts hold stays `not_found` | fixed |
| [B798](b798-a-blank-log-hides-a-forgotten-file.md) | a log and list that read as zeros make a forgotten file `not_found` | fixed |
| [B801](b801-hosts-were-listed-under-ipv6-alone.md) | hosts with IPv4 and IPv6 were listed under IPv6 alone | fixed |
| [B802](b802-a-host-wrote-beneath-its-missing-disk.md) | a host whose disk was missing wrote to the disk beneath | fixed |
| [B803](b803-a-restore-merged-two-names.md) | a restore exited 0 with one file for two names | fixed |
| [B804](b804-a-raised-k-denied-a-file.md) | after k was raised, an acknowledged file could be `not_found` | fixed |
| [B805](b805-get-never-tried-its-hosts-again.md) | `get --timeout` never tried its hosts again while a keeper was waiting for others | fixed |
| [B806](b806-free-space-in-the-wrong-unit.md) | free space was counted in the wrong unit | fixed |
| [B807](b807-a-crowd-took-hosts-past-their-memory.md) | a crowd of readers took hosts past 256 MiB | fixed |
| [B808](b808-a-long-chain-of-certificates.md) | a long chain of certificates made one connection hold 2.6 MiB | fixed |
| [B809](b809-nginx-cut-off-a-slow-download.md) | a slow download through nginx was cut off | fixed |
| [B810](b810-ipfs-formats-and-upnp-error-729.md) | the gateway ignored IPFS's formats, and a host gave up at UPnP's error 729 | fixed |
| [B811](b811-dev-waited-on-a-full-swarm.md) | `dev` never became ready on a swarm that was full | fixed |
| [B812](b812-https-proxy-was-ignored.md) | a client ignored HTTPS_PROXY | fixed |
| [B813](b813-finished-shelves-were-thrown-away.md) | a finished shelf was thrown away if the catalog could not be written just then | fixed |
| [B814](b814-many-hosts-rebuilt-one-large-shelf.md) | seventeen hosts rebuilt one large shelf, though the first was on time | fixed |
| [B815](b815-a-repair-short-of-processor-fed-itself.md) | short of processor, a small repair fed itself | fixed |
| [B816](b816-slow-hosts-lost-shelves-in-a-storm.md) | in a storm, honest hosts on slow links fell behind on their proofs and lost shelves | fixed |
| [B817](b817-the-quota-alarm-lasted-until-a-restart.md) | etcd's quota alarm stopped repair until all members were restarted | fixed |
| [B818](b818-folders-were-not-synced-on-windows.md) | syncing a folder did nothing on Windows | fixed |
| [B825](b825-an-invited-host-in-a-guests-seat.md) | with few invited hosts, an uninvited one can stay where an invited one should be, and `status` keeps warning | **open** |
| [B840](b840-unchecked-encodings.md) | an altered client can have bytes committed that are not its file, or wrong slots on hosts that lie for it | **limit** |
| [B845](b845-a-store-missed-its-own-key.md) | a store could include the operator's key if its path was given in another case | fixed |
| [B860](b860-a-shelf-too-large-to-rebuild-twice.md) | a lying host can delay the repair of a very large file from the first release | **open** |
| [B865](b865-old-guests-with-a-new-leak.md) | guests that were a day old took files as soon as an invitation leaked | fixed |
| [B866](b866-a-leak-and-its-guests-keep-a-file.md) | a leaked invitation and its guests kept over n−k seats after a short outage | fixed |
| [B867](b867-the-release-erases-a-loss.md) | one start of release 0f04413 gave a lost catalog `not_found` back | fixed |
| [B868](b868-an-old-folder-lists-stale-invitations.md) | an old copy of the network's folder called a closed network open | fixed |
| [B869](b869-guests-can-withhold-not-found.md) | guests that leave together can withhold `not_found` from a closed network | fixed |
| [B870](b870-lying-guests-stop-stores.md) | guests that give wrong fingerprints can stop every store of a closed network | fixed |
| [B871](b871-hosts-that-only-resting-keepers-reach.md) | a sound host loses its shelves if only keepers that have given up their work can reach it | fixed |
| [B885](b885-calls-keep-views-alive.md) | calls to frozen hosts kept whole views alive | fixed |
| [B886](b886-trash-questions-cut-operators-off.md) | hosts' questions about their trash cut operators off | fixed |
| [B887](b887-long-polls-fill-the-budget.md) | in a storm, moves' long polls ended the pings of slow hosts | fixed |
| [B888](b888-status-reads-every-seat.md) | each status read every seat | fixed |
| [B889](b889-joins-feed-themselves.md) | a rush of joins fed itself | fixed |
| [B890](b890-a-lost-catalog-outlasts-the-wait.md) | a large catalog took longer to rebuild than repairs waited | fixed |
| [B895](b895-limits-of-reads-without-keepers.md) | with no keeper, a reader misses hosts that have moved or only just joined | **open** |
| [B900](b900-a-moments-rollback-hides-one-version.md) | if every keeper's disk goes back by less than a minute, a name can lose its one latest version with no warning, if that version's hosts are away | fixed |
| [B901](b901-two-versions-with-the-highest-number.md) | without the catalog, a name's highest version cannot be told from one that was never committed | fixed |
| [B902](b902-a-revoked-key-and-hostile-hosts.md) | hostile hosts can show versions that a revoked operator's key has signed, if its name was lost or resumed | fixed |
| [B905](b905-late-shares-in-a-storm.md) | a host could lose a shelf because a storm's rebuilders filled its queue | fixed |
| [B915](b915-a-store-blamed-replacement-hosts.md) | a store blamed the hosts that had replaced those which failed it | fixed |
| [B925](b925-an-overtaken-order-backs-off-its-host.md) | a host that refused an out-of-date rebuild order was backed off as if it had failed | fixed |
| [B935](b935-a-front-forgets-unfinished-uploads.md) | the S3 server forgets its unfinished multipart uploads when it restarts | **open** |
| [B940](b940-guests-on-both-sides-of-a-partition.md) | guests that answered both sides of a partition had an acknowledged file denied | fixed |
| [B945](b945-a-number-above-the-head-was-read.md) | `NAME@N` gave a version that was never committed, although the keepers had a quorum | fixed |
| [B946](b946-a-version-read-with-no-keeper-can-change.md) | a name's highest version, read while the keepers have no quorum, can be replaced once they are back | fixed |
| [B947](b947-ls-hid-why-the-highest-version-failed.md) | with no keeper, `ls` did not name a highest version that it had found but could not list | fixed |
| [B948](b948-a-file-that-changed-between-its-parts.md) | a file that changed between two of its parts was acknowledged as a mix of both states | fixed |
| [B949](b949-a-very-large-file-that-changes-unseen.md) | a file of over 4 GiB that changed during `put` was acknowledged as a mix of its states | fixed |
| [B970](b970-one-lucky-read-ended-a-complaint.md) | a host that seldom served could outlast the deadline by one lucky read | fixed |
| [B1010](b1010-renewals-fail-behind-a-busy-leader.md) | keepers lost their sessions while etcd's leader was busy | fixed |
| [B1011](b1011-handshakes-for-callers-that-had-left.md) | an abrupt start of all hosts still fed itself | fixed |
| [B1012](b1012-the-last-seats-were-rebuilt.md) | the last seats of a lost catalog were rebuilt, though their hosts had them | fixed |
| [B1013](b1013-lists-came-one-at-a-time.md) | after a lost catalog every keeper fetched every packing list from a host | fixed |
| [B1014](b1014-surplus-guests-were-walked.md) | the warning of surplus guests had each report walk most groups | fixed |
| [B1015](b1015-every-keeper-ordered-every-host.md) | at the start of a storm every keeper sent every host an order | fixed |
| [B1016](b1016-a-keeper-behind-never-enrolled.md) | a keeper whose member of etcd was behind could enrol no host | fixed |
| [B1017](b1017-claims-were-dropped-when-etcd-was-slow.md) | claims to seats were dropped when etcd was slow | fixed |
| [B1018](b1018-long-polls-kept-their-half.md) | long polls kept their half of a budget that was full | fixed |
| [B1019](b1019-slow-hosts-robbed-in-the-targets-storm.md) | slow hosts lost shelves in a storm of 40,000 hosts | fixed |
| [B1040](b1040-a-mapping-was-missed-on-an-overlay.md) | on an overlay, `put --remove` could miss a program that writes through a mapping | fixed |
| [B1041](b1041-a-removed-key-took-an-unheard-hosts-seat.md) | a removed key's label took the seat of a host that a keeper had not heard yet | fixed |
| [B1042](b1042-trash-was-emptied-before-an-inventory.md) | a host that had just started could free a file's last slots from its trash | fixed |
| [B1050](b1050-a-commit-note-on-one-keepers-word.md) | a version got its commit note on one keeper's word | fixed |
| [B1051](b1051-offers-waited-behind-a-whole-queue.md) | an offer waited behind all of another operator's | fixed |
| [B1052](b1052-a-note-was-saved-many-times.md) | a host saved a commit note once for each call that came at the same time | fixed |
| [B1053](b1053-restarted-hosts-keep-a-try-that-was-given-up.md) | hosts that restart keep a try that was given up, as a spare copy | fixed |
| [B1054](b1054-slow-joins-lengthened-the-wait-for-a-ping.md) | slow joins made stores wait half a minute for a silent host | fixed |
| [B1100](b1100-a-host-keeps-a-false-limit.md) | a host that finds its own limit can take a trickle for it, and is slow to learn better | fixed |
| [B1130](b1130-proofs-wait-behind-rebuilders-at-the-disk.md) | a proof waited behind rebuilders at the disk, and cost an honest host a shelf | fixed |
| [B1131](b1131-a-storm-excuses-only-hosts-whose-pings-are-late.md) | one late read in a storm cost a slow host a shelf, because its pings were prompt | fixed |
| [B1132](b1132-storms-on-real-machines-outlast-the-forecast.md) | where hosts' kernels use BBR and their disks are not the limit, a storm takes a quarter longer than its forecast | fixed |
| [B1140](b1140-a-claim-came-before-its-host.md) | a claim that came before its host's record was dropped | fixed |
| [B1142](b1142-challenges-of-frozen-hosts-ended-pings.md) | challenges of frozen hosts ended the pings of slow ones | fixed |
| [B1160](b1160-a-mostly-silent-host-voided-every-check.md) | a host that went silent at each read could void every check | fixed |
| [B1161](b1161-a-restart-gave-a-loss-a-later-date.md) | a keeper's restart gave a new loss a later date | fixed |
| [B1162](b1162-two-failing-seats-stopped-their-groups-repair.md) | two seats that kept failing stopped the repair of the rest of their group | fixed |
| [B1163](b1163-dead-hosts-hid-that-a-keeper-was-cut-off.md) | hosts that were down hid that a keeper was cut off from others | fixed |
| [B1164](b1164-one-refuser-stopped-stores-in-a-small-closed-network.md) | one host that refused shelves stopped stores in a small closed network | fixed |
| [B1165](b1165-a-stuck-stray-kept-unproved-uploads.md) | a stray that had to stay kept a vanished client's slots too | fixed |
| [B1166](b1166-short-turns-kept-a-reader-from-slow-hosts.md) | short turns at two copies kept a reader from its slow hosts | fixed |
| [B1200](b1200-parts-fetched-ahead-were-not-checked-again.md) | parts that were fetched ahead came back from the disk unchecked | fixed |
| [B1220](b1220-jitter-had-groups-opened-one-after-another.md) | hosts that jittered had groups opened one after another | fixed |
| [B1221](b1221-a-silent-host-was-named-again.md) | a keeper named a silent host again, and the client made a copy of its own | fixed |
| [B1290](b1290-a-burst-of-pings-ended-a-slow-hosts.md) | a burst of pings ended one of a slow host's | fixed |
| [B1300](b1300-an-uncommitted-store-was-said-to-be-stored.md) | an error said that a keeper had called a file stored, when none had been asked | fixed |
| [B1301](b1301-an-own-copy-over-a-regions-share.md) | an operator's own copy could exceed a region's share, and `status` did not warn | fixed |
| [B1302](b1302-a-young-swarm-did-not-pace-a-flood.md) | a swarm paced no stores until it had sealed a group | fixed |
| [B1303](b1303-several-fetches-found-each-silent-host.md) | when several hosts went silent, many fetches had to find that out | fixed |
| [B1310](b1310-a-move-onto-the-seats-own-shelf-lost-its-assignment.md) | a move that was called off left the seat's own shelf without its assignment | fixed |
| [B1311](b1311-restarts-and-a-scan-add-up.md) | under a keeper that keeps restarting, a silence and a recovery scan added up to over a deadline | fixed |
| [B1312](b1312-a-slot-that-is-erased-before-its-host-vanishes.md) | a slot that is erased shortly before its host vanishes is dated from the silence | fixed |
| [B1313](b1313-a-second-loss-goes-by-the-first-waits-tally.md) | if the catalog is lost again before `end-wait`, stores wait for hosts whose seats have since moved | fixed |
| [B1314](b1314-a-moving-seat-counted-twice.md) | in a network's first day, one seat's move held up the rest of its group | fixed |
| [B1315](b1315-rare-mixes-of-faults.md) | under rare mixes of faults, a repair or a warning is late, a store waits, or an honest host loses a seat | fixed |
| [B1401](b1401-overrule-forgot-a-code.md) | `--overrule` forgot a code, and a recovery then dropped its files | fixed |
| [B1402](b1402-abandoned-s3-write-lands-later.md) | an S3 write whose caller had gone landed over a later one | fixed |
| [B1403](b1403-copy-undoes-a-put.md) | a copy of a key onto itself undid a confirmed PUT | fixed |
| [B1404](b1404-s3-request-half-understood.md) | a request that the front did not understand was taken for a plain write | fixed |
| [B1405](b1405-aborted-upload-overwrites.md) | an aborted upload overwrote its key | fixed |
| [B1406](b1406-confirmed-put-in-no-version.md) | confirmed writes to one key were in no version | fixed |
| [B1407](b1407-a-resumed-download-mixed-two-objects.md) | a resumed download was half of one object and half of another | fixed |
| [B1408](b1408-the-gateway-hid-files-with-a-colon.md) | the gateway said 404 to rclone for a file with a colon in its name | fixed |
| [B1409](b1409-hosts-that-never-answered-counted-as-heard.md) | restored keepers counted hosts that had never answered as heard | fixed |
| [B1410](b1410-fewer-members-lost-the-catalog.md) | going to fewer members lost the catalog | fixed |
| [B1411](b1411-older-files-went-by-the-new-code.md) | after a change of code, older files were placed and judged by the new one | fixed |
| [B1412](b1412-revoke-took-the-wrong-key.md) | `operator revoke NAME` revoked the replacement of a stolen key | fixed |
| [B1413](b1413-abandoned-stores-hid-a-slot.md) | with no keeper, four abandoned stores hid a whole file | fixed |
| [B1414](b1414-a-name-that-could-not-be-restored.md) | `put --name` made a name that could not be restored | fixed |
| [B1415](b1415-writes-confirmed-on-lost-data.md) | writes were confirmed on top of lost data | fixed |
| [B1416](b1416-object-dated-too-late.md) | a sync never sent a file that was rewritten during its store | fixed |
| [B1417](b1417-private-data-was-published.md) | keys, and objects that were put as private, were published | fixed |
| [B1418](b1418-a-checker-missed-a-second-copy.md) | files seemed to be acknowledged with a slot missing | fixed |
| [B1420](b1420-a-node-died-with-its-logs-reader.md) | a node died or hung with the reader of its log | fixed |
| [B1421](b1421-a-slow-last-source-stopped-repair.md) | a file at k slots, with one of them on a slow host, was never rebuilt | fixed |
| [B1422](b1422-a-trickling-host-was-caught-late-in-a-storm.md) | in a storm, a host that trickled to its readers was caught too late, with no warning | fixed |
| [B1423](b1423-a-restart-robbed-a-slow-host.md) | a slow, honest host lost its shelves by restarting | fixed |
| [B1424](b1424-a-slow-successor-stopped-a-handover.md) | `host leave` did not end if the successor uploaded slowly | fixed |
| [B1425](b1425-a-stolen-key-moves-a-seat.md) | a stolen keeper's key can have an honest host replaced | **open** |
| [B1426](b1426-reads-hang-among-slow-and-lossy-hosts.md) | with many hosts damaged or slow at once, a read can hang and a slow host can lose a shelf | **partly fixed** |
| [B1430](b1430-a-second-resume-reuses-numbers.md) | a second resume took the numbers of a forgotten one | fixed |
| [B1431](b1431-ls-omits-names.md) | `ls` left names out after a brief rollback | fixed |
| [B1432](b1432-a-restart-ends-a-name.md) | a plain restart ended a name that had needed no resume | fixed |
| [B1433](b1433-a-late-host-undoes-a-recovery.md) | one late host undid a recovery | fixed |
| [B1434](b1434-a-lost-version-ends-a-name.md) | a name whose latest version was lost could not be written again | fixed |
| [B1435](b1435-hosts-that-left-end-not-found.md) | hosts that left an empty network properly ended `not_found` | fixed |
| [B1436](b1436-a-flipped-bit-stopped-etcd.md) | one flipped bit kept a lone keeper from starting etcd | fixed |
| [B1440](b1440-one-full-host-stopped-all-stores.md) | one full host stopped all stores in a network of few machines | fixed |
| [B1441](b1441-a-hosts-restart-locked-an-operator-out.md) | one host's restart locked an operator out | fixed |
| [B1442](b1442-slow-writer-starves.md) | a slow writer of a name starved beside a steady one | fixed |
| [B1443](b1443-members-used-a-proxy.md) | members sent raft through `HTTPS_PROXY` | fixed |
| [B1444](b1444-settings-that-could-not-be-read-again.md) | commands saved settings that they could not read again | fixed |
| [B1445](b1445-front-has-no-bounds.md) | an S3 front had no bound on its memory, and idle connections filled it | fixed |
| [B1446](b1446-four-false-reports.md) | `stat`, `status` and `/readyz` said what they did not know | fixed |
| [B1447](b1447-traffic-was-not-kept-to.md) | a host took far more than its `--traffic` could serve | fixed |
| [B1448](b1448-a-lost-part-was-over-quota.md) | a lost part could not be stored again, though the quota had room for it | fixed |
| [B1449](b1449-shipped-settings-cut-off-large-stores.md) | the shipped nginx settings and image cut off large stores | fixed |
| [B1450](b1450-nodes-passed-their-bounds-on-memory.md) | a gateway passed 512 MiB on an object of 10,000 parts | fixed |
| [B1451](b1451-put-remove-outlasted-sigterm.md) | `put --remove` outlasted SIGTERM by minutes | fixed |
| [B1452](b1452-a-long-path-could-not-be-read-over-http.md) | a long path could not be read through a gateway or an S3 front | fixed |
| [B1453](b1453-repeated-complete-denied.md) | a repeated Complete denied a stored upload | fixed |
| [B1454](b1454-a-host-passed-its-space.md) | a host passed `--space` on XFS, and stayed over a lowered one | fixed |
| [B1455](b1455-a-full-disk-deleted-a-download.md) | a full disk deleted a download that could be resumed | fixed |
| [B1456](b1456-small-files-took-too-much-of-the-link.md) | restores of small files took too much of the link | fixed |
| [B1500](b1500-a-long-page-got-500.md) | a page of an S3 listing with long keys got 500 | fixed |
| [B1501](b1501-copies-and-proxied-uploads-were-dated-late.md) | a sync kept stale bytes after a slow copy, or behind a proxy that buffers | fixed |
| [B1502](b1502-a-keys-date-went-back.md) | `wget -N` stayed stale, and the gateway spliced, after a slow upload replaced a quick one | fixed |
| [B1503](b1503-a-complete-wrote-twice.md) | a Complete that was repeated after a 503 undid a later write | fixed |
| [B1504](b1504-complete-confirmed-a-lost-part.md) | Complete can confirm an upload of over 1 GiB whose part has just been lost | fixed |
| [B1505](b1505-a-copy-waited-for-a-paused-host.md) | one paused host held up each S3 copy for a minute | fixed |
| [B1506](b1506-a-copy-downloaded-old-hosts-slots.md) | with hosts of 0.1.0, an S3 copy could download every slot | fixed |
| [B1520](b1520-a-broken-index-looked-whole.md) | an index that broke off looked whole over HTTP/1.0 | fixed |
| [B1521](b1521-a-hung-disk-outlasts-the-timeout.md) | a hung file system or a stopped terminal outlasted `--timeout` | fixed |
| [B1522](b1522-unchanged-files-were-charged-again.md) | while one of their hosts is down, `put --name` can send and charge unchanged files again, or time out on them | fixed |
| [B1523](b1523-a-killed-remove-stored-its-own-names.md) | a killed `put --remove FILE` can leave the file under a hidden name, and then fails when it is run again | fixed |
| [B1524](b1524-verify-spent-its-time-on-one-host.md) | `verify --timeout` exited 4 for a readable file while one holder was paused | fixed |
| [B1525](b1525-an-md5-of-other-bytes.md) | `put --name` gave a file that changed the MD5 of other bytes | fixed |
| [B1526](b1526-rclone-emptied-a-folder-with-a-colon.md) | `rclone sync` from the gateway emptied a folder with a colon in its name | fixed |
| [B1540](b1540-leave-trusted-an-unmounted-disk.md) | `host leave` called a folder safe to delete without seeing its shelves | fixed |
| [B1541](b1541-revoke-left-a-later-invitation.md) | `invitation revoke` left a later invitation of the same name working | fixed |
| [B1542](b1542-a-killed-init-could-not-be-repeated.md) | a killed `init` could not be run again | fixed |
| [B1543](b1543-an-older-folder-revoked-a-keeper-unchecked.md) | an older copy of the network's folder revoked a keeper with no check | fixed |
| [B1544](b1544-an-older-folder-handed-out-a-revoked-invitation.md) | an older copy of the network's folder handed out a revoked invitation | fixed |
| [B1545](b1545-a-killed-operator-add-left-an-unrecorded-key.md) | a killed `operator add` could not be run again, and left a key with no record | fixed |
| [B1546](b1546-names-of-a-successors-id-passed-on-nothing.md) | `--names-of` with a successor's ID passed on no names | fixed |
| [B1560](b1560-a-shelf-being-built-was-no-source.md) | a group below k did not use the shelves that a stopped keeper had had rebuilt | fixed |
| [B1561](b1561-restarts-hide-the-age-of-an-outage.md) | while no host answers, each restart of the keepers hid how long the hosts had been away | fixed |
| [B1562](b1562-a-ban-gave-refused-losses-a-new-date.md) | a ban gave a new date to the losses that a full catalog had refused | fixed |
| [B1563](b1563-a-stolen-keys-mark-expired-true-permits.md) | after a stolen key was removed, hosts took true permits for expired | fixed |
| [B1564](b1564-exchanged-seats-after-a-restore.md) | after a restore, two hosts that had exchanged seats rebuilt their old shelves | fixed |
| [B1565](b1565-a-damaged-slot-is-fetched-twice.md) | a nearly full host downloads its badly damaged slot twice, which can make the repair late | **partly fixed** |
| [B1566](b1566-no-repair-with-no-free-block.md) | a host whose disk has not one free block cannot mend its slot | fixed |
| [B1567](b1567-a-new-holder-that-vanishes-hides-an-old-loss.md) | `status` did not warn of an old loss whose new host vanished at once | fixed |
| [B1580](b1580-a-short-list-of-names.md) | the list of names was short during a recovery (C5) | fixed |
| [B1581](b1581-a-backup-beside-a-catalog-that-was-lost-before.md) | a catalog that had been lost before took no notice of versions that its backup wrote | fixed |
| [B1582](b1582-stores-wait-once-most-witnesses-are-gone.md) | if over a third of the oldest hosts go at once, and over half in all, stores wait for them or for the admin | **limit** |
| [B1583](b1583-a-brief-contact-lets-a-backup-store.md) | after a few seconds of contact with the hosts, restored keepers took files that the old ones denied | fixed |
| [B1584](b1584-a-late-host-with-a-later-mark.md) | a late host that alone had heard of a lost catalog's last restart undid the recovery | fixed |
| [B1585](b1585-an-old-keeper-undoes-a-resume.md) | one keeper of 779d6422 made resumed names unavailable | fixed |
| [B1586](b1586-status-omits-skipped-versions.md) | `status` did not tell of a version that a resume had passed over | fixed |
| [B1587](b1587-an-old-client-blames-its-connection.md) | after a resume, a client of 779d6422 was told to check its connection | fixed |
| [B1601](b1601-a-lost-catalog-forgets-quotas.md) | with over about 10,000 operators, a lost catalog forgets the quotas of those that have stored least | **partly fixed** |
| [B1602](b1602-old-keepers-read-no-age-as-just-now.md) | in a rolling upgrade, old keepers could say a false `not_found` | fixed |
| [B1620](b1620-a-busy-processor-hid-a-slow-disk.md) | a keeper with no session named a busy processor, and not its slow disk | fixed |
| [B1621](b1621-a-host-that-no-keeper-reaches-is-replaced.md) | a sound host is replaced if no keeper can reach it for long | **open** |
| [B1622](b1622-holders-that-only-keepers-miss.md) | `stat` called a readable file `lost` while keepers were cut off from most of its hosts | fixed |
| [B1623](b1623-a-stall-at-the-end-of-a-long-cut.md) | a sound host was said to stall just as a long cut of the keepers ended | fixed |
| [B1624](b1624-doubt-passed-over-slow-hosts.md) | a slow host lost its seats when the keepers were cut off from many hosts | fixed |
| [B1660](b1660-a-lost-catalog-that-is-full.md) | keepers could not say where a file was while their catalog was both lost and full | fixed |
| [B1661](b1661-a-restarted-member-needs-the-keepers-ports.md) | a member that restarted got no vote while it could not call the other keepers' main port | fixed |
| [B1662](b1662-a-store-waits-for-one-first-proof.md) | a store waits 30 seconds if a host goes silent just before its first proof | no bug |
| [B1663](b1663-a-long-stream-is-stored-twice.md) | a file of over 1.75 GiB from before release 0.1 is stored a second time from a pipe | **open** |
| [B1664](b1664-the-drill-failed-on-an-overloaded-machine.md) | on an overloaded machine, repairs were late, and replaced shelves went to the trash while another holder was silent | fixed |
| [B1665](b1665-kept-gives-a-false-alarm.md) | the drill's rule `kept` can blame a sound drop on a dead host that has no seat | fixed |
| [B1666](b1666-a-large-lost-catalog-comes-back-slowly.md) | a lost catalog of 24 million seats took 13 minutes to come back, with some needless rebuilds | no bug |
| [B1667](b1667-a-corrupt-file-system-hid-a-lost-slot.md) | a slot that a corrupt file system could not read stayed `held` | fixed |
| [B1669](b1669-replacing-a-member-stops-stores.md) | a change of members leaves the keepers with no quorum for a few seconds | **partly fixed** |
| [B1670](b1670-a-mostly-down-host-loses-its-seats.md) | a host that is down more than it is up is replaced, though each outage is under five minutes | **open** |
| [B1671](b1671-a-restart-keeps-a-vanished-clients-slot.md) | a host that is killed keeps the slot of a store whose client vanished, until a purge | **limit** |
| [B1672](b1672-a-slot-with-no-header-is-not-kept.md) | a slot that is damaged in three places can go to the trash with no check that another host has it | **limit** |
| [B1673](b1673-no-warning-of-a-region-over-its-share.md) | `status` did not warn of a region over its share until that region could take a file | fixed |
| [B1690](b1690-hosts-cut-from-each-other-are-dismissed.md) | hosts that only cannot call each other are dismissed for a day, up to all of them | fixed |
| [B1691](b1691-the-first-host-stops-all-stores.md) | a host that joins a new network first, and stops before others join, holds up every store | fixed |
| [B1692](b1692-guests-do-not-keep-names-going.md) | in a closed network with few invited hosts, losing n−k of them stops names and S3, however many others remain | **limit** |
| [B1693](b1693-emptied-witnesses-vouch-for-an-old-catalog.md) | if the keepers are restored without `--restored` and most hosts lose their disks, a name has an old version and newer files are `not_found` | fixed |
| [B1701](b1701-a-replaced-keeper-serves-an-old-version.md) | a keeper that was cut off and replaced gave an old version as the latest, and took writes | fixed |
| [B1702](b1702-etcd-stalls-in-the-largest-storms.md) | while a large loss among tens of thousands of hosts is repaired, stores can take ten seconds or more | **partly fixed** |
| [B1703](b1703-a-keeper-ran-out-of-ports.md) | a keeper ran out of ports in a storm | fixed |
| [B1704](b1704-hosts-and-keepers-may-pass-their-memory.md) | a host that is flooded in every way at once, or a keeper with 60 million files, can use more memory than promised | **partly fixed** |
| [B1705](b1705-admission-ignores-processors.md) | on machines that were short of processor, a flood of stores was queued, and starved fetches and repair | **partly fixed** |
| [B1706](b1706-a-destroyed-file-slowed-its-groups-repair.md) | one destroyed file slowed the repair of its whole group | fixed |
| [B1707](b1707-a-lost-catalog-forgets-who-chose-hosts.md) | a lost catalog forgot whose hosts an operator had chosen, and when a guest was invited | fixed |
| [B1711](b1711-a-member-with-no-descriptors.md) | a member with no descriptors died | fixed |
| [B1712](b1712-a-cut-off-keeper-replaced-hosts-while-others-were-down.md) | a keeper that was cut off from some hosts replaced their shelves while others were down | fixed |
| [B1713](b1713-an-honest-host-lost-seats-in-a-large-storm.md) | an honest host can be replaced while a very large loss is repaired | **open** |
| [B1714](b1714-unfinished-stores-pass-a-quota.md) | an altered client can pass its quota by leaving the same files unfinished again, or at each keeper | **partly fixed** |
| [B1715](b1715-joins-through-a-proxy.md) | a keeper behind a proxy calls private addresses that a joining host names | **limit** |
| [B1716](b1716-an-old-folder-undoes-a-revocation.md) | an old copy of the admin's folder could bring back a revoked invitation | fixed |
| [B1717](b1717-clients-do-not-check-the-limit-on-an-invitation.md) | a stolen keeper's key can put a whole file on one invitation's hosts | fixed |
| [B1808](b1808-end-wait-did-not-ask-about-old-keepers.md) | after a lost catalog, `end-wait` went on without most hosts and did not ask | fixed |
| [B1809](b1809-new-members-began-an-empty-catalog.md) | new members that started first began an empty catalog | fixed |
| [B1810](b1810-a-needless-restore-ended-not-found.md) | one needless `--restored` ended `not_found` for good | fixed |
| [B1811](b1811-an-early-copy-founded-a-second-catalog.md) | an early copy of the network's folder founded a second catalog with no question | fixed |
| [B1812](b1812-a-client-forgot-a-set-in-silence.md) | a client that could not save a newer set did not say so | fixed |
| [B1814](b1814-a-container-starts-on-an-empty-folder.md) | with Docker's `-v`, a host whose disk was missing could start as a new host in an empty folder | fixed |
| [B1815](b1815-a-revocation-ignored-room.md) | `invitation revoke` said "Nothing would stop" though the other invited hosts were too full | fixed |
| [B1818](b1818-a-private-invitation-as-an-argument.md) | a private invitation was accepted as an argument | fixed |
| [B1900](b1900-old-witnesses-were-never-told.md) | stores went on with new witnesses, though the old ones had never heard of the change | fixed |
| [B1901](b1901-revoking-hosts-ended-names.md) | revoking a third of the hosts at once stopped names and S3 for good | fixed |
| [B1902](b1902-witnesses-were-told-to-go.md) | `host leave` told a witness with no seat that it was safe, and names then stopped | fixed |
| [B1903](b1903-new-keepers-overlooked-the-old.md) | new keepers took stores beside the old ones, if new hosts joined a moment before any old one | fixed |
| [B1904](b1904-outages-passed-for-a-theft.md) | after outages of hosts, `status` warned of a stolen key | fixed |
| [B1905](b1905-keepers-waited-for-revoked-hosts.md) | keepers that restarted while revoked hosts still had seats waited for them for ever | fixed |
| [B1906](b1906-one-machine-had-a-third-of-the-witnesses.md) | the loss of one machine with many hosts stopped all names | fixed |
| [B1907](b1907-emptied-witnesses-still-vouched.md) | a witness that had lost its disk could still vouch for an old catalog, or for replaced keepers | fixed |
| [B1920](b1920-a-fault-at-the-commit-leaves-a-second-copy.md) | a keeper or host that fails just before a store's commit can leave a second copy | **partly fixed** |
| [B1940](b1940-false-holes-cost-a-slow-host-its-seat.md) | under restored keepers, a slow host lost a seat for files that it had | fixed |
| [B1941](b1941-a-fast-clock-kept-hosts-new.md) | hosts that joined while a keeper's clock was fast stayed newcomers, and stores stopped | fixed |
| [B1942](b1942-a-proof-from-before-the-file.md) | `stat` gave a last proof from before the file was stored | fixed |
| [B1943](b1943-a-dismissal-was-dated-late.md) | the shelves of a host that failed its readers were dated from its second verdict | fixed |
| [B1944](b1944-a-test-counted-callers-that-were-not-accepted.md) | the test of a keeper's descriptors failed at random | fixed |
| [B1960](b1960-the-reserve-was-given-away-or-not-used.md) | a host on a full disk gave its reserve away after a kill, and did not use it when inodes ran out | fixed |
| [B1980](b1980-status-counted-on-hosts-that-refuse-shelves.md) | `status` said that stores were taken while hosts refused every new shelf | fixed |
| [B1981](b1981-ban-of-a-healthy-host-succeeded.md) | `ban` of a host whose ban did not wait exited 0, and banned nobody | fixed |
| [B1982](b1982-revoked-keys-were-listed-as-live.md) | after a restore, `operator list` showed revoked keys as live | fixed |
| [B1983](b1983-a-successor-had-no-quota.md) | `operator add --names-of` gave the new key no quota | fixed |
| [B1984](b1984-on-windows-a-keeper-exits-when-etcd-fails.md) | on Windows, a keeper whose etcd has failed exits | **open** |
| [B1985](b1985-only-n-hosts-have-room.md) | where only n hosts have room, stores are taken though a loss could not be repaired | **limit** |
| [B1986](b1986-an-emptied-keeper-went-by-the-old-members.md) | after a change of members, a keeper with an old or empty disk went by the old members | fixed |
| [B2000](b2000-a-waiting-file-undid-its-later-bytes.md) | `put --name` put a small file's old bytes over newer ones | fixed |
| [B2001](b2001-an-abandoned-write-undid-an-unchanged-put.md) | an abandoned write landed over a later `put --name` of unchanged bytes | fixed |
| [B2002](b2002-a-short-timeout-archived-nothing.md) | `put --name` with a short timeout archived nothing, and was charged each time | fixed |
| [B2003](b2003-packs-used-up-the-quota.md) | `put --name` used up a quota, and stored no file | fixed |
| [B2004](b2004-a-go-copy-of-a-lost-key.md) | `Change.From` copied a lost file over a sound key | fixed |
| [B2005](b2005-new-bytes-kept-old-sums.md) | a Go program's new bytes kept the ETag and checksum of the old | fixed |
| [B2006](b2006-a-write-waited-by-anothers-deadline.md) | `Name.Apply` waited by another caller's deadline | fixed |
| [B2007](b2007-a-write-landed-with-no-unsure-error.md) | a write that timed out could land with no `UnsureError` | fixed |
| [B2008](b2008-not-modified-after-a-second-put.md) | a front can say 304 of a key that was replaced within a second, if release 0.1.0 wrote to the name in that second | fixed |
| [B2009](b2009-get-rate-comes-in-bursts.md) | `get --rate` holds only on average, and takes the whole link for a few MiB at a time | fixed |
| [B2010](b2010-a-revocation-voided-true-versions.md) | `operator revoke` made true versions unreadable by their numbers | fixed |
| [B2011](b2011-a-restart-after-a-new-set-pauses-stores.md) | stores waited a minute or more if all keepers restarted just after `code` or `keeper add` | fixed |
| [B2012](b2012-a-late-host-after-a-lost-catalog.md) | after a lost catalog, a host whose shelf had no assignment lost its seat | fixed |
| [B2020](b2020-the-judges-excused-too-much.md) | the judges' excuses were wider than their reasons | fixed |
| [B2021](b2021-a-small-write-behind-a-proxy-is-dated-late.md) | behind a proxy that buffers, a slow S3 upload is dated late if its front has just restarted, so a sync can miss a rewrite | fixed |
| [B2040](b2040-a-quota-made-a-list-of-one-witness.md) | a quota that was set while the first host was alone let that host hold up every store | fixed |
| [B2041](b2041-a-quota-was-confirmed-too-soon.md) | a lost catalog forgot a quota that had just been confirmed | fixed |
| [B2042](b2042-upgraded-witnesses-lacked-the-charges.md) | after an upgrade, a lost catalog still forgot what operators had used | fixed |
| [B2043](b2043-a-crowd-too-small-to-fill-the-links.md) | the test of fetching parts ahead failed now and then | fixed |
| [B2050](b2050-new-keepers-that-meet-only-new-hosts.md) | replaced keepers denied new files, if they still ran and no old host reached the new ones | fixed |
| [B2051](b2051-two-silences-are-taken-for-one.md) | a host is replaced after two short outages, if its keeper restarted in between | **limit** |
| [B2060](b2060-stat-calls-a-copied-file-lost.md) | `stat` says `lost` of a file whose slots are on copies with no seat | fixed |
| [B2070](b2070-full-disk-ends-a-keeper-at-a-change.md) | a keeper with a full disk exited when the members changed | fixed |
| [B2071](b2071-one-old-folder-marks-the-catalog-lost.md) | a keeper's backup from before a change of members can make a sound catalog count as lost | **limit** |
| [B2072](b2072-emptied-hosts-stop-names.md) | names and S3 wait for the admin if half of a small network's hosts are away at once, and return with empty disks | **limit** |
| [B2100](b2100-a-damaged-note-made-the-best-log-lose.md) | after a change of members, damage to one small file made the newest catalog lose to an older one | fixed |
| [B2101](b2101-witnesses-whose-disks-hung.md) | witnesses whose disks hung stopped all stores, under a green status | fixed |
| [B2102](b2102-racing-names-passed-the-limit.md) | names that were made at once passed an operator's limit of 1,000 | fixed |
| [B2103](b2103-emptied-hosts-of-the-last-release-vouched.md) | a witness that ran release 0.1.0 still vouched for the catalog after it had lost its disk | fixed |
| [B2130](b2130-a-slow-clock-makes-newcomers-old.md) | a keeper's wrong clock could make new hosts count as old | fixed |
| [B2131](b2131-early-rebuilds-share-a-slow-source.md) | rebuilds are late if a file has only k sources, and their links are slow and unequal | **partly fixed** |
| [B2132](b2132-one-failure-ended-spreading.md) | a group was never spread to a host that had restarted during the move | fixed |
| [B2133](b2133-another-keepers-clock-dated-proofs.md) | if a keeper's clock was fast, `stat` could give too late a bound for a proof that the keepers have forgotten | fixed |
| [B2160](b2160-a-readable-file-was-called-lost.md) | `stat` said `lost` of a wrongly encoded file that `get` returns | fixed |
| [B2161](b2161-a-lagging-link-failed-plain-stores.md) | while a keeper's link lagged, one busy client's stores failed | fixed |
| [B2162](b2162-a-revoked-host-waited-to-leave.md) | `host leave` waited six hours on a revoked host | fixed |
| [B2163](b2163-a-second-revocation-looked-like-the-first.md) | a second `invitation revoke` revoked another ID, and did not say so | fixed |
| [B2164](b2164-the-last-release-could-not-read-the-folder.md) | after `operator add`, 0.1.0 could not read the network's folder | fixed |
| [B2190](b2190-an-abort-over-quota-was-refused.md) | after a Complete was refused over quota, the upload's Abort got 403 | fixed |
| [B2191](b2191-a-stopping-front-answered-500.md) | a front that stops answered 500 to the requests that it cut short | fixed |
| [B2192](b2192-put-name-dated-old-bytes-late.md) | `put --name` dated a file late, so a sync missed its rewrite | fixed |
| [B2193](b2193-put-name-spent-the-quota-and-named-nothing.md) | `put --name` spent the whole quota, and named few files or none | fixed |
| [B2194](b2194-put-name-sent-multipart-objects-again.md) | `put --name` sent again what S3 had uploaded in parts | fixed |
| [B2195](b2195-a-keepers-restart-charged-unchanged-files.md) | a `put --name` that began while the keeper restarted stored unchanged files again | fixed |
| [B2196](b2196-a-short-outage-gave-invalid-part.md) | Complete said `InvalidPart` of sound parts during a short outage | fixed |
| [B2197](b2197-get-gave-up-before-its-timeout.md) | `get CID` and `get --name` gave up after 30 s, whatever `--timeout` allowed | fixed |
| [B2198](b2198-a-slow-clock-kept-the-front-of-the-queue.md) | a writer with a slow clock went before those that waited for a name | fixed |
| [B2199](b2199-a-piped-put-stored-an-empty-file.md) | with one host down, a piped `put --name` emptied its key and exited 0 | fixed |
| [B2200](b2200-unchanged-files-held-up-new-ones.md) | unchanged files kept `put --name` from reaching its new ones | fixed |
| [B2220](b2220-a-keepers-refusal-was-blamed-on-the-connection.md) | a command blamed the connection though a keeper had answered | fixed |
| [B2221](b2221-a-network-that-was-filled-when-young.md) | a network of a thousand hosts or so, filled when young, can heal late once its hosts have been replaced | **open** |
| [B2250](b2250-the-judge-wanted-keepers-to-stop-trying-liars.md) | the judge wanted keepers to stop trying, where only liars were left to try | fixed |
| [B2251](b2251-a-wrong-clock-erased-the-months-traffic.md) | a wrong clock gave a wrong count of a host's traffic | fixed |
| [B2252](b2252-a-store-never-waited-for-a-slow-host-that-it-needed.md) | a store began again and again, for a slow host that it could not do without | fixed |
| [B2253](b2253-hosts-on-one-disk-each-offered-all-its-room.md) | hosts that are started apart on one disk, with no `--space`, each offered all of its room | fixed |
| [B2254](b2254-a-new-holder-had-its-predecessors-proof.md) | `stat` gave a slot's new holder its predecessor's proof | fixed |
| [B2255](b2255-a-resume-pointed-at-bytes-that-were-then-freed.md) | a resume pointed at bytes that their hosts then freed | fixed |
| [B2256](b2256-one-stalling-host-hid-a-name.md) | one host that stalled made a name unreadable, after many failed writes | fixed |
| [B2257](b2257-a-restarting-member-was-taken-for-stopped.md) | `keeper remove` took a former member that was restarting for a stopped one | fixed |
| [B2258](b2258-a-slow-put-undid-a-multipart-objects-bytes.md) | a slow `put --name` undid a later one, if the key had come from a multipart upload | fixed |
| [B2259](b2259-unchanged-files-failed-a-put.md) | unchanged files made `put --name` fail near its quota, or at a keeper's restart | fixed |
| [B2260](b2260-put-name-downloads-unchanged-small-files.md) | `put --name` downloads unchanged small files that were stored from another machine, or with a config whose folder is read-only | fixed |
| [B2261](b2261-brief-keepers-saw-a-third-of-a-silence.md) | a host that has lost its power is not repaired while its keeper changes every half minute | **partly fixed** |
| [B2280](b2280-a-list-in-another-encoding.md) | a JSON list that was saved as Windows-1252 restored wrong paths | fixed |
| [B2281](b2281-a-killed-get-left-its-part.md) | each killed `get -o` of up to 256 MiB left a hidden file for good | fixed |
| [B2282](b2282-half-a-line-blocked-the-list.md) | half a line that could not be erased keeps `put --list` from running again | fixed |
| [B2283](b2283-parts-spent-the-quota.md) | a large upload that meets the quota midway leaves its first parts charged | **partly fixed** |
| [B2284](b2284-a-slow-put-listed-old-bytes-last.md) | overlapping runs of `put` ended the list with the old bytes | fixed |
| [B2285](b2285-an-unread-folder-failed-a-list-for-good.md) | a folder that `put` once could not find or read fails a list for as long as it has no file at all | **limit** |
| [B2286](b2286-a-put-with-a-time-limit-never-advanced.md) | a `put` whose `--timeout` is too short for eight files at once stores none of them | **open** |
| [B2287](b2287-put-ran-out-of-descriptors.md) | `put` of a folder failed under `ulimit -n 64` | fixed |
| [B2300](b2300-overrule-lost-the-catalog.md) | `keeper announce --overrule` lost the catalog if the member that was left was behind | fixed |
| [B2301](b2301-one-bad-disk-stopped-a-count.md) | one read-only disk kept every host of a `--count` from starting | fixed |
| [B2302](b2302-a-count-left-a-killed-host-down.md) | `--count` left a killed host down, and one deleted folder broke `status` and `leave` | fixed |
| [B2303](b2303-one-corrupt-inode-kept-a-node-down.md) | a corrupt inode of one of a keeper's top folders kept it down | fixed |
| [B2304](b2304-no-way-back-after-a-change-of-members.md) | after a change of members a keeper could not go back to 0.1.0 | fixed |
| [B2305](b2305-a-killed-put-holds-up-a-leave.md) | a killed `put` can keep other hosts from leaving, if one host never gets its slot | **partly fixed** |
| [B2306](b2306-a-member-ran-on-without-its-data.md) | a member stayed ready after its `data` was deleted | fixed |
| [B2307](b2307-overrule-brought-back-a-removed-keeper.md) | `keeper announce --overrule` brought back a keeper that its own folder had removed | fixed |
| [B2308](b2308-a-host-that-left-a-count-joined-again.md) | a host that left a `--count` with `--no-wait` joins again under a new key, if its folder is deleted too soon | fixed |
| [B2400](b2400-head-of-a-small-file-came-from-memory.md) | the gateway's `HEAD` of a small file in a name says 200 from memory, though its hosts are down | fixed |
| [B2401](b2401-a-copy-gave-new-bytes-the-old-checksum.md) | a copy by `Change.From` gave new bytes the old checksum | fixed |
| [B2402](b2402-a-second-put-got-past-the-check-of-paths.md) | a second `put --name --remove` of two folders gave a path to the file that had been refused it | fixed |
| [B2403](b2403-a-pack-was-restored-as-a-file.md) | `get --list` of what `verify --json --name` printed wrote a pack under a file's path | fixed |
| [B2430](b2430-an-idle-front-knew-only-its-first-keeper.md) | a front or gateway does not learn of added keepers, if those that it knows stop within ten seconds of their start | fixed |
| [B2431](b2431-a-member-that-missed-two-changes.md) | a member that missed a change of members and its reversal took the catalog back | fixed |
| [B2432](b2432-an-old-folder-knows-no-running-keeper.md) | a copy of the admin's folder can give no order once all the keepers that it knows are gone | fixed |
| [B2433](b2433-status-may-not-name-the-awaited-keeper.md) | after a change of members, `status` does not always name the keeper that is awaited | fixed |
| [B2434](b2434-a-keeper-that-is-brought-back-stays-stopped.md) | a removed keeper that still runs must be restarted if `--overrule` brings it back | fixed |
| [B2435](b2435-the-old-release-refuses-a-changed-folder.md) | after a change of members, release 0.1.0 cannot read the admin's folder | no bug |
| [B2460](b2460-a-lost-catalog-with-no-quorum.md) | keepers with an old or lost catalog and no quorum cannot say where a file is | fixed |
| [B2461](b2461-the-judge-takes-two-losses-for-one.md) | the drill's judge can take two losses of a slot for one late repair | **partly fixed** |
| [B2462](b2462-a-trashed-shelf-outranks-its-successor.md) | if a backup of the keepers has run and the catalog is then lost, an honest host can be replaced by an earlier one | **open** |
| [B2463](b2463-the-judge-blamed-a-replaced-liars-upload.md) | the drill's judge blames the swarm for a replaced liar's upload, after a rollback | fixed |
| [B2490](b2490-leave-wrote-into-a-bare-mount-point.md) | `host leave` wrote into a mount point that lacked its disk, and said that the host was leaving | fixed |
| [B2491](b2491-a-front-writes-over-a-lost-listing.md) | a running S3 front confirms writes over a lost node of the listing, which cannot be listed until a resume | fixed |
| [B2492](b2492-one-lost-leaf-hid-a-whole-name.md) | one lost node of a name's listing stops `ls` and `get --name` until a resume, which can drop sound files if the top node is lost too | fixed |
| [B2570](b2570-a-failing-disk-is-taken-for-a-liar.md) | `status` tells the admin to revoke a host whose disk misreads a new slot | fixed |
| [B2571](b2571-short-outages-raise-the-alarm-of-a-stolen-key.md) | `status` suspected a stolen key after short outages or disk errors | fixed |
| [B2572](b2572-verify-takes-unheard-hosts-for-lost-slots.md) | just after a lost catalog, `verify` says that a whole file should be stored again | fixed |
| [B2590](b2590-an-outage-lifts-the-limit-on-an-invitation.md) | while an outage leaves only two invitations with hosts, one of them can get enough seats to take a file | fixed |
| [B2591](b2591-a-slow-link-loses-a-shelf.md) | an honest host loses a shelf if its link cannot carry the proofs within five minutes | **open** |
| [B2592](b2592-the-judge-excuses-a-needed-slots-drop.md) | after a rollback, the drill's judge could miss the drop of a needed slot from a host that once lied | fixed |
| [B2610](b2610-packs-were-sent-again-on-a-keepers-word.md) | on a slow link, `put --name` sends unchanged files again if only the keeper cannot reach one of their hosts | fixed |
| [B2611](b2611-proofs-overran-the-rate.md) | under a low `--rate`, the proofs of `put --name` exceed it for a second at a time | fixed |
| [B2612](b2612-a-replaced-file-waited-for-unchanged-ones.md) | a replaced file with an old date waited behind unchanged ones | fixed |
| [B2613](b2613-rclone-sync-deletes-what-cannot-be-read.md) | `rclone sync` from the gateway deletes its own copies of files whose hosts are away, and exits 0 | fixed |
| [B2615](b2615-a-resume-starves-beside-a-writer.md) | `name resume` does not finish while an S3 front writes onto the lost listing, and blames the keepers | fixed |
| [B2616](b2616-a-resume-keeps-half-of-a-rename.md) | after `name resume`, a file that was renamed into a lost part of the listing is under neither key | fixed |
| [B2618](b2618-a-put-that-timed-out-exited-1.md) | `put --name --timeout` of a folder exited 1 and gave no reason while the keepers were down | fixed |
| [B2640](b2640-ls-with-no-keeper-is-slow.md) | with no keeper, `ls` was slower than in release 0.1.0, and failed under a short `--timeout` | fixed |
| [B2641](b2641-status-forgets-an-unlisted-file.md) | after a rollback, `status` at times neither counted nor named a file that only a lying keeper took, and that has one slot left | fixed |
| [B2660](b2660-a-resume-after-a-change-of-key-dropped-sound-keys.md) | after a change of key, one lost leaf made `name resume` drop sound keys | fixed |
| [B2680](b2680-a-proof-was-late-while-keepers-were-cut-off.md) | a slot can go unchecked for over 20 minutes while keepers are cut off | **open** |
| [B2681](b2681-sure-but-not-yet-not-found.md) | an ID that was never stored can be `unavailable`, though `status` says that the keepers know of every file | **open** |
| [B2682](b2682-a-second-copy-after-an-old-catalog.md) | a file that is stored again after an old or lost catalog can get a second copy | fixed |
| [B2683](b2683-an-offer-panicked-on-a-group-sealed-empty.md) | an offer failed with a panic if the keeper's latest group had been sealed empty | fixed |
| [B2720](b2720-keys-were-published.md) | keys were published by pipes, the gateway and S3, and chains' keys by `put` | fixed |
| [B2740](b2740-a-mirror-can-miss-an-overwrite.md) | a mirror that goes by size and date keeps the old bytes of an object that it copied during an overwrite | **limit** |
| [B2741](b2741-a-bucket-in-the-host-name-was-ignored.md) | a bucket in the host name was ignored, so a sync deleted local files and a write went to another bucket | fixed |
| [B2742](b2742-a-missing-bucket-in-an-unknown-host-name.md) | a front takes an unsigned virtual-host read for a path-style one if its proxy hides the host name | **limit** |
| [B2743](b2743-small-wrong-answers-of-the-front.md) | a public bucket looked private, a missing one had an ACL and a policy, and two more small wrong answers | fixed |
| [B2780](b2780-one-dead-name-server.md) | one dead name server kept a restarted keeper down | fixed |
| [B2781](b2781-a-keeper-behind-a-router.md) | a keeper behind a router with no hairpin never started | fixed |
| [B2782](b2782-a-stray-file-passed-for-damage.md) | a stray file beside etcd's database passed for damage | fixed |
| [B2783](b2783-hosts-on-the-keepers-network.md) | hosts on the keeper's private network took seats that no outsider could read | fixed |
| [B2784](b2784-no-rebuild-out-of-a-private-network.md) | a file with fewer than k slots at public addresses is not moved out of a private network | **open** |
| [B2820](b2820-a-handover-to-a-host-with-another-slot.md) | a host could hand its slot to one that had the last slot of another seat | fixed |
| [B2840](b2840-one-stall-dismissed-a-host.md) | one stall got an honest host dismissed for a day, and its repair overloaded the next | fixed |
| [B2841](b2841-a-host-was-blamed-for-our-own-repairs.md) | a host was blamed for a queue that the keepers' own rebuilds had filled | fixed |
| [B2842](b2842-keepers-gave-up-their-work-on-full-links.md) | keepers gave up their work, several at once, when repairs filled the hosts' links | fixed |
| [B2843](b2843-test-reads-kept-slow-links-full.md) | test reads filled slow links, and each that was late ordered another | fixed |
| [B2844](b2844-a-blind-keeper-believes-lying-probers.md) | a keeper that is cut off from most hosts believes the liars among the few that it reaches | **open** |
| [B2845](b2845-holes-of-a-late-listed-file-cost-seats.md) | a file that the keepers learn of late, and cannot rebuild, can have sound hosts replaced | fixed |
| [B2880](b2880-a-lost-catalog-forgets-an-invitation.md) | after a lost catalog, an upgraded network stored with no limit and without its admin's word on sides | fixed |
| [B2881](b2881-no-repair-onto-a-private-address.md) | in a public network a lost slot is not rebuilt, if the only hosts that could take it have private addresses | fixed |
| [B2882](b2882-an-old-folder-whose-code-the-sides-do-not-fit.md) | an old copy of the admin's folder cannot overrule, if the swarm's sides do not fit its code | fixed |
| [B2900](b2900-keys-passed-in-letters-and-some-tars.md) | keys passed the search in letters, and in some plain tars | fixed |
| [B2901](b2901-a-secret-in-a-terse-note.md) | a secret in a note that neither begins nor is named like one is stored | **limit** |
| [B3000](b3000-one-invitation-waits-for-sides.md) | an upgraded network with one invitation takes no store after a lost catalog, until its admin signs that it has no sides | fixed |
| [B3020](b3020-a-suspended-host-can-keep-its-seats.md) | a suspended host that serves again keeps its seats, though P224 says that they all move | fixed |
| [B3040](b3040-the-judge-blames-a-name-for-a-total-rollback.md) | the drill's judge blames a name for a rollback of every node | fixed |
| [B3041](b3041-the-judge-misses-a-brief-holder.md) | the drill's judge took a stand-in for robbed, if its successor lost the seat within seconds | fixed |
| [B3042](b3042-a-seat-moves-after-two-short-outages.md) | after a lost catalog, a holder could be given holes that it did not have, and lose its seat for them | fixed |
| [B3140](b3140-a-relayed-store-starts-slowly-on-a-slow-uplink.md) | on an uplink of 1 Mbit/s a relayed store loses about a minute at its start | fixed |
| [B3141](b3141-relayed-stores-miss-their-promised-speed.md) | with Ethernet's packets a relayed store was slower than promised, and 1 Gbit/s gained nothing | **partly fixed** |
| [B3170](b3170-the-forecast-ignores-processors.md) | on machines that are short of processor, a large loss can be repaired late, and fetches can be slow meanwhile | **open** |
| [B3250](b3250-a-retried-upload-is-dated-late.md) | an S3 sync can miss a file that is rewritten just as its upload begins | **limit** |
| [B3251](b3251-calls-hung-behind-a-link-that-drops-large-packets.md) | behind a link that drops large packets, calls hung for over twelve minutes and then blamed hosts | fixed |
| [B3260](b3260-an-unmarked-retry-was-dated-late.md) | with an old aws-cli, a sync could keep the old bytes of a file that is rewritten while its upload is retried | fixed |
| [B3261](b3261-names-of-refuses-a-granted-operators-name.md) | `--names-of` did not take the name of an operator that made its own key | fixed |
| [B3262](b3262-a-bound-on-proofs-spanned-a-time-with-no-keeper.md) | if the keepers' clocks are put back while all are down, `stat` could say `held` of slots that have long had no proof | fixed |
| [B3280](b3280-a-gateway-that-started-first-knew-no-hosts.md) | a gateway that started before the hosts could not read without keepers, though its config named hosts | fixed |
| [B3281](b3281-host-leave-waited-for-a-successor-out-of-reach.md) | `host leave` waited in silence for a successor that it could not call | fixed |
| [B3300](b3300-a-holder-with-holes-is-passed-over-after-a-scan.md) | after a lost catalog, a host that lacks some slots can be replaced before it is told to rebuild them | fixed |
| [B3340](b3340-a-file-from-a-closed-gap-replaced-another.md) | a restore put one file over another, and exited 0 | fixed |
| [B3370](b3370-a-crowd-makes-two-copies-as-witnesses-return.md) | a crowd that stores one file just after the witnesses have returned makes two copies | fixed |
| [B3372](b3372-a-host-makes-way-and-takes-no-seat.md) | a host can be told to hand over a stray to make way for a lost seat, and then not get that seat | fixed |
| [B3390](b3390-a-starting-host-makes-its-folder-again.md) | a node whose disk went while it started made its folder again | fixed |
| [B3391](b3391-two-fetches-begin-two-sweeps.md) | two fetches at one instant could each begin a sweep of all hosts | fixed |
| [B3392](b3392-a-plain-keeper-forgets-with-the-members.md) | a keeper that had seen later writes said `not_found` with the others | fixed |
| [B3393](b3393-a-holder-is-replaced-after-the-keepers-trouble.md) | a holder that has filled its holes can lose its seat once the catalog can be written again | fixed |
| [B3394](b3394-a-refused-store-ends-a-pause-late.md) | a refused store could end one pause after its half minute | fixed |
| [B3430](b3430-the-model-starves-all-keepers-but-one.md) | `drill model` lets only one keeper use each host, except after a large loss | fixed |
| [B3490](b3490-a-restore-took-three-times-its-memory.md) | on a fast link a restore took up to three times its promised memory | fixed |
| [B3491](b3491-a-late-stripe-made-the-uplink-seem-fast.md) | one late stripe could make a slow uplink seem fast, and a store then sent its files three times over | fixed |
| [B3492](b3492-relays-that-never-answer-can-cost-a-minute.md) | relays that never answered now and then cost a store over 20 seconds | fixed |
| [B3630](b3630-a-wrong-date-brings-an-ended-group-back.md) | with wrong dates, a shelf in the trash brought an ended group back | fixed |
| [B3660](b3660-temporary-files-fill-the-hosts-that-a-store-needs.md) | in a small or uneven network, temporary files can leave no room for a permanent one | fixed |
| [B3690](b3690-a-sum-outlasted-its-epoch.md) | a sum that was held back until a new epoch still made its slots held | fixed |
| [B3691](b3691-a-broken-sum-forced-proofs-for-free.md) | a host that stalled or broke off its sum got Merkle proofs past the keeper's pacing | fixed |
| [B3692](b3692-forcing-proofs-delays-a-hosts-challenges.md) | with compact proofs (sums), hosts that insist on full ones are checked late | **open** |
| [B3693](b3693-the-tagged-share-stays-under-one.md) | nothing in `status` showed that an epoch was tagged while files were being stored | fixed |
| [B3694](b3694-tags-alone-prove-a-sparse-file.md) | a host's tags alone often proved a file with long runs of zeros | fixed |
| [B3710](b3710-a-temporary-slot-passed-verify-for-a-permanent-one.md) | a temporary slot passed `verify --proofs-only` for a permanent one | fixed |
| [B3830](b3830-a-long-tmpdir-hid-a-running-host.md) | `host status` took a running host to be stopped, if both its folder's path and `TMPDIR` were long | fixed |
| [B3831](b3831-terms-took-a-gateway-past-its-bound.md) | a gateway passed 512 MiB on an object of 10,000 parts again | fixed |
| [B3832](b3832-status-forgot-an-old-host.md) | `status` forgot a host that is too old, once it had lost its seats and its keeper had restarted | fixed |
| [B3860](b3860-a-thiefs-order-was-not-recorded.md) | the drill's thief ended a temporary shelf by an order that was not recorded | fixed |
| [B3890](b3890-drills-delayed-the-network-after-hosts-had-timed-it.md) | drills add their round trip after hosts have timed the network, so long ones give figures that are too low | fixed |
| [B3910](b3910-a-spent-round-reads-its-whole-queue.md) | with a few keepers and hundreds of thousands of lost shelves, a storm healed more slowly than its hosts could | fixed |
| [B3930](b3930-status-missed-a-host-that-is-too-old.md) | `status` once gave no warning of a running host that is too old | fixed |
| [B3950](b3950-two-benchmarks-do-not-run.md) | `drill links --cases paused-keeper` and `minio.sh` fail | fixed |
| [B3951](b3951-small-restores-on-loopback-are-slower.md) | on loopback, a restore of many small files was slower than in release 0.1 | fixed |
| [B3952](b3952-the-aged-model-moved-a-good-hosts-shelves.md) | the model counted the shelves of a host that had left for good as moved wrongly | no bug |
| [B3970](b3970-an-ended-group-got-files-and-no-seats.md) | a keeper with a failing index gave an ended group files and no seats | fixed |
| [B3971](b3971-a-full-scan-leaves-too-little-of-the-deadline.md) | a loss just before a lost catalog is repaired late, if the free hosts lie or are slow | **open** |
| [B3972](b3972-a-lost-catalog-forgets-a-hosts-downtime.md) | a lost catalog forgets that a host is mostly down, so its slots are repaired late | **open** |
| [B3973](b3973-a-seat-goes-from-one-mostly-down-host-to-another.md) | when most hosts are mostly down, a repair can go from one of them to another | fixed |
| [B3974](b3974-a-host-that-turns-slow-while-keepers-are-cut-off.md) | a host that becomes very slow while all keepers are cut off from it can be replaced | fixed |
| [B3975](b3975-a-refusers-seat-goes-to-the-host-that-the-client-avoids.md) | two hostile hosts can fail a store, if one refuses it and the other takes its place | fixed |
| [B3976](b3976-a-forger-keeps-its-hole-in-a-falsely-acknowledged-file.md) | a liar whose ban waits keeps its slot of a file that a stolen key acknowledged, so that slot is not repaired | fixed |
| [B3977](b3977-invited-liars-are-asked-before-an-honest-guest.md) | invited hosts that have failed a rebuild are asked again before other hosts, so a repair can be late | fixed |
| [B3978](b3978-liars-whose-bans-wait-keep-seats-moving.md) | liars whose bans wait for the admin can keep shelves moving without end | fixed |
| [B3979](b3979-the-warning-of-a-late-loss-lapsed-at-the-verdict.md) | the warning of a late repair lapsed as the lost host was declared gone | fixed |
| [B3980](b3980-the-judge-dates-a-restart-by-its-end.md) | the drill's judge blames a host that was down for over an hour for keeping a vanished client's slot | fixed |
| [B3981](b3981-the-judge-takes-a-silent-stray-for-the-holder.md) | the drill's judge takes a silent host with a stray shelf for a seat's holder | fixed |
| [B3982](b3982-a-thiefs-order-that-half-failed-is-not-recorded.md) | the drill does not record a thief's order that a host carried out, but answered with an error | fixed |
| [B3983](b3983-one-lucky-store-is-the-judges-witness.md) | the drill's judge takes one store that got through for a sign that the swarm had hosts for any | fixed |
| [B4010](b4010-a-tricklers-successor-died-at-once.md) | a repair was late when a very slow host's replacement died at once | no bug |
| [B4011](b4011-a-starved-drill-dates-repairs-late.md) | a starved drill dates repairs late, and then blames `status` | fixed |
| [B4040](b4040-a-leave-waits-for-an-invited-host-unsaid.md) | `host leave` asks for more hosts when only an invited one would do, and the admin is not told | fixed |
| [B4041](b4041-usage-omits-the-allowance.md) | `usage` did not show the allowance for temporary files | fixed |
| [B4042](b4042-the-package-lacks-files-that-its-guides-name.md) | the Debian package lacked the README, and the alert rules that its guides link to | fixed |
| [B5001](b5001-the-admin-took-a-restarting-keeper-for-none.md) | the admin's commands took a restarting keeper for none | fixed |
| [B5002](b5002-nodes-made-folders-after-theirs-had-gone.md) | `host --count` and a keeper made folders again after theirs had gone | fixed |
| [B5003](b5003-apt-never-upgraded-the-package.md) | `apt install` of a later package left the old programs, and exited 0 | fixed |
| [B5010](b5010-seats-with-no-host-stopped-all-repair.md) | seats that no host could take stopped all repair behind them, and files were lost | fixed |
| [B5011](b5011-old-trash-stopped-repair.md) | while one of two keepers is down for over a day of outages, old trash can take the room for repairs | **partly fixed** |
| [B5012](b5012-a-starvers-seats-are-late-among-homes.md) | while hosts often reboot and sleep, one that starves its readers can be replaced late | **partly fixed** |
| [B5013](b5013-a-crowd-of-readers-costs-seats.md) | a crowd of readers that shares a slow path can have honest hosts replaced | **partly fixed** |
| [B5014](b5014-status-and-previews-disagreed-with-admission.md) | `bytes_admissible` and the admin's previews disagreed with admission | fixed |
| [B5015](b5015-left-over-shelves-wait-for-good.md) | with sides, `host leave` can wait for good after `untrash`, or on a side with few hosts, and `status` does not warn | fixed |
| [B5016](b5016-a-handover-in-a-group-that-lacks-seats.md) | a host that returns can be told to trash its old shelf while that file has no slots to spare | fixed |
| [B5020](b5020-an-ended-object-was-still-listed.md) | an ended object was still listed, so `rclone move` deleted the only copy | fixed |
| [B5021](b5021-a-permanent-path-gained-a-term.md) | a permanent path was given a term, and expired | fixed |
| [B5022](b5022-the-guard-passed-keys-that-it-lists.md) | the guard published keys that its guide lists | fixed |
| [B5023](b5023-exclude-stored-nothing-or-everything.md) | `--exclude` stored nothing, or left nothing out, with exit 0 | fixed |
| [B5024](b5024-a-date-ended-a-file-whose-hosts-were-away.md) | after a restore, a keeper's date alone ended a file whose hosts were away | fixed |
| [B5025](b5025-a-mirror-removed-what-it-did-not-know-to-be-gone.md) | a mirror removed files that it did not know to be gone, or was no state of its folder | fixed |
| [B5026](b5026-a-restore-mixed-two-states.md) | a restore mixed two versions, or two folders, with exit 0 | fixed |
| [B5027](b5027-a-mend-brought-back-removed-files.md) | `name mend --from` brought back files that were removed later | fixed |
| [B5028](b5028-a-date-passed-a-condition-without-evidence.md) | a date gave a false 304, and passed `If-Unmodified-Since`, after a mirror or a resume | fixed |
| [B5029](b5029-a-dry-run-was-not-the-plan.md) | `--dry-run` said "would keep" of a file that `--remove` deleted | fixed |
| [B5030](b5030-racing-conditional-deletes-all-won.md) | racing conditional deletes all won | fixed |
| [B5031](b5031-false-words-on-temporary-files.md) | false words on temporary files | fixed |
| [B5032](b5032-a-power-cut-undid-leave-cancel.md) | a power cut undid `host leave --cancel` | fixed |
| [B5040](b5040-rafts-streams-waited-out-tcps-backoff.md) | raft's streams waited out TCP's backoff, so two sound keepers had no quorum | fixed |
| [B5041](b5041-a-sound-catalog-could-be-given-up-just-after-a-removal.md) | just after `keeper remove`, `status` asked for `end-wait --yes`, and `--restored` was not refused | fixed |
| [B5042](b5042-operators-forgot-the-members-in-reserve.md) | operators forgot the members in reserve, and were cut off for good | fixed |
| [B5043](b5043-refused-temporary-stores-starved-permanent-ones.md) | refused temporary stores starved the permanent ones of the same client | fixed |
| [B5044](b5044-a-silent-host-delays-names-with-no-keeper.md) | with no keeper, one silent host makes `ls` of a name take over a minute, or time out | fixed |
| [B5045](b5045-a-full-gap-stops-all-writes.md) | once too much has been written into a lost part of a name's listing, the whole name takes no more writes | fixed |
| [B5046](b5046-a-backup-of-the-admins-folder.md) | a backup of the admin's folder could sign nothing while a keeper that was added later was down | fixed |
| [B5047](b5047-quota-that-is-spent-for-nothing.md) | a mirror that keeps failing is charged at each run, and deletions one by one beyond the quota end after about 1,500 paths | **partly fixed** |
| [B5048](b5048-callers-of-one-go-client.md) | in Go, a call could take another caller's failure, outlast its context, or conflict with its own base | fixed |
| [B5049](b5049-a-removal-beside-a-busy-writer.md) | beside a busy writer, `rm` or a mirror in a very large name took minutes, and stalled that writer | fixed |
| [B5050](b5050-an-old-host-and-a-returning-disk.md) | after all keepers restart, `status` no longer warns of a host whose program is too old | fixed |
| [B5051](b5051-no-relays-among-nearby-hosts.md) | among nearby hosts of a private network, `put` sends nearly four times the file, however slow its uplink | fixed |
| [B5060](b5060-a-full-server-walked-its-callers.md) | a full server walked every caller's address for each new connection | fixed |
| [B5061](b5061-the-model-hides-uneven-seats.md) | `drill model` made repair among home machines look about twice as quick as it would be | fixed |
| [B5062](b5062-linux-cut-prefetches-short.md) | Linux cut each prefetch short on a disk with a low limit | fixed |
| [B5100](b5100-stores-took-the-reserve-in-an-outage.md) | stores took the room for repairs while only n hosts were heard | fixed |
| [B5101](b5101-a-host-that-joined-stopped-all-stores.md) | one host that joined n half-full hosts stopped all their stores | fixed |
| [B5120](b5120-a-move-onto-itself-deleted-the-object.md) | `aws s3 mv` onto the same folder deleted all of it | fixed |
| [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md) | `rclone move` with `--checksum`, `--update` or some other flags into a bucket with no term can leave only a temporary copy | **open** |
| [B5122](b5122-one-listing-took-a-front-past-its-memory.md) | one listing of large objects took a front past its memory | fixed |
| [B5123](b5123-a-put-with-no-length-emptied-the-key.md) | a PUT with no length emptied the key | fixed |
| [B5124](b5124-ended-files-raised-the-alert-for-unreadable-ones.md) | after a lost catalog, files that had ended raised the alert for unreadable ones | fixed |
| [B5125](b5125-rclone-takes-a-lost-object-for-its-file.md) | `rclone move` with `--checksum`, `--update` or some other flags deletes the last copy of an object that the network has lost | **open** |
| [B5126](b5126-an-ended-object-came-back-with-a-later-copy.md) | an ended object came back when its bytes were stored under another key | fixed |
| [B5127](b5127-an-empty-object-never-ends.md) | an empty object in a bucket with a term never ends | fixed |
| [B5128](b5128-an-earlier-copy-ended-a-live-object-after-a-restore.md) | after a restore, an earlier copy's end made a live object absent | fixed |
| [B5129](b5129-waiting-temporary-puts-took-every-turn.md) | temporary PUTs that waited for room took every turn of a front | fixed |
| [B5130](b5130-an-ended-object-flickered.md) | after a keeper's restart, an ended object went from 404 to 200 and back | fixed |
| [B5150](b5150-a-restore-into-a-folder-with-no-record.md) | `get --name` can mix two states, with exit 0, if an old version's files were copied into its folder without their attributes | **partly fixed** |
| [B5151](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md) | `put --mirror` in a container can remove an unmounted disk's files from the name, if the source lies as deep on the disk as beneath it | **partly fixed** |
| [B5152](b5152-a-mirror-misses-a-hidden-mapping.md) | `put --mirror` missed writes through `mmap` by another user or container, and could store a state that never existed | fixed |
| [B5153](b5153-a-key-leaves-if-a-complete-omits-a-part.md) | a private key can be published through S3, if a large upload has a part in the middle of the key and is completed without it | **partly fixed** |
| [B5154](b5154-a-permanent-put-names-an-end.md) | the answer to an S3 PUT could give an expiry date for an object that stays for good | fixed |
| [B5155](b5155-a-dry-run-does-not-ask-for-room.md) | `put --dry-run` says "would store" of a file that the quota or the allowance will refuse | fixed |
| [B5160](b5160-revoking-a-successor-signed-no-checkpoint.md) | `operator revoke` of a successor's key signed no checkpoint, and exited 0 | fixed |
| [B5161](b5161-a-host-that-was-off-never-found-new-keepers.md) | a host that was off while its keepers were replaced never joined again | fixed |
| [B5162](b5162-a-late-keeper-lost-the-recovered-catalog-again.md) | a keeper that was restored after the others lost the recovered catalog again | fixed |
| [B5163](b5163-a-true-restore-was-ignored-on-a-lost-catalog.md) | a true `--restored` was ignored on a catalog that had been lost before | fixed |
| [B5164](b5164-end-wait-took-the-keepers-silence-for-the-hosts.md) | `end-wait` took the keepers' own silence for the hosts' | fixed |
| [B5165](b5165-status-missed-a-member-whose-writes-stalled.md) | `status` did not warn of a member that got heartbeats and no writes | fixed |
| [B5180](b5180-a-temporary-twin-passes-a-keepers-challenge.md) | with a stolen keeper's key, a small temporary file could pass the keepers' checks as a permanent one | fixed |
| [B5181](b5181-a-file-stored-again-under-a-new-code.md) | if over about 5,000 lost files are stored again under a new code, `status` still calls some lost, and their last old host cannot leave | **partly fixed** |
| [B5182](b5182-a-restart-without-a-quorum-forgot-the-copies.md) | a keeper with no quorum forgot its copies at a restart, and files were then lost | fixed |
| [B5183](b5183-an-ended-file-comes-back-for-good.md) | after a lost catalog, one old piece of an expired file can come back for good, and keep its host from leaving | fixed |
| [B5184](b5184-a-full-keeper-does-not-copy-its-last-files.md) | a lone keeper that restarts with a full disk does not repair the last files that it acknowledged, until the disk has room | **open** |
| [B5200](b5200-a-large-host-could-not-show-its-shelves.md) | a host with over about 1,940 shelves could not bring a lost catalog back | fixed |
| [B5201](b5201-lost-shelves-were-a-storm-for-good.md) | shelves that nobody could rebuild made a storm for good, so nothing was tagged or relayed again | fixed |
| [B5202](b5202-refused-shelves-took-all-of-a-hosts-turns.md) | shelves that a host refused for want of room took all of its turns, and files that would have fitted were lost | fixed |
| [B5203](b5203-put-stored-the-clients-marks.md) | `put` took the client's own `.marks` file for data, and failed a mirror of the config's folder | fixed |
| [B5204](b5204-a-dead-host-outlasts-a-lone-members-restarts.md) | nothing is repaired while the only voting keeper restarts several times a minute | **partly fixed** |
| [B5320](b5320-unequal-hosts-outlasted-the-forecast.md) | among unequal hosts, keepers admitted more than would heal in time | fixed |
| [B5340](b5340-a-storms-polls-load-the-hosts.md) | `drill storm` loads the hosts with its own polls, and counts their lag as heal time | fixed |
| [B5341](b5341-queued-seats-go-to-slow-hosts.md) | a storm's queued seats go to slow hosts, and are later rebuilt many times over | fixed |
| [B5360](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md) | rclone before 1.63, or with `--inplace`, can destroy the last good copy of a lost object when it copies from the bucket | **open** |
| [B5361](b5361-rclone-takes-an-object-for-an-empty-folder.md) | `rclone sync` from a key that is both an object and a folder can delete local files, if its HEAD fails | **partly fixed** |
| [B5380](b5380-a-restore-advised-deleting-a-last-copy.md) | `get --name` told the owner to delete the only copy of a file | fixed |
| [B5381](b5381-a-restore-waited-for-a-keeper.md) | with no keeper, one file of the user's made `get --name NAME@N` take minutes, or fail | fixed |
| [B5382](b5382-a-dry-run-refused-what-fits.md) | `put --dry-run` refused runs that fit easily | fixed |
| [B5383](b5383-a-mirror-in-a-sandbox-misses-a-disk.md) | `put --mirror` can remove an unmounted disk's files from the name, if it runs in a container and the last mirror did not, or the reverse | **partly fixed** |
| [B5384](b5384-mirrors-were-refused-with-no-disk-missing.md) | mirrors were refused until an `rm`, with no disk missing | fixed |
| [B5385](b5385-an-empty-file-was-never-left-over.md) | a restore into a folder with no record mixed two states if the left-over file was empty | fixed |
| [B5440](b5440-robberies-that-passed-for-levelling.md) | the drill's judge took six robberies for levelling | fixed |
| [B5441](b5441-host-status-blamed-a-host-that-gave-seats-back.md) | `host status` blamed a host that gave seats back | fixed |
| [B5450](b5450-a-keeper-that-was-far-behind-kept-its-work.md) | a keeper that was far behind on proofs kept its work | fixed |
| [B5451](b5451-a-bulk-stat-waited-for-one-host-at-every-file.md) | after all keepers restarted, a bulk `stat` waited for a stalling host at every file | fixed |
| [B5452](b5452-one-tiny-disk-stopped-all-stores.md) | one host that stated a tiny disk stopped all stores of a small network | fixed |
| [B5453](b5453-a-slow-keeper-takes-its-work-back-at-once.md) | proofs are overdue whenever a keeper that is too slow for them takes its work back | **partly fixed** |
| [B5454](b5454-seats-queue-for-one-quick-host.md) | if only a few quick hosts have room, a storm waits for them while slow hosts stand idle | fixed |
| [B5460](b5460-the-judge-misses-a-seat-held-before-the-first-report.md) | the drill's judge takes levelling for robbery, if the standby had its seat before a file's first report | fixed |
| [B5461](b5461-a-rebuild-gives-up-on-a-late-last-source.md) | a file that is down to k slots is not rebuilt while one of their hosts answers minutes late | fixed |
| [B5500](b5500-moves-of-good-shelves-took-the-room-for-losses.md) | in a full network, signing sides can use up the room for repairs | fixed |
| [B5530](b5530-a-rehearsal-blocked-the-real-config.md) | a rehearsed restore stopped the names of the config that it had used, on the real network | fixed |
| [B5531](b5531-a-dead-keeper-became-the-only-member.md) | `keeper members 1` made a dead keeper the only member, as `keeper remove` had advised | fixed |
| [B5532](b5532-no-warning-of-silent-witnesses.md) | `status` did not say that too many witnesses were silent, until they had been given up | fixed |
| [B5533](b5533-the-witnesses-shrank-after-an-outage.md) | after a wide outage the hosts that had stayed became the only witnesses, so one death stopped stores and names | fixed |
| [B5534](b5534-a-dead-host-got-its-successors-proof.md) | `stat` could give a dead host its successor's last proof | fixed |
| [B5560](b5560-a-search-that-timed-out-denied-a-name.md) | with no keeper, a search that only timed out said that no host had a version of the name | fixed |
| [B5562](b5562-two-restores-mixed-their-versions.md) | two restores into one folder both exited 0, and left a mix of two versions | fixed |
| [B5563](b5563-an-exclude-from-above-was-missed-by-another-spelling.md) | `put` can publish a folder that `--exclude` names from above its source, if the pattern has a wildcard before a link | **partly fixed** |
| [B5564](b5564-a-full-quota-kept-a-name-from-being-resumed.md) | after a lost catalog, an operator with a full quota could not resume its names | fixed |
| [B5565](b5565-a-file-that-was-moved-aside-was-never-left-over.md) | a file that a restore had put at `PATH.~1~` was never left over | fixed |
| [B5566](b5566-a-restore-printed-the-term-that-had-ended.md) | `get --json --list` printed the first term of a file that its list had under two | fixed |
| [B5590](b5590-a-restored-file-was-moved-back-and-lost.md) | `rclone move` deletes a file that it has restored from a temporary object, and does not store it for good | **open** |
| [B5591](b5591-early-parts-filled-a-small-tmpdir.md) | parts that came early could fill a small `TMPDIR` | fixed |
| [B5592](b5592-hosts-in-one-pool-were-counted-twice.md) | the free space of a Btrfs or ZFS pool was counted once for each host in it | fixed |
| [B5593](b5593-a-moved-file-kept-its-old-term.md) | `rclone move` of an unchanged file deletes it, and its object keeps the old end | **partly fixed** |
| [B5594](b5594-a-lost-object-passed-for-sound-while-keepers-restarted.md) | a plain `rclone move` deletes the last copy of a lost object while keepers call it unavailable, as after their restart | **open** |
| [B5620](b5620-the-check-hid-a-loss-behind-its-setup.md) | the check said that its own setup had failed, when the product had lost files | fixed |
| [B5621](b5621-a-timeout-during-a-read-was-exit-1.md) | a `put` whose time ran out while it read a file failed that as `failed`, and not as `busy` | fixed |
| [B5650](b5650-an-expected-failure-did-not-show.md) | CI failed because the expected failure of B490 did not show in one run | fixed |
| [B5651](b5651-forgotten-rebuilds-stopped-repair.md) | early rebuilds that a keeper forgot kept their hosts from all repair for a deadline | fixed |
| [B5652](b5652-a-new-client-stalled-on-old-hosts.md) | a client of 0.2.0 could not make a relayed store through hosts of 9bc13c75 | fixed |
| [B5653](b5653-tests-that-failed-now-and-then.md) | four tests failed now and then | fixed |
| [B5654](b5654-the-judge-excuses-too-much.md) | three of the drill's excuses are wider than they need be | **open** |
| [B5700](b5700-false-dates-made-rclone-destroy-sound-data.md) | false dates made rclone delete or overwrite sound data | fixed |
| [B5720](b5720-a-resting-keeper-left-work-with-a-broken-one.md) | a keeper that rests for being slow leaves half of the groups with a broken keeper | fixed |
| [B5721](b5721-a-slow-prober-makes-a-quick-host-suspect.md) | a sound host's slots can be called suspect if the hosts that test it have very slow links | **open** |
| [B5740](b5740-a-downtime-counted-twice.md) | a restart soon after the keepers' downtime added that time to a loss's age again | fixed |
| [B5741](b5741-a-save-overwrote-a-later-mark.md) | a client that is paused while it saves a mark can overwrite another's later one, and so hide that the keepers have gone back to a backup | **partly fixed** |
