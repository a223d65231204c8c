package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/unit"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Proofs has real hosts challenged as often as a keeper will, first by one
// keeper and then by more, which join the running swarm.
type Proofs struct {
	Hosts, Groups, Keepers int
	Size                   unit.Size // of each file
	Deadline               time.Duration
	For                    time.Duration
}

// Run returns the proofs checked for each second of the keepers' CPU.
func (p Proofs) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	s := config.DefaultSettings
	s.Deadline, s.Period = unit.Duration(p.Deadline), unit.Duration(p.Deadline/120)
	r, err := newRig(b, s, p.Keepers, 1)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	b.Log.Printf("writing %d slots on %d hosts", p.Groups*filesPerGroup*s.N, p.Hosts)
	if err := r.furnish(ctx, p.Hosts, p.Groups, int64(p.Size)); err != nil {
		return nil, err
	}
	if err := errors.Join(start(r.keepers[0]), start(r.hosts...)); err != nil {
		return nil, err
	}
	one, figures, err := p.measure(ctx, r, 1)
	if err != nil || p.Keepers == 1 {
		return figures, err
	}
	if err := start(r.keepers[1:]...); err != nil {
		return figures, err
	}
	all, more, err := p.measure(ctx, r, p.Keepers)
	if err != nil {
		return figures, err
	}
	return append(append(figures, more...), Figure{fmt.Sprintf("%d keepers' cores against one's", p.Keepers), float64(p.Keepers) * all / one, "times"}), nil
}

func (p Proofs) measure(ctx context.Context, r *rig, keepers int) (perCPU float64, figures []Figure, err error) {
	r.Log.Printf("keepers: %d", keepers)
	whole := func(s wire.SwarmReport) bool {
		return s.Keepers == keepers && s.Groups == int64(p.Groups) && s.SlotsLost == 0 && len(s.Hosts) == p.Hosts &&
			!slices.ContainsFunc(s.Hosts, func(h wire.HostReport) bool { return h.Standing != wire.Good })
	}
	if _, err := r.awaitStatus(ctx, "every shelf to be found", whole); err != nil {
		return 0, nil, err
	}
	if err := load.Sleep(ctx, p.For/4); err != nil { // connections are made, and gossip gets going
		return 0, nil, err
	}
	before, err := r.awaitStatus(ctx, "a whole swarm", whole)
	began, keeperCPU, hostCPU := time.Now(), cpuOf(r.keepers...), cpuOf(r.hosts...)
	if err := errors.Join(err, load.Sleep(ctx, p.For)); err != nil {
		return 0, nil, err
	}
	after, err := r.awaitStatus(ctx, "a report", func(wire.SwarmReport) bool { return true })
	if err != nil {
		return 0, nil, err
	} else if after.SlotsLost > 0 {
		return 0, nil, fmt.Errorf("%d slots were given up for lost, though every host is honest", after.SlotsLost)
	}
	proofs, name := float64(after.ProofsChecked-before.ProofsChecked), fmt.Sprintf("keepers=%d: ", keepers)
	perCPU = proofs / (cpuOf(r.keepers...) - keeperCPU).Seconds()
	return perCPU, []Figure{
		{name + "proofs", proofs / time.Since(began).Seconds(), "a second"},
		{name + "proofs checked", perCPU, "per keeper CPU-second"},
		{name + "proofs made", proofs / (cpuOf(r.hosts...) - hostCPU).Seconds(), "per host CPU-second"},
		{name + "lag", after.ProofLag, "s"},
		mebibytes(name+"first keeper's memory", r.keepers[0].Memory()),
	}, nil
}
