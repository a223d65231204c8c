package metrics

import (
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper"
)

// Keeper is what monitoring asks of a keeper.
type Keeper interface {
	Ready(context.Context) error
	Readings(context.Context) keeper.Readings
}

// OfKeeper reports the whole swarm as well as the keeper, so that any one
// keeper is enough to raise an alarm. Take the max of swarm figures, not the sum.
func OfKeeper(k Keeper) Node {
	return Node{"keeper", k.Ready, []prometheus.Collector{collect(func(ctx context.Context, r report) {
		readings := k.Readings(ctx)
		r.counter("keeper_proofs_checked_total", "Proofs that this keeper has checked.", float64(readings.ProofsChecked))
		if o := readings.Swarm; o != nil {
			r.files(o)
			r.repair(o)
			r.capacity(o)
			r.strays(o)
			r.nodes(o)
			r.verdicts(o)
		}
	})}}
}

func (r report) files(o *api.SwarmOverview) {
	r.gauge("swarm_files", "Files stored.", float64(o.Report.Files))
	r.gauge("swarm_bytes", "Their size, before redundancy.", float64(o.Report.Bytes))
	r.gauge("swarm_slots_unlisted", "Slots that hosts keep, though no packing list names them.", float64(o.Report.SlotsUnlisted))
	r.gauge("swarm_seats_unproved", "Seats that came back on their shelf labels, and have yet to pass a challenge.", float64(o.Report.SeatsUnproved))
	r.gauge("swarm_groups", "Groups that they are in.", float64(o.Report.Groups))
	r.gauge("swarm_storing", "Whether a store would be taken now.", oneIf(o.Report.Storing))
	r.gauge("swarm_catalog_complete", "Whether the catalog is known to be complete.", oneIf(o.Report.Complete))
	r.gauge("swarm_seats_unheard", "Seats whose hosts have yet to show their shelves to a catalog that may be old.", float64(o.Report.SeatsAwaited-o.Report.SeatsHeard))
	r.gauge("swarm_files_unprotected", "Files that may have been acknowledged, and are in no packing list.", float64(o.Report.FilesUnprotected))
	r.gauge("swarm_files_unreadable", "Files with fewer than k slots in reach.", float64(o.Unreadable))
	for spare, files := range o.Spare {
		r.gauge("swarm_files_by_spare", "Files by how many more slots each could lose.", float64(files), "spare", strconv.Itoa(spare))
	}
	least := o.Weakest()
	full := o.WhenWhole(least)
	if least < 0 {
		least = full
	}
	r.gauge("swarm_least_spare_slots", "Slots that the weakest readable file could still lose.", float64(least))
	r.gauge("swarm_full_spare_slots", "Slots that the same file could lose if it were whole: its n-k.", float64(full))
}

func (r report) repair(o *api.SwarmOverview) {
	r.gauge("swarm_slots_lost", "Slots waiting to be rebuilt.", float64(o.Now.Lost))
	r.gauge("swarm_slots_at_risk", "Slots on silent hosts, inside the grace.", float64(o.Now.AtRisk))
	r.gauge("swarm_holes", "Lost slots that a rebuild could not make.", float64(o.Report.Holes))
	r.gauge("swarm_temporary_bytes", "Bytes of the files that have a term.", float64(o.Report.TemporaryBytes))
	r.gauge("swarm_slots_written_off", "Slots that were wrongly encoded, and are neither proved nor rebuilt.", float64(o.Report.SlotsWrittenOff))
	r.gauge("swarm_copies_retired", "Lost copies of files that are whole elsewhere.", float64(o.Report.CopiesRetired))
	r.gauge("swarm_shelves_moving", "Shelves being rebuilt now.", float64(o.Report.Moving))
	r.gauge("swarm_oldest_loss_seconds", "Age of the oldest loss that is not yet repaired.", o.Now.Oldest.Seconds())
	r.gauge("swarm_oldest_unproved_seconds", "Time since the oldest proof that is still owed fell due.", o.Report.OldestUnproved)
	r.gauge("swarm_hosts_overdue", "Hosts with a proof that has been due for over a quarter of the deadline.", float64(o.Report.HostsOverdue))
	r.gauge("swarm_repair_floor_seconds", "The least time that the links need for the backlog.", o.Now.Floor.Seconds())
	r.gauge("swarm_storm_heal_seconds", "How long repair would take if 5% of the hosts left now.", o.Report.StormHeal)
	r.gauge("swarm_deadline_seconds", "The repair promise.", time.Duration(o.Settings.Deadline).Seconds())
	r.gauge("swarm_proof_lag_seconds", "How far the slowest keeper is behind with its challenges.", o.Report.ProofLag)
}

