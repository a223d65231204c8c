package promises

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// outageStream comes after the traffic's streams, of which there is one for each restore.
const outageStream = 1 << 20

// OutageStorm is the harsh case for hosts that go away and come back. Each holds what 1.3 PB is to a
// host of the target, in half of its space. Test reads are not scaled, so they take much of each link.
func OutageStorm() Storm {
	const fileSize = 2_400_000
	p := TrueWeightStorm()
	p.Hosts, p.Keepers, p.Regions, p.Deadline = 60, 3, 15, 40*time.Second
	p.MinSize, p.MeanSize, p.FetchMax, p.StoreMax = fileSize, fileSize, fileSize, fileSize
	p.Weight, p.ShelfSize, p.Space = 4.16, 300_000, 84_000_000 // 260 files
	p.Queue, p.SlowShare, p.Restores = 0, 0, 0
	p.FetchShare, p.StoreShare = 0.0533, 0.00437 // a fetch every 4 s, and a store every 8 s
	p.Outages, p.Hours, p.Liar = "home", 15, true
	return p
}

// outageStoreSize is that of the files that are stored during outages.
const outageStoreSize = 128 * unit.KiB

// outageRun is a storm in which hosts keep going away, and most come back.
type outageRun struct {
	*storm
	tally *verdict.Outages

	mu     sync.Mutex
	places []*node // nil while the host is away
}

// measureOutages is [storm.measure] for a storm with [Storm.Outages].
func (s *storm) measureOutages(ctx context.Context) (*verdict.Outages, error) {
	mix, _ := outages.Named(s.p.Outages) // It has been validated.
	deadline := settings.Deadline(s.p.Deadline)
	length := time.Duration(s.p.Hours / 24 * float64(deadline.Day()))
	if err := s.prepare(ctx); err != nil {
		return nil, err
	}
	oldest := 1.5 // deadlines, where test reads take more of a link than they would at the target
	if s.p.Scaled {
		oldest = 1
	}
	r := &outageRun{storm: s, tally: verdict.NewOutages(s.p.String(), deadline, s.p.K, oldest)}
	r.places = slices.DeleteFunc(s.hosts(), func(h *node) bool { return h == s.liar })

	playing, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	background.Go(func() { s.traffic.Play(playing) })
	if err := load.Sleep(ctx, s.p.Deadline); err != nil {
		return nil, err
	}
	background.Go(func() { r.watchStandings(playing) })

	began := time.Now()
	ending, end := context.WithDeadline(ctx, began.Add(length+s.p.Deadline)) // The last outage has a deadline to be covered in.
	defer end()
	var faults errgroup.Group
	faults.Go(func() error { return r.starveReaders(ending, length*2/3) })
	for _, e := range mix.Schedule(load.NewRand(s.Seed, outageStream), len(r.places), deadline, length) {
		if load.Sleep(ctx, time.Until(began.Add(e.At))) == nil {
			faults.Go(func() error { return r.takeAway(ending, e) })
		}
	}
	<-ending.Done()
	stop()
	if err := errors.Join(faults.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	background.Wait()
	return r.tally, r.countSlots(ctx)
}

// starveReaders has the liar, if there is one, go on passing its proofs and send its readers next to nothing.
func (r *outageRun) starveReaders(ctx context.Context, after time.Duration) error {
	if r.liar == nil || load.Sleep(ctx, after) != nil {
		return nil
	}
	r.log.Printf("%s starves its readers", r.liar.label)
	r.tally.Starves(r.liar.name, record.Now())
	starving := r.strike(ctx, "liar-trickle")
	return starving.forGood(starving.fault([]*node{r.liar}, record.NoReads, record.Dishonest), behave(liar.Conduct{Vice: liar.Trickle}, r.mask))
}

// swap puts a host, or nil, in a place, and returns what was there.
func (r *outageRun) swap(place int, host *node) *node {
	r.mu.Lock()
	defer r.mu.Unlock()
	host, r.places[place] = r.places[place], host
	return host
}

// takeAway plays one event. The host's packets are dropped, so that no reset gives it away. It stays away if ctx ends first.
func (r *outageRun) takeAway(ctx context.Context, e outages.Event) error {
	host := r.swap(e.Host, nil)
	if host == nil {
		return nil
	}
	r.log.Printf("%s: %v", host.label, e.Kind)
	r.tally.Away(host.name, e.Kind == outages.Departure, record.Now())
	hosts, s := []*node{host}, r.strike(r.lasting, "outage")
	disconnect, connect := cut(s, hosts)
	stop, start := host.Kill, s.startAll(hosts)
	switch e.Kind {
	case outages.LineDown:
		stop, start = pause(s, hosts)
	case outages.Departure:
		err := s.forGood(s.fault(hosts, record.Down), func() error { return errors.Join(disconnect(), stop(), host.emptyDisk()) })
		if err == nil {
			host, err = r.swarm.addHost(r.lasting)
		}
		if err == nil {
			r.enrol(host, record.Now())
			r.swap(e.Host, host)
		}
		return err
	}
	wait := func() error { return load.Sleep(ctx, e.Kind.Length(settings.Deadline(r.p.Deadline))) }
	if err := s.during(s.fault(hosts, record.Down), disconnect, stop, wait, connect, start); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%v of %s: %w", e.Kind, host.label, err)
	} else if err == nil {
		r.tally.Back(host.name, record.Now())
		r.swap(e.Host, host)
	}
	return nil
}

// watchStandings asks for the status forty times in a deadline, and tells of each hour.
func (r *outageRun) watchStandings(ctx context.Context) {
	deadline := settings.Deadline(r.p.Deadline)
	for told := time.Now(); load.Sleep(ctx, r.p.Deadline/40) == nil; {
		began := record.Now()
		status, err := r.bed.status(ctx)
		if err != nil {
			continue
		}
		r.tally.Observe(status, began)
		if time.Since(told) >= deadline.Day()/24 {
			told = time.Now()
			r.Record.Write(record.Record{Reports: []record.Report{operator.ReportOf(status, record.Since(began), deadline, r.p.N)}})
			r.log.Print(r.tally.EndHour())
		}
	}
}

// countSlots finds how many of each file's slots lie intact on some disk, whether or not its host is running.
func (r *outageRun) countSlots(ctx context.Context) error {
	r.log.Print("checking the hosts' disks")
	return load.Each(ctx, r.hosts(), runtime.GOMAXPROCS(0), func(ctx context.Context, _ int, host *node) error {
		intact, err := r.bed.inspect(ctx, host)
		if err != nil && !r.tally.Departed(host.name) { // This can only make the count too low.
			r.log.Printf("inspect %s: %v", host.label, err)
		}
		r.Record.Write(record.Record{Inspections: []record.Inspection{{Host: host.name, Intact: intact}}})
		return nil
	})
}
