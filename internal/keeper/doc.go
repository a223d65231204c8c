// Package keeper is the node that the chain's operators run. It hands out
// places, keeps the catalog, challenges hosts and orders repairs. No store,
// fetch or repair passes a file's bytes through it.
//
// Keepers share the work by rendezvous hashing: each host, and each group, has
// one keeper that looks after it. That is for economy alone. Every change is a
// conditional write to the catalog, so two keepers that both think a group is
// theirs waste effort and break nothing.
//
// # The frame
//
//	keeper.go      starts everything, and lists the calls and the work of a tick
//	roster.go      what is known of each host beyond the catalog; makes the view
//	ledger.go      the groups that are open, sealed or troubled
//	chores.go      background work, bounded by kind
//	budget.go      bounds the calls to hosts
//	starved.go     what gives way when the session is at risk
//	fitness.go     gives up the work that it cannot do, and takes it back
//	recent.go      a bounded memory of when things happened
//	ration.go      limits how often they may
//
// # A store, and a look-up
//
//	store.go       offer, commit, and the calls between them
//	desk.go        the tickets and the open groups
//	riders.go      small files that share another's ticket
//	duplicates.go  says where a file that is offered again already is
//	admission.go   refuses what could not be proved, or healed in time
//	senders.go     who waits when several store one file
//	waste.go       bounds the places that an operator takes and does not commit
//	uncommitted.go charges for the slots that hosts keep of those
//	open.go        finds a ticket a place, and opens groups
//	draw.go        chooses their hosts, so that no operator can
//	hostcheck.go   tests a host that an operator says has failed it
//	seal.go        puts a sealed group's packing list on its shelves
//	lists.go       fetches the packing lists that the index lacks
//	lookup.go      says where a file may be
//
// # Watching hosts
//
//	join.go        enrols them
//	joinmeter.go   bounds how many, and how often
//	watch.go       pings them, and starts whatever is due for each
//	pings.go       bounds the pings that one may leave open
//	gossip.go      shares what the pings show with the other keepers
//	witness.go     asks others about a silence
//	silence.go     times a silence across a change of keepers
//	docket.go      lines up the challenges that are due
//	challenge.go   sees one through
//	visit.go       sends each host a reader now and then
//	complaints.go  takes readers' complaints, and rations the trials that they start
//	trial.go       tries a complaint, by reading from the accused
//	charges.go     keeps the complaints that still stand, and convicts
//	standing.go    records that a host is gone, back or leaving
//	bans.go        strikes and bans; pauses them, and lifts them for the admin
//	revoke.go      keeps the lists of revoked keys
//	set.go         keeps and spreads the signed set of keepers, code and deadline
//
// # A repair
//
//	loss.go        records that a shelf is lost or in doubt
//	mover.go       asks package repair what to move, and where
//	move.go        one move, from the order to the seat
//	orders.go      checks the orders of the rebuilds that hosts say they have begun
//	holes.go       checks the holes that a rebuilder reports, and writes off miscoded slots
//	retire.go      stops the repair of a lost copy whose file is whole elsewhere
//	spread.go      finds groups that the swarm could now spread more widely
//	stray.go       decides whether a shelf that has no seat should have one
//	handover.go    has a leftover shelf handed over to the one in its seat
//	leftovers.go   counts the shelves that have yet to be
//	trash.go       warns of a surge of drops, and has hosts bring their trash back
//	purge.go       shows the admin what no handover can free, and has it freed
//
// # A catalog that has gone back in time
//
//	generation.go  notices, and says when it is whole again
//	inventory.go   learns from hosts of the groups and seats that it forgot
//	follow.go      adds to the packing lists the files that the shelves keep
//	unprotected.go reports the files that cannot be added
//	wait.go        reports the wait for hosts, and ends it on the admin's word
//
// # Reports
//
//	stat.go        of one file
//	status.go      of the swarm, for the command
//	ages.go        the oldest unproved slot and the oldest loss
//	overview.go    of the swarm, with its history, for the dashboard
//	browse.go      the dashboard's pages of hosts
//	readings.go    for monitoring
//	account.go     of one host, for its volunteer
package keeper
