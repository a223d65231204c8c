package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Proofs has real hosts challenged by one keeper, as often as it will.
type Proofs struct {
	Hosts, Groups int
	Files         int       // in a group
	Size          unit.Size // of each file
	Deadline      time.Duration
	For           time.Duration
}

// Run returns the proofs checked for each second of the keeper's CPU.
func (p Proofs) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	r, err := newRig(b, p.settings(), 1, 1)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	if err := p.start(ctx, r); err != nil {
		return nil, err
	}
	t, err := p.measure(ctx, r)
	if err != nil {
		return nil, err
	}
	return append(t.figures(""), mebibytes("the keeper's memory", r.keepers[0].Memory())), nil
}

func (p Proofs) settings() config.Settings {
	s := config.DefaultSettings
	s.Deadline, s.Period = unit.Duration(p.Deadline), unit.Duration(p.Deadline/120)
	return s
}

// start makes p's hosts and groups for each keeper, and returns once the keepers
// have found every shelf.
func (p Proofs) start(ctx context.Context, r *rig) error {
	hosts, groups := len(r.keepers)*p.Hosts, len(r.keepers)*p.Groups
	r.Log.Printf("writing %d slots on %d hosts", groups*p.Files*r.settings.Code.N, hosts)
	if err := r.fillHosts(ctx, hosts, groups, p.Files, int64(p.Size)); err != nil {
		return err
	}
	if err := errors.Join(start(r.keepers...), start(r.hosts...)); err != nil {
		return err
	}
	_, err := r.awaitStatus(ctx, "every shelf to be found", func(s api.SwarmReport) bool {
		return s.Keepers == len(r.keepers) && s.Groups == int64(groups) && s.SlotsLost == 0 && len(s.Hosts) == hosts &&
			!slices.ContainsFunc(s.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good && h.Standing != api.Slow })
	})
	return err
}

// tally is what a swarm has done by some time or, less an earlier one, since then.
type tally struct {
	seconds, proofs float64
	hostCPU         float64
	keeperCPU       []float64
	lag             float64
}

func (r *rig) tally(ctx context.Context) (tally, error) {
	s, err := r.awaitStatus(ctx, "a report", func(api.SwarmReport) bool { return true })
	t := tally{seconds: float64(time.Now().UnixMilli()) / 1000, proofs: float64(s.ProofsChecked), lag: s.ProofLag}
	for _, keeper := range r.keepers {
		t.keeperCPU = append(t.keeperCPU, keeper.CPU().Seconds())
	}
	t.hostCPU = cpuOf(r.hosts...).Seconds()
	if err == nil && (s.SlotsLost > 0 || s.Keepers != len(r.keepers)) {
		err = fmt.Errorf("every node is sound, yet %d slots are given up for lost, and %d keepers of %d have a session", s.SlotsLost, s.Keepers, len(r.keepers))
	}
	return t, err
}

func (p Proofs) measure(ctx context.Context, r *rig) (tally, error) {
	r.Log.Print("timing")
	if err := load.Sleep(ctx, p.For/4); err != nil { // connections are made, and gossip gets going
		return tally{}, err
	}
	before, err := r.tally(ctx)
	if err := errors.Join(err, load.Sleep(ctx, p.For)); err != nil {
		return tally{}, err
	}
	t, err := r.tally(ctx)
	t.seconds, t.proofs, t.hostCPU = t.seconds-before.seconds, t.proofs-before.proofs, t.hostCPU-before.hostCPU
	for i, spent := range before.keeperCPU {
		t.keeperCPU[i] -= spent
	}
	return t, err
}

func (t tally) rate() float64 { return t.proofs / t.seconds }

func (t tally) figures(prefix string) []Figure {
	keeperCPU := 0.0
	for _, spent := range t.keeperCPU {
		keeperCPU += spent
	}
	return []Figure{
		{prefix + "proofs", t.rate(), "a second"},
		{prefix + "proofs checked", t.proofs / keeperCPU, "per keeper CPU-second"},
		{prefix + "proofs made", t.proofs / t.hostCPU, "per host CPU-second"},
		{prefix + "lag", t.lag, "s"},
	}
}
