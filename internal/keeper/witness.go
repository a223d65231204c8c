package keeper

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

var witnessChore = &chore{"ask witnesses", 1}

const (
	keeperWitnesses = 2
	hostWitnesses   = 5
	// maxSeatlessAsked bounds what silent keys that hold nothing add to a round of
	// questions. The others wait for a later one.
	maxSeatlessAsked = 8 * wire.MaxProbe
)

// startWitnessing asks others whether they can reach the hosts that we cannot.
func (k *Keeper) startWitnessing(v *census.View, silent []catalog.Host, wide bool, asked judge.Time) {
	if len(silent) == 0 {
		return
	}
	k.do(witnessChore, nil, func(ctx context.Context) error {
		pause := time.After(k.deadline.Beat()) // refusals come back at once
		secret.Shuffle(len(silent), func(i, j int) { silent[i], silent[j] = silent[j], silent[i] })
		seatless := 0
		silent = slices.DeleteFunc(silent, func(h catalog.Host) bool {
			if v.Host(h.Num).Shelves > 0 {
				return false
			}
			seatless++
			return seatless > maxSeatlessAsked
		})
		batches := slices.Collect(slices.Chunk(silent, wire.MaxProbe))
		each(len(batches), func(i int) { k.askWitnesses(ctx, v, batches[i], wide, asked) })
		select {
		case <-pause:
		case <-ctx.Done():
		}
		return nil
	})
}

// askWitnesses believes any keeper that has reached a host, and in an ordinary loss
// any that has missed it. Keepers may all be cut off together, so a wide silence is
// confirmed only by hosts. As those may lie, they are drawn by seats and their
// majority decides. No testimony counts against a host that answers us.
func (k *Keeper) askWitnesses(ctx context.Context, v *census.View, silent []catalog.Host, wide bool, asked judge.Time) {
	keepers := slices.DeleteFunc(v.Others(), func(p wire.Peer) bool { return !slices.Contains(v.Working, p.ID) })
	secret.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	answered, byKeepers := k.probeThrough(ctx, keepers[:min(keeperWitnesses, len(keepers))], silent)
	byHosts := make([][]identity.ID, len(silent))
	if wide || answered == 0 {
		var hosts []wire.Peer
		for _, h := range k.view.Load().SampleBySeats(secret, hostWitnesses, func(*census.Host) bool { return true }) {
			hosts = append(hosts, h.Record.Peer)
		}
		answered, byHosts = k.probeThrough(ctx, hosts, silent)
	}
	for i, record := range silent {
		testimony, witness := judge.Missed, identity.ID{}
		switch {
		case len(byKeepers[i]) > 0:
			testimony, witness = judge.Reached, byKeepers[i][0]
		case answered == 0:
			testimony = judge.NoWitness
		case 2*len(byHosts[i]) >= answered:
			testimony = judge.Reached
		}
		k.withWatch(record.Num, nil, func(h *host, _ judge.Time) {
			h.watch.dossier.Witnessed(asked, testimony)
			h.watch.witness = witness
		})
	}
}

// probeThrough returns how many witnesses answered, and which reached each host.
func (k *Keeper) probeThrough(ctx context.Context, witnesses []wire.Peer, hosts []catalog.Host) (answered int, reachedBy [][]identity.ID) {
	req := wire.ProbeRequest{Within: 2 * k.deadline.Beat()}
	for _, h := range hosts {
		req.Hosts = append(req.Hosts, h.Peer)
	}
	replies := make([][]bool, len(witnesses))
	each(len(witnesses), func(i int) { replies[i], _ = ask(ctx, k, 2*req.Within, wire.Probe, witnesses[i], req) })

	reachedBy = make([][]identity.ID, len(hosts))
	for i, reply := range replies {
		if len(reply) != len(hosts) {
			continue
		}
		answered++
		for j, reached := range reply {
			if reached {
				reachedBy[j] = append(reachedBy[j], witnesses[i].ID)
			}
		}
	}
	return answered, reachedBy
}

// probe is this keeper's testimony for another.
func (k *Keeper) probe(ctx context.Context, _ wire.Caller, req wire.ProbeRequest) ([]bool, error) {
	if len(req.Hosts) > wire.MaxProbe {
		return nil, wire.Errorf(wire.Usage, "a probe names at most %d hosts", wire.MaxProbe)
	}
	reached := make([]bool, len(req.Hosts))
	each(len(reached), func(i int) {
		_, err := ask(ctx, k, min(req.Within, k.deadline.Grace()), wire.Ping, req.Hosts[i], wire.PaddedPing())
		reached[i] = err == nil
	})
	if err := k.fitness.callError(); err != nil {
		return nil, wire.Errorf(wire.Unavailable, "this keeper cannot make calls: %v", err) // so it would miss any host
	}
	return reached, nil
}

// reportWithheld counts the hosts whose verdict is overdue, whatever the reason:
// witnesses that reach them, no witnesses, or a keeper's clock that stands still.
func (k *Keeper) reportWithheld(v *census.View, r *wire.SwarmReport) {
	limit, seats := k.deadline.Grace()*3/2, 0
	for h := range v.All() {
		if h.Shelves > 0 && !h.Retired() && h.Pulse.Standing == wire.Silent && k.steady()-time.Duration(h.Pulse.SilentMS)*time.Millisecond > limit {
			r.VerdictsWithheld, seats = r.VerdictsWithheld+1, seats+h.Shelves
		}
	}
	if r.VerdictsWithheld > 0 && k.canWrite(v) { // else the cause is known, and has its own warning
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with %d seats have been silent for over %v and have not been declared gone, so their shelves are neither proved nor moved; "+
			"if other hosts reach them, mend the keepers' network", r.VerdictsWithheld, seats, limit.Round(time.Second)))
	}
}
