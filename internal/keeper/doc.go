// Package keeper is the verifier: the node that a chain's maintainers run. It
// hands out places, keeps the catalog, challenges hosts and orders repairs. No store,
// fetch or repair passes a file's bytes through it.
//
// This package is only wiring. The work is done by services, each a package with its own
// state and lock. Each decides by a view of the swarm that is made at every tick.
//
//	members    who is in the swarm and answering; makes the view
//	intake     a store: offer, ticket, commit
//	lookup     where a file is, and how it is
//	names      which version of a name is the latest, and which may follow it
//	roster     tells hosts of each other, for readers who reach no keeper
//	audit      challenges, complaints and bans
//	tagging    reads each group once an epoch, if the admin has signed for sums
//	repair     replaces lost shelves
//	stopgap    has them copied while there is no quorum
//	handover   gets rid of strays, which are shelves that have no seat
//	expiry     ends the groups whose terms are over
//	recovery   makes the catalog agree with the shelves
//	witness    has hosts remember each write, so that an old catalog is not believed
//	report     status, the dashboard and monitoring
//	trash      the admin's untrash and purge
//	probe      has others ping a host, or read from it
//	trust      the signed set of keepers, and revoked keys
//	groups     packing lists, labels and sources
//	load       how much work to start
//	fitness    gives up the work that this keeper cannot do
//	relay      calls a node through another keeper, when this one cannot reach it
//
// They share a node (settings, client, catalog, view and tasks). Their rules are in
// packages that do no I/O: belief, seats, shelves, judge, placement, forecast and repair/planner.
//
// Keepers share the work by rendezvous hashing: each host, and each group, has
// one keeper that looks after it. That is for economy alone. Every change is a
// conditional write to the catalog, so two keepers that both think a group is
// theirs waste effort and break nothing.
package keeper
