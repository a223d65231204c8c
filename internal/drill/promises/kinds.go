package promises

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/rogue"

	"github.com/ferrowood/holdfast/internal/drill/liar"
)

// Kind is a kind of fault.
type Kind struct {
	Name, Text string

	inject func(*strike) error
	lasts  float64 // deadlines for which it is given room, with what follows from it
	needs  need
	// wide faults can stop the whole swarm, so a run has only a few, in turn.
	wide bool
	// extra kinds run on processes only if they are named. All in one run, they would leave no honest host.
	extra bool
	// undrawn kinds are not among those that a seed draws at random.
	undrawn bool
	// late kinds are undrawn, but for the seeds from [firstLateSeed].
	late bool
	// harsh kinds are drawn apart from the others, by [Simulation.harshen].
	harsh bool
	// whole kinds have a client store a file of over 256 KiB, and need it in one piece.
	whole bool
	// manyShelves kinds need dozens of shelves on each host, and so make the groups small.
	manyShelves bool
	// added must be set on every new kind. The original kinds are drawn together, so one
	// more among them would change the faults of every seed. An added kind is drawn
	// from the seed and its own name alone.
	added bool
	// sums kinds put their run under sums. They are drawn apart from the others, by [drawSums].
	sums bool
}

// MarshalText returns the kind's name, which stands for it in a saved plan.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.Name), nil }

// UnmarshalText finds the kind with exactly that name.
func (k *Kind) UnmarshalText(name []byte) error {
	i := slices.IndexFunc(Kinds, func(k Kind) bool { return k.Name == string(name) })
	if i < 0 {
		return fmt.Errorf("no fault is called %q", name)
	}
	*k = Kinds[i]
	return nil
}

// need is what a kind of fault takes beyond processes and files.
type need uint8

const (
	cuts need = 1 << iota
	mounts
	threeKeepers
	kernel // real processes
	simulator
)

