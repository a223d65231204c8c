package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

var witnessChore = &chore{"ask witnesses", 1}

// startWitnessing asks others whether they can reach the hosts that we cannot.
func (k *Keeper) startWitnessing(v *census.View, silent []catalog.Host, asked judge.Time) {
	if len(silent) == 0 {
		return
	}
	k.do(witnessChore, nil, func(ctx context.Context) error {
		pause := time.After(k.deadline.Beat()) // refusals come back at once
		batches := slices.Collect(slices.Chunk(silent, wire.MaxProbe))
		each(len(batches), func(i int) { k.askWitnesses(ctx, v, batches[i], asked) })
		select {
		case <-pause:
		case <-ctx.Done():
		}
		return nil
	})
}

// askWitnesses believes any keeper that has reached a host. Hosts are asked
// only if no keeper answers, and as they may lie, their majority decides.
func (k *Keeper) askWitnesses(ctx context.Context, v *census.View, silent []catalog.Host, asked judge.Time) {
	keepers := slices.DeleteFunc(v.Others(), func(p wire.Peer) bool { return !slices.Contains(v.Working, p.ID) })
	secret.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	answered, reachedBy := k.probeThrough(ctx, keepers[:min(2, len(keepers))], silent)
	byKeepers := answered > 0
	if !byKeepers {
		var hosts []wire.Peer
		for _, h := range k.view.Load().Sample(secret, 5, func(*census.Host) bool { return true }) {
			hosts = append(hosts, h.Record.Peer)
		}
		answered, reachedBy = k.probeThrough(ctx, hosts, silent)
	}
	for i, record := range silent {
		testimony, witness := judge.Missed, identity.ID{}
		switch {
		case answered == 0:
			testimony = judge.NoWitness
		case byKeepers && len(reachedBy[i]) > 0:
			testimony, witness = judge.Reached, reachedBy[i][0]
		case 2*len(reachedBy[i]) >= answered:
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
		_, err := ask(ctx, k, min(req.Within, k.deadline.Grace()), wire.Ping, req.Hosts[i], wire.PingRequest{})
		reached[i] = err == nil
	})
	return reached, nil
}