func (r report) capacity(o *api.SwarmOverview) {
	r.gauge("swarm_offered_bytes", "What hosts give the swarm: seated shelves, a day's trash and free room.", float64(o.Report.BytesOffered))
	r.gauge("swarm_used_bytes", "What seated shelves take of that.", float64(o.Report.BytesUsed))
	r.gauge("swarm_free_bytes", "Free room on the hosts in good standing.", float64(o.Report.BytesFree))
	r.gauge("swarm_admissible_bytes", "How many more bytes of files would be taken, before redundancy.", float64(o.Report.BytesAdmissible))
	for _, limit := range []api.Limit{api.LimitRoom, api.LimitLinks, api.LimitDisks, api.LimitIndex} {
		r.gauge("swarm_limited_by", "Whether this limit would be the one to stop stores.", oneIf(o.Report.LimitedBy == limit), "limit", string(limit))
	}
	if o.Report.FullIn != nil {
		r.gauge("swarm_full_in_seconds", "Time until stores are refused, at the mean rate of the last day.", *o.Report.FullIn)
	}
}

func (r report) strays(o *api.SwarmOverview) {
	r.gauge("swarm_shelves_stray", "Shelves that have no seat, and have not been handed over.", float64(o.Report.Strays))
	r.gauge("swarm_shelves_stray_stuck", "Stray shelves that only a purge can free.", float64(o.Report.StuckStrays))
	r.gauge("swarm_shelves_standby", "Stray or trashed shelves that may get their seats back.", float64(o.Report.Standbys))
	r.gauge("swarm_shelves_awaiting_handover", "Lost shelves for which no host is free until it has handed another over.", float64(o.Report.AwaitingHandover))
	r.gauge("swarm_shelves_trashed", "Shelves that hosts have moved to the trash within a day.", float64(o.Report.Trashed))
	r.gauge("swarm_drop_surge", "Whether a keeper's key has ordered that for shelves that had their seats.", oneIf(o.Report.DropSurge))
}

// nodes has no label for regions: hosts choose them, and could make series without end.
func (r report) nodes(o *api.SwarmOverview) {
	for _, standing := range api.Standings {
		r.gauge("swarm_hosts", "Hosts by standing, less those that left long ago.", float64(o.Hosts[standing]), "standing", string(standing))
	}
	var down, resting float64
	for _, k := range o.Keepers {
		down, resting = down+oneIf(k.Member && k.Down), resting+oneIf(k.Resting != "")
	}
	r.gauge("swarm_keepers", "Keepers that are running.", float64(o.Report.Keepers))
	r.gauge("swarm_keepers_resting", "Keepers that cannot do their work, and have asked the others to.", resting)
	r.gauge("swarm_keepers_absent", "Keepers, members or not, that have had no session, or as members no vote, for a grace.", float64(o.Report.KeepersAbsent))
	r.gauge("swarm_members_down", "Members that are not running, or have had no vote for a grace.", down)
}

func (r report) verdicts(o *api.SwarmOverview) {
	r.gauge("swarm_banned_share", "The share of all bytes that the hosts banned within a day held.", o.Report.BannedShare)
	r.gauge("swarm_bans_waiting", "Hosts whose ban waits for the admin.", float64(o.Report.BansWaiting))
	r.gauge("swarm_gone_share", "The share of all bytes that the hosts declared gone within a deadline held.", o.Report.GoneShare)
	r.gauge("swarm_gone_surge", "Whether that is far more than churn explains.", oneIf(o.Report.GoneSurge))
	r.gauge("swarm_verdicts_withheld", "Hosts with seats that are silent well past the grace, and not declared gone.", float64(o.Report.VerdictsWithheld))
	r.gauge("swarm_hosts_disputed", "Hosts that keep failing other hosts' reads, though they pass their keeper's.", float64(o.Report.HostsDisputed))
	r.gauge("swarm_complaints_overdue", "Complaints that a host fails its readers, with no verdict in half the deadline.", float64(o.Report.ComplaintsOverdue))
}