// Kinds lists every fault. A short one ends inside the grace; a long one outlasts it.
var Kinds = []Kind{
	{Name: "host-kill", Text: "a host is killed for good", inject: hostKill},
	{Name: "host-restart", Text: "a host is killed, and is back within the grace", inject: hostRestart, lasts: 0.2},
	{Name: "host-pause-short", Text: "a host is frozen for less than the grace", inject: hostOut(pause, short), lasts: 0.2},
	{Name: "host-pause-long", Text: "a host is frozen for longer", inject: hostOut(pause, long), lasts: 0.7},
	{Name: "host-cut-short", Text: "a host's packets vanish for less than the grace", inject: hostOut(cut, short), lasts: 0.2, needs: cuts},
	{Name: "host-cut-long", Text: "a host's packets vanish for longer", inject: hostOut(cut, long), lasts: 0.7, needs: cuts},
	{Name: "host-old-disk", Text: "a host comes back with its disk of a while ago", inject: hostOldDisk, lasts: 1},
	{Name: "host-empty-disk", Text: "a host comes back with an empty disk", inject: hostEmptyDisk, lasts: 0.2},
	{Name: "host-disk-full", Text: "a host's file system has no room left", inject: hostDiskFull, lasts: 0.8, needs: mounts},
	{Name: "host-clock", Text: "a host comes back to files dated years ahead or behind", inject: hostClock, lasts: 0.2, needs: kernel},
	{Name: "host-mid-store", Text: "a host is killed while a slot is arriving", inject: hostMidStore, lasts: 0.5, whole: true},
	{Name: "host-mid-rebuild", Text: "a host is killed as it starts to rebuild a shelf", inject: hostMidRebuild, lasts: 1},
	{Name: "host-mid-repair", Text: "a host loses power while it repairs a damaged slot", inject: hostMidRepair, lasts: 0.5, needs: simulator, whole: true},
	{Name: "host-return", Text: "a host is back with stray shelves while another is silent", inject: hostReturn, lasts: 0.5, extra: true},
	{Name: "host-slow", Text: "an honest host answers everything late, but inside the grace", inject: hostSlow, lasts: 1.2},
	{Name: "host-unplugged", Text: "as crowds and rogues store, a host is cut off from all, one from clients alone, and one is late", inject: unpluggedUnderStores, lasts: 2.6, needs: simulator, added: true},
	{Name: "host-mostly-down", Text: "some hosts answer for only a moment in each grace", inject: hostsMostlyDown, lasts: 1.5, extra: true, harsh: true},
	{Name: "region", Text: "a whole region is frozen for longer than the deadline", inject: regionOut, lasts: 1.2},
	{Name: "blackout", Text: "over half of the hosts are frozen for less than the grace", inject: tooFewHosts(short), lasts: 0.2},
	{Name: "brink", Text: "all but k slots of a file are erased", inject: brink, lasts: 0.5},
	{Name: "brink-stray", Text: "and one of the k is on a host that comes back without its seat", inject: brinkWithStray, lasts: 0.9, extra: true},
	{Name: "host-disk-failing", Text: "a host's reads, writes or syncs fail, some or all", inject: hostDiskFailing, lasts: 1, needs: simulator},
	{Name: "host-trash-full", Text: "a host hands its shelves over, and then has no room for new ones", inject: hostTrashFull, lasts: 1.8, needs: mounts, extra: true},
	{Name: "host-power-cut", Text: "a host loses power at its Nth write or sync, three times", inject: hostPowerCut, lasts: 1.5, needs: simulator},
	{Name: "host-leave", Text: "a host leaves gracefully, and is switched off once it has no shelf", inject: hostLeave, lasts: 1.2, extra: true},
	{Name: "churn", Text: "new hosts keep joining, and old ones dying or leaving", inject: churn, lasts: 2, extra: true},
	{Name: "homes", Text: "hosts reboot, lose their lines, sleep and leave, as homes do", inject: homesOutages, lasts: 2.3, needs: cuts | simulator, added: true},
	{Name: "week", Text: "a host hands its shelves over, and the run goes on until its trash has expired", inject: week, lasts: 1, needs: simulator, undrawn: true, whole: true},

	{Name: "liar-delete-all", Text: "a running host loses every shelf", inject: deleteShelves(1)},
	{Name: "liar-delete-some", Text: "a running host loses a third of its shelves", inject: deleteShelves(3)},
	{Name: "liar-delete-one", Text: "a slot that nobody reads is erased, just after a challenge", inject: deleteOne, lasts: 0.7},
	{Name: "liar-damage", Text: "half the cells of every slot on a shelf are spoiled", inject: damage},
	{Name: "liar-rot", Text: "one bit of one slot flips", inject: rot},
	{Name: "liar-forge", Text: "a host gives wrong proofs", inject: forge},
	{Name: "liar-stall", Text: "a host answers heartbeats, but no challenges of half its shelves", inject: stall},
	{Name: "liar-garble", Text: "a host passes proofs, but gives readers and rebuilders wrong bytes", inject: garble},
	{Name: "liar-trickle", Text: "a host passes proofs, but gives them ten bytes a second", inject: trickle},
	{Name: "liar-swallow", Text: "a host confirms slots that it throws away", inject: swallow, lasts: 0.7},

	{Name: "league-any", Text: "up to n-k hosts lie alike, in a third of all calls", inject: inLeague(nil, hostKill), lasts: 0.3, extra: true},
	{Name: "league-witness", Text: "they cover for each other as probers, and accuse the rest", inject: inLeague(liar.AsProber, tooFewHosts(short)), lasts: 0.4, extra: true},
	{Name: "league-rebuilder", Text: "they take rebuilds, and report false progress, holes or miscoded slots", inject: inLeague(liar.AsRebuilder, hostKill), lasts: 0.3, extra: true},
	{Name: "league-dawdler", Text: "they report progress on rebuilds, and never finish one", inject: dawdle, lasts: 0.3, extra: true},
	{Name: "league-forger", Text: "they give wrong proofs, one after another", inject: forgeTogether, lasts: 0.5, extra: true},
	{Name: "league-claimant", Text: "they boast in their vitals, and claim to be building", inject: inLeague(liar.AsClaimant, hostKill), lasts: 0.3, extra: true},
	{Name: "league-holder", Text: "they hide and invent shelves and files", inject: inLeague(liar.AsHolder, nil), extra: true},
	{Name: "league-source", Text: "they spoil reads and proofs, some or all of the time", inject: inLeague(liar.AsSource, hostKill), lasts: 0.3, extra: true},
	{Name: "league-successor", Text: "they lie on both sides of a handover", inject: inLeague(liar.AsSuccessor, hostOut(pause, long)), lasts: 1, extra: true},
	{Name: "league-receiver", Text: "they lie to uploads, and to the client's challenge", inject: inLeague(liar.AsReceiver, nil), extra: true},
	{Name: "league-no-spare", Text: "n-k of them spoil or sit on rebuilds, though that leaves no host to spare", inject: leagueOfMost, lasts: 0.5, extra: true, harsh: true},
	{Name: "league-complainer", Text: "they and an operator complain of honest hosts", inject: complain, lasts: 1, extra: true},

	{Name: "client-kill", Text: "a holdfast put is killed mid-store", inject: clientKill, lasts: 2, whole: true},
	{Name: "client-vanish", Text: "a client sends some slots and is never heard from again", inject: clientVanish, lasts: 2},
	{Name: "client-crowd", Text: "a dozen clients store the same files at once", inject: clientCrowd, lasts: 2},
	{Name: "client-hollow", Text: "a client withholds a slot and asks for the commit", inject: clientHollow, lasts: 0.5},
	{Name: "client-false-file", Text: "noise is stored under a real file's content ID", inject: clientForge(rogue.Encoded.Counterfeit), lasts: 1},
	{Name: "client-wrong-parity", Text: "a file is stored with noise for parity", inject: clientForge(wrongParity), lasts: 1},
	{Name: "client-replay", Text: "a ticket is used by another key, at another host, and again", inject: clientReplay, lasts: 0.5},
	{Name: "client-lost-file", Text: "a file is destroyed, and stored again", inject: lostFile, lasts: 1},
	{Name: "intruder", Text: "stores and orders come with no key, a wrong one, a spent one and a revoked one", inject: intrude, lasts: 1},
	{Name: "flood", Text: "far too many stores arrive, in three waves", inject: flood, lasts: 0.8},

	{Name: "relay-liars", Text: "up to n-k relays spoil, drop, delay or sit on the stripes that they are sent", inject: badRelays, lasts: 0.5, extra: true, added: true},
	{Name: "relay-cut", Text: "some hosts cannot reach the others while stripes are relayed", inject: relaysCutOff, lasts: 0.3, needs: cuts, extra: true, added: true},
	{Name: "relay-dies", Text: "a host is killed while it relays", inject: relayDies, lasts: 0.5, extra: true, added: true},
	{Name: "relay-misled", Text: "a client has hosts relay noise to each other, and asks for the commit", inject: clientLiesToRelays, lasts: 0.5, extra: true, added: true},

	{Name: "operator-overlap", Text: "tickets are given back, and used all the same", inject: operatorOverlap, lasts: 0.3, extra: true},
	{Name: "operator-uncommitted", Text: "some hosts are made to keep a file that is never committed", inject: operatorUncommitted, lasts: 2, extra: true},
	{Name: "operator-quota", Text: "all hosts are made to keep such a file, by an operator with a quota", inject: operatorQuota, lasts: 0.4, extra: true},
	{Name: "operator-nested", Text: "a slot's header is forged inside an unfinished upload", inject: operatorNested, lasts: 0.5, extra: true},
	{Name: "operator-near-copy", Text: "a copy that differs in one byte is stored under a file's content ID", inject: operatorNearCopy, lasts: 0.5, extra: true, whole: true},
	{Name: "operator-miscode", Text: "tiny miscoded files are stored among honest ones, and a host of theirs dies", inject: operatorMiscode, lasts: 0.2, extra: true},
	{Name: "operator-squat", Text: "an operator holds a file's ticket for ever, while another stores that file", inject: operatorSquat, lasts: 0.5, extra: true},
	{Name: "operator-redraw", Text: "files are offered again and again, among requests that make no sense", inject: operatorRedraw, lasts: 0.3, extra: true},

	{Name: "name-writers", Text: "two writers race on a name, and are killed in mid-write", inject: useName(1, nothingMore), lasts: 0.5, needs: simulator, added: true},
	{Name: "name-keepers", Text: "and so is one keeper, or all, three times", inject: useName(3, killSomeKeepers), wide: true, needs: simulator, added: true},
	{Name: "name-outage", Text: "or every keeper is killed in mid-write, and the newest versions are read from the hosts", inject: useName(1, (*nameUser).readWithNoKeeper), wide: true, needs: simulator, added: true},
	{Name: "name-catalog-lost", Text: "or every keeper loses its disk in mid-write, and the name is resumed", inject: useName(5, loseCatalog), wide: true, needs: simulator, added: true},

	ofSums("sums-beside", "shelves are asked for a sum and for Merkle proofs with one seed, which must agree", sumBesideProofs, 2),
	ofSums("sums-forge", "a host gives wrong sums and true proofs, and then hides an erased slot in them", hideBehind(liar.ForgeSum), 1.4),
	ofSums("sums-replay", "or it sends each shelf's first sum again", hideBehind(liar.ReplaySum), 1.4),
	ofSums("sums-fallback", "or it drops its tags, and so forces Merkle proofs", hideBehind(liar.DropTags), 1.4),
	ofSums("sums-stall", "a host answers no challenge that allows a sum", stallSums, 1.2),
	ofSums("sums-tags-lost", "some hosts' tags, or all, are deleted or spoiled", loseTags, 1.4),
	ofSums("sums-theft", "hosts get a stolen keeper's secret, and erase slots once that keeper is removed", publishSecret, 1.4),

	{Name: "snapshots", Text: "files are stored with a term, some of them twice, and some for good too", inject: snapshots, lasts: 3, needs: simulator, added: true, undrawn: true},
	{Name: "host-outlasts-terms", Text: "k hosts are off for three deadlines, which is over three of the shorter terms", inject: hostsOutlastTerms, lasts: 3, needs: simulator, added: true, undrawn: true},
	{Name: "publisher", Text: "snapshots are stored for five terms, in a small swarm that has room for two", inject: publisher, lasts: 3, needs: simulator, added: true, undrawn: true},

	ofLimits("strain-dwindle", "hosts die until two seats of each group can have none, and then another gets an empty disk, which is full for a while", dwindle, 3.5),
	ofLimits("strain-keeper-down", "a keeper is down for three deadlines, and the fullest host dies", fullestDiesWithKeeperDown, 3),
	ofLimits("strain-restart", "the fullest hosts die as all keepers restart", fullestDieInRestart, 3),

	{Name: "thief-orders", Text: "a stolen keeper's key gives hosts orders, before and after it is removed", inject: stolenKeyOrders, lasts: 0.6, extra: true},
	{Name: "thief-expires", Text: "among them are orders to end shelves: permanent ones, mixed ones, and those that it has listed as temporary", inject: stolenKeyOrders, lasts: 0.6, needs: simulator, added: true, undrawn: true},
	{Name: "thief-lies", Text: "a stolen keeper's key lies to clients", inject: stolenKeyLies, lasts: 0.6, extra: true},

	{Name: "keeper-kill", Text: "a keeper is killed, and started again later", inject: keeperOut(kill), wide: true},
	{Name: "keeper-blind", Text: "one keeper, or all, is cut off from most hosts", inject: keeperBlind, wide: true, needs: cuts},
	{Name: "keeper-blind-hours", Text: "all keepers are cut off from most hosts for four to six deadlines", inject: keepersBlindForHours, wide: true, needs: cuts | simulator, added: true, undrawn: true},
	{Name: "keeper-clocks", Text: "the keepers' dates are out by minutes or years, and keep jumping", inject: keepersWrongDates, lasts: 3, needs: simulator, added: true, undrawn: true, late: true},
	{Name: "keeper-old-disk", Text: "a keeper comes back with an old disk", inject: keeperOldDisk(one), wide: true},
	{Name: "keeper-split", Text: "all keepers are cut off from each other", inject: keeperIsolate(all), wide: true, needs: cuts | threeKeepers},
	{Name: "keeper-pause", Text: "a keeper is frozen", inject: keeperOut(pause), wide: true},
	{Name: "keeper-all-lost", Text: "every keeper comes back with an empty disk", inject: keeperEmptyDisk(all), wide: true},
	{Name: "keeper-isolate", Text: "one keeper is cut off from the others", inject: keeperIsolate(one), wide: true, needs: cuts | threeKeepers},
	{Name: "keeper-restart-all", Text: "all keepers are killed at once, and come back to misdated files", inject: keeperRestartAll, wide: true},
	{Name: "keeper-one-way", Text: "packets between one keeper, or all, and most hosts vanish one way", inject: keeperOneWay, wide: true, needs: cuts},
	{Name: "keeper-empty-disk", Text: "a keeper comes back with an empty disk", inject: keeperEmptyDisk(one), wide: true},
	{Name: "keeper-minority", Text: "most keepers are killed, and the last is restarted alone", inject: keeperMinority, wide: true, needs: threeKeepers},
	{Name: "keeper-all-old", Text: "every keeper comes back with an old disk", inject: keeperOldDisk(all), wide: true},
	{Name: "shortage", Text: "fewer than n hosts are awake, for longer than the grace", inject: tooFewHosts(long), wide: true},
	{Name: "keeper-restart-loop", Text: "a keeper keeps restarting, and a host dies", inject: withHostLoss(keeperRestartLoop), wide: true, extra: true},
	{Name: "keeper-restart-turns", Text: "all keepers keep restarting, in turn, and a host dies", inject: withHostLoss(keepersRestartInTurn), wide: true, extra: true, harsh: true},
	{Name: "keeper-disk-full", Text: "a keeper's disk has no room left, and a host dies", inject: withHostLoss(keeperDiskFull), wide: true, needs: mounts, extra: true},
	{Name: "keeper-disk-failing", Text: "a keeper's reads, writes or syncs fail, and a host dies", inject: withHostLoss(keeperDiskFailing), wide: true, needs: simulator},
	{Name: "keeper-copy", Text: "a second copy of the keepers runs from a snapshot, at other addresses", inject: keeperCopy, wide: true, needs: cuts, extra: true},
	{Name: "catalog-full", Text: "the catalog refuses writes, and a host dies", inject: withHostLoss(catalogFull), wide: true, extra: true},
	{Name: "exodus", Text: "more than n-k hosts are away, and come back", inject: exodus, wide: true, needs: cuts, extra: true},
	{Name: "exodus-rollback", Text: "and meanwhile the keepers come back with old or empty disks", inject: exodusWithRollback, wide: true, needs: cuts, extra: true},
	{Name: "lost-group", Text: "the catalog is lost, and with it all but fewer than k shelves of an open group", inject: lostGroup, wide: true, extra: true},
	{Name: "false-labels", Text: "the catalog is lost, and a host shows labels for shelves that it has lost or forged, as another returns with strays", inject: falseLabels, wide: true, needs: simulator, added: true, undrawn: true, late: true, manyShelves: true},
	{Name: "rollback", Text: "any set of keepers and hosts comes back with the disks of one earlier moment", inject: rollback, wide: true, extra: true},
}

