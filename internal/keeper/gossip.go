package keeper

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Keepers tell each other of their hosts directly. In etcd, it would be 8,000
// writes a second at the target.
var (
	gossipCall  = wire.Call[time.Duration, gossip]{Path: "/v1/keepers/gossip", From: identity.Keeper, Limit: 64 << 20}
	gossipChore = &chore{"gossip", 256}
)

type gossip struct {
	Generation    uint64        // gives the hosts' numbers their meaning
	AsOf          time.Duration // to ask from next time, by the teller's clock
	Now           time.Duration // by the same clock, which gives times in the pulses their meaning
	Pulses        []census.Pulse
	Proved        []time.Duration // of every host, by number; only for a listener that has just started
	ProofsChecked int64
	ProofLag      time.Duration
	Leftovers     leftoverCounts
	Set           identity.SignedSet

	heard time.Duration // by the listener's clock
}

// gossip leaves out the good hosts of which there is no news. There will be in a
// beat, so a listener that missed some needs no other way to catch up.
func (k *Keeper) gossip(_ context.Context, _ wire.Caller, since time.Duration) (gossip, error) {
	v := k.view.Load()
	g := gossip{Generation: v.Generation.Number, AsOf: v.Counted, Now: k.steady(), ProofsChecked: k.examiner.Checked(), ProofLag: k.docket.lag(k.steady())}
	g.Leftovers = k.countLeftovers()
	g.Set = k.cfg.Self.Trust().SignedSet()
	if since == 0 {
		for i := range v.Hosts {
			g.Proved = append(g.Proved, v.Hosts[i].Pulse.Proved)
		}
	}
	for _, num := range v.Own {
		if h := v.Host(num); h.Pulse.Standing != "" && (h.Dated > since || h.Pulse.Standing != wire.Good) {
			p := h.Pulse
			p.AgeOfVitals = time.Since(h.PulseAt)
			g.Pulses = append(g.Pulses, p)
		}
	}
	return g, nil
}

func (k *Keeper) listenToKeepers(v *census.View) {
	for _, keeper := range v.Others() {
		k.do(gossipChore, keeper.ID, func(ctx context.Context) error {
			next := time.After(k.upkeep(min(k.deadline.Beat(), time.Second)))
			last, _ := k.lastGossip(keeper.ID)
			asked := k.steady()
			g, err := ask(ctx, k, 4*k.deadline.Beat(), gossipCall, keeper, last.AsOf)
			// In this order, since a keeper that has just been added brings the set that names it.
			if k.sets.hear(g.Set); k.cfg.Self.Trust().Omits(keeper.ID) {
				return k.endSession(ctx, keeper)
			} else if err != nil {
				return err
			}
			current, skew := g.Generation == k.view.Load().Generation.Number, asked-g.Now
			if current {
				k.roster.hearProved(g.Proved, skew)
			}
			if !current || !k.roster.hear(keeper.ID, g.Pulses, skew, k.view.Load().Surveying()) {
				g.AsOf = last.AsOf
			}
			g.Pulses, g.Proved, g.heard = nil, nil, k.steady()
			k.gossiped.Store(keeper.ID, g)
			select {
			case <-next:
			case <-ctx.Done():
			}
			return nil
		})
	}
}

// lastGossip returns what another keeper last said, less the pulses.
func (k *Keeper) lastGossip(from identity.ID) (gossip, bool) {
	last, _ := k.gossiped.Load(from)
	g, ok := last.(gossip)
	return g, ok
}

// hear takes in a keeper's word on those hosts that are indeed its own, and
// reports whether they all were. Our clock is ahead of that keeper's by skew.
// A host's count of seats heard can fall only during a survey.
func (r *roster) hear(from identity.ID, pulses []census.Pulse, skew time.Duration, surveying bool) (all bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all = true
	for _, p := range pulses {
		if h := r.hosts[p.Num]; h != nil && h.keeper == from {
			p.Proved = max(p.Proved+skew, h.pulse.Proved)
			if p.Standing == wire.Silent && h.pulse.Standing == wire.Silent {
				p.SilentMS = min(p.SilentMS, h.pulse.SilentMS) // Its keeper may have restarted since.
			}
			if h.pulse.Surveyed > p.Surveyed || h.pulse.Surveyed == p.Surveyed && !surveying {
				p.NoteSurvey(h.pulse.Surveyed, h.pulse.Shown)
			}
			h.pulse, h.pulseAt = p, time.Now().Add(-p.AgeOfVitals)
		} else {
			all = false
		}
	}
	return all
}

// hearProved takes in how far another keeper knows each host to have been proved.
// The catalog has that only for the slowest of them.
func (r *roster) hearProved(proved []time.Duration, skew time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for num, through := range proved {
		if h := r.hosts[group.HostNum(num)]; h != nil && through != 0 && through+skew > h.pulse.Proved {
			if h.pulse.Proved = through + skew; h.watch != nil {
				h.watch.dossier.Resume(h.pulse.Proved)
			}
		}
	}
}
