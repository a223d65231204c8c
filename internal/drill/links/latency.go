package links

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func sized(size unit.Size) load.Mix { return load.Mix{Min: int64(size), Max: int64(size)} }

func timed(into *load.Latencies, do func() error) error {
	start := time.Now()
	defer func() { into.Add(time.Since(start)) }()
	return do()
}

// roundTrips times one small fetch by a new operator, and then the same again.
func (s *stage) roundTrips(ctx context.Context) error {
	for _, size := range []unit.Size{64 * unit.KiB, 256 * unit.KiB} {
		files := sized(size).Files(s.rng, 9)
		if err := s.fill(ctx, files); err != nil {
			return err
		}
		var first, again load.Latencies
		for _, f := range files {
			o, err := s.newOperator(ctx)
			if err != nil {
				return err
			}
			fetch := func() error { return o.Fetch(ctx, f) }
			if err := errors.Join(s.meetKeeper(ctx, o), timed(&first, fetch), timed(&again, fetch), o.node.Kill()); err != nil {
				return err
			}
		}
		trips := func(l *load.Latencies) float64 { return float64(l.Percentile(50)) / float64(s.RoundTrip) }
		s.report("trips "+size.String(), "median %.2f round trips from hosts never met, %.2f from hosts met", trips(&first), trips(&again))
	}
	return nil
}

// spell is some fetches or stores by one operator.
type spell struct {
	load.Latencies
	bytes int64 // that hosts sent it, by the kernel's count
}

func (p *spell) against(calm *spell) string {
	ms := func(p *spell, percentile float64) int64 { return p.Percentile(percentile).Milliseconds() }
	return fmt.Sprintf("p99 %.2f times calm (%d ms, calm %d; medians %d and %d)",
		float64(p.Percentile(99))/float64(calm.Percentile(99)), ms(p, 99), ms(calm, 99), ms(p, 50), ms(calm, 50))
}

func (p *spell) extra(calm *spell) string {
	return fmt.Sprintf("%+.1f%% bytes", 100*(float64(p.bytes)/float64(calm.bytes)-1))
}

// spell has a new operator do something to each file.
func (s *stage) spell(ctx context.Context, files []load.File, atOnce int, do func(*operator, context.Context, load.File) error) (*spell, error) {
	o, err := s.newOperator(ctx)
	if err != nil {
		return nil, err
	}
	defer o.node.Kill()
	if err := s.meetKeeper(ctx, o); err != nil {
		return nil, err
	}
	p := new(spell)
	_, p.bytes, err = s.traffic(s.hostIPs(), netns.Addrs{o.ip}, func() error {
		return load.Each(ctx, files, atOnce, func(ctx context.Context, _ int, f load.File) error {
			return timed(&p.Latencies, func() error { return do(o, ctx, f) })
		})
	})
	return p, err
}

// slowHosts stores and fetches the same sizes before and after a tenth of the
// hosts lose nine tenths of their links. Nobody tells them, or the operator.
func (s *stage) slowHosts(ctx context.Context) error {
	const atOnce = 4
	files := load.Mix{Min: int64(64 * unit.KiB), Max: int64(unit.MiB)}.Files(s.rng, s.Samples)
	calmStores, err := s.spell(ctx, files, atOnce, (*operator).Store)
	if err != nil {
		return err
	}
	calmFetches, err := s.spell(ctx, files, atOnce, (*operator).Fetch)
	if err != nil {
		return err
	}
	hosts := s.hostIPs()
	for _, i := range s.rng.Perm(len(hosts))[:len(hosts)/10] {
		if err := s.network.Recap(netns.Link{Addr: hosts[i], Up: s.Swarm.Link / 10, Down: s.Swarm.Link / 10}); err != nil {
			return err
		}
	}
	fetches, err := s.spell(ctx, files, atOnce, (*operator).Fetch)
	if err != nil {
		return err
	}
	s.report("slow fetch", "%s; %s", fetches.against(calmFetches), fetches.extra(calmFetches))
	for i, f := range files {
		files[i] = load.NewFile(s.rng.Uint64(), f.Size)
	}
	stores, err := s.spell(ctx, files, atOnce, (*operator).Store)
	if err != nil {
		return err
	}
	s.report("slow store", "%s", stores.against(calmStores))
	return nil
}

// dyingHost fetches files twice. The second time, half way through each, the host
// that is sending at that moment is cut off for good. Its keeper still hears it.
func (s *stage) dyingHost(ctx context.Context) error {
	files := sized(8*unit.MiB).Files(s.rng, 12)
	if err := s.fill(ctx, files); err != nil {
		return err
	}
	calm, err := s.spell(ctx, files, 1, (*operator).Fetch)
	if err != nil {
		return err
	}
	dying, err := s.spell(ctx, files, 1, func(o *operator, ctx context.Context, f load.File) error {
		cut := make(chan error, 1)
		death := time.AfterFunc(calm.Percentile(50)/2, func() {
			victim, err := s.network.LastSender(s.hostIPs(), o.ip)
			if err == nil {
				_, err = s.network.Partition(netns.Addrs{victim}, netns.Addrs{o.ip})
			}
			cut <- err
		})
		err := o.Fetch(ctx, f)
		if death.Stop() {
			return cmp.Or(err, errors.New("a fetch ended before its host could be cut off"))
		}
		return cmp.Or(err, <-cut)
	})
	if err := errors.Join(err, s.network.HealAll()); err != nil {
		return err
	}
	s.report("dying host", "%s; %s", dying.against(calm), dying.extra(calm))
	return nil
}