func ofSums(name, text string, inject func(*strike) error, lasts float64) Kind {
	return Kind{Name: name, Text: text, inject: inject, lasts: lasts, extra: true, added: true, undrawn: true, sums: true}
}

func ofLimits(name, text string, inject func(*strike) error, lasts float64) Kind {
	return Kind{Name: name, Text: text, inject: inject, lasts: lasts, needs: simulator, added: true, undrawn: true}
}

// usualKinds returns those of a run on processes that names none.
func usualKinds() []Kind {
	return slices.DeleteFunc(slices.Clone(Kinds), func(k Kind) bool { return k.extra || k.needs&simulator != 0 })
}

// Where says in words where the kind runs.
func (k Kind) Where() string {
	switch {
	case k.needs&simulator != 0:
		return "simulator"
	case k.needs&kernel != 0:
		return "processes"
	case k.extra:
		return "simulator; processes if named"
	}
	return "both"
}

// Choose returns the kinds with these names, or with these first words.
func Choose(names []string) (chosen []Kind, err error) {
	for _, name := range names {
		before := len(chosen)
		for _, kind := range Kinds {
			if kind.Name == name || !known(name) && strings.HasPrefix(kind.Name, name+"-") {
				chosen = append(chosen, kind)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("no fault is called %q: `drill promises --list` names them", name)
		}
	}
	return chosen, nil
}

func known(name string) bool {
	return slices.ContainsFunc(Kinds, func(k Kind) bool { return k.Name == name })
}
