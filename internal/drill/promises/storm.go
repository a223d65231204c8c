package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Each choice of a storm has a random stream of its own, so that changing one
// parameter leaves the rest of a seed's storm as it was. The traffic's come after these.
const (
	fillStream uint64 = iota
	slowStream
	victimStream
	liarStream
)

// These lie past the traffic's.
const (
	ageStream uint64 = 1<<16 + iota
	rebootStream
)

// fillAtOnce is how many stores fill a swarm together.
const fillAtOnce = 16

// A stormbed is a [testbed] whose links can be capped and metered. One of processes
// can do all this by the product's commands and gateway, so that any version can be timed.
type stormbed interface {
	testbed
	// capLinks gives a filled swarm the storm's links. It returns an endpoint with no cap,
	// and one for each restore.
	capLinks(ctx context.Context, p Storm, slow []*node) (everyone operator.Endpoint, restores []operator.Endpoint, _ error)
	// meters returns the running totals that it has. Those that hosts keep are summed over the ones given.
	meters(hosts []*node) (map[record.Meter]int64, error)
	// sample records what the hosts are doing, and when one is first called silent, until ctx ends. The simulator does not.
	sample(ctx context.Context, p Storm, hosts []*node, out *record.Writer) error
	// stat returns the reports that it got, even beside an error. Like status, it
	// takes nothing from the hosts' links.
	stat(ctx context.Context, cids []string) ([]api.FileReport, error)
	status(ctx context.Context) (api.SwarmReport, error)
	// inspect returns the intact slots on a host's disk, even beside an error.
	inspect(ctx context.Context, host *node) ([]record.FileSlot, error)
}

// storm is a run with one plan of faults: some hosts leave for good, and one may lie.
type storm struct {
	*run
	p       Storm
	bed     stormbed
	log     *log.Logger
	traffic operator.StormTraffic
	losses  *verdict.Losses

	slow, victims []*node
	rebooting     []*node
	liar          *node
	mask          *liar.Host  // in front of it
	healed        record.Time // see [record.Storm]
}

// Figures are what a storm has measured.
type Figures interface{ Print(io.Writer) }

// play runs a storm on a swarm that holds an archive, and judges its record in dir.
// If the storm was played, there are figures, even beside an error that says what
// the swarm did wrong. It also returns the files that were stored meanwhile.
func (p Storm) play(ctx context.Context, bed stormbed, archive []load.File, dir string, log *log.Logger) (_ Figures, stored []load.File, _ error) {
	path := filepath.Join(dir, RecordFile)
	os.Remove(path) // an earlier storm's
	out, err := record.Append(path)
	if err != nil {
		return nil, nil, err
	}
	s := &storm{
		run: &run{Options: Options{Seed: p.Seed, Record: out, Log: slog.New(slog.DiscardHandler)}, swarm: bed},
		p:   p, bed: bed, log: log, losses: verdict.NewLosses(p.Deadline),
	}
	var mu sync.Mutex
	s.traffic = p.traffic(archive, out, func(file load.File) {
		s.losses.Expect(file.CID)
		mu.Lock()
		defer mu.Unlock()
		stored = append(stored, file)
	})
	lasting, stop := context.WithCancel(ctx)
	s.background, s.lasting = errgroup.WithContext(lasting)
	var tally *verdict.Outages
	var wrong error
	if p.Outages == "" {
		wrong, err = s.measure(s.lasting)
	} else {
		tally, err = s.measureOutages(s.lasting)
	}
	stop()
	if err := errors.Join(err, s.background.Wait(), out.Close()); err != nil {
		return nil, stored, err
	}
	r, _, err := record.Read(path)
	if err != nil {
		return nil, stored, err
	}
	if tally != nil {
		return tally, stored, tally.Judge(r, s.losses.Files())
	}
	figures, err := verdict.JudgeStorm(r)
	if figures == nil {
		return nil, stored, errors.Join(err, wrong)
	}
	s.tellOfRobbed(figures.Robbed)
	return figures, stored, errors.Join(err, wrong)
}

func (p Storm) traffic(archive []load.File, out *record.Writer, stored func(load.File)) operator.StormTraffic {
	mix := load.Mix{Min: int64(p.MinSize), Max: int64(p.StoreMax)}
	timeout := p.Deadline
	if p.Outages != "" { // Its stores are small, and its fetches large.
		mix, timeout = load.Mix{Min: int64(outageStoreSize), Max: int64(outageStoreSize)}, 2*p.Deadline
	}
	return operator.StormTraffic{
		Archive: archive, Seed: p.Seed, Record: out,
		FetchBytes: p.FetchShare * p.allLinks(), FetchMax: int64(p.FetchMax), FetchTimeout: timeout,
		Stores: p.StoreShare * p.allLinks() * p.fileShare() / mix.Mean(), StoreMix: mix, Stored: stored,
	}
}

// measure plays the traffic through a warm-up, the calm and the storm. Its first
// result is what the swarm did wrong that the record does not show.
func (s *storm) measure(ctx context.Context) (wrong, err error) {
	if err := s.prepare(ctx); err != nil {
		return nil, err
	}
	playing, stop := context.WithCancel(ctx)
	var operators sync.WaitGroup
	operators.Go(func() { s.traffic.Play(playing) })
	defer operators.Wait()
	defer stop()

	calm := s.p.deadlines(s.p.Calm)
	s.log.Printf("warming up, then calm for %v", calm.Round(time.Second))
	terms := record.Storm{Title: s.p.String(), Deadline: s.p.Deadline, Link: s.p.Link, SlotScale: s.p.slotScale(), RepairCost: s.p.code().RepairCost()}
	// At first connections are being made, and a restore reads megabytes ahead.
	if terms.Calm, err = s.pass(ctx, calm/2); err != nil {
		return nil, err
	} else if _, err := s.pass(ctx, calm); err != nil {
		return nil, err
	}
	if status, err := s.bed.status(ctx); err == nil {
		terms.Forecast, terms.Full = time.Duration(status.StormHeal*float64(time.Second)), status.Full
	}
	s.background.Go(func() error { return s.bed.sample(playing, s.p, s.hosts(), s.Record) })
	if wrong, err = s.strikeAndHeal(ctx); err != nil {
		return nil, err
	} else if terms.End, err = s.readMeters(); err != nil {
		return nil, err
	}
	terms.Healed = s.healed
	s.Record.Write(record.Record{Storms: []record.Storm{terms}})
	stop()
	operators.Wait()
	return errors.Join(wrong, s.lookBack(ctx)), nil
}

func (s *storm) prepare(ctx context.Context) error {
	for _, n := range s.swarm.nodes() {
		s.enrol(n, 0)
	}
	s.slow = shuffled(load.NewRand(s.Seed, slowStream), s.hosts())[:s.p.shareOfHosts(s.p.SlowShare)]
	everyone, restores, err := s.bed.capLinks(ctx, s.p, s.slow)
	if err != nil {
		return err
	}
	s.traffic.Endpoint = everyone
	for i, endpoint := range restores {
		s.traffic.Restores = append(s.traffic.Restores, &operator.Restore{Endpoint: endpoint, Name: fmt.Sprint("operator-", i+1)})
	}
	if err := s.awaitWhole(ctx); err != nil {
		return err
	}
	s.tellOfHoldings()
	if s.victims, err = s.chooseVictims(); err != nil {
		return err
	} else if s.p.Liar {
		if err := s.chooseLiar(ctx); err != nil {
			return fmt.Errorf("make a host lie: %w", err)
		}
	}
	staying := slices.DeleteFunc(s.hosts(), func(h *node) bool { return h == s.liar || slices.Contains(s.victims, h) })
	s.rebooting = shuffled(load.NewRand(s.Seed, rebootStream), staying)[:s.p.Reboots]
	return nil
}

// chooseVictims passes over hosts with less than half the usual load, such as
// the victims of an earlier storm: losing them would be too easy.
func (s *storm) chooseVictims() ([]*node, error) {
	if s.p.Outages != "" {
		return nil, nil
	}
	held, _ := s.losses.Held()
	mean := func(hosts ...*node) (bytes int64) {
		for _, h := range hosts {
			bytes += held[h.name]
		}
		return bytes / int64(len(hosts))
	}
	least, rng := mean(s.hosts()...)/2, load.NewRand(s.Seed, victimStream)
	if s.p.Random > 0 {
		hosts := slices.DeleteFunc(s.hosts(), func(h *node) bool { return mean(h) < least })
		if len(hosts) < s.p.leaving() {
			return nil, fmt.Errorf("only %d hosts hold enough to be worth losing; fill a fresh swarm", len(hosts))
		}
		return shuffled(rng, hosts)[:s.p.leaving()], nil
	}
	var regions [][]*node
	for _, h := range s.hosts() {
		i := slices.IndexFunc(regions, func(r []*node) bool { return r[0].region == h.region })
		if i < 0 {
			i, regions = len(regions), append(regions, nil)
		}
		regions[i] = append(regions[i], h)
	}
	// Some region is at least average, so one is always left.
	return pick(rng, slices.DeleteFunc(regions, func(hosts []*node) bool { return mean(hosts...) < least })), nil
}

// chooseLiar puts a liar in front of one ordinary host. It tells the truth until the
// storm: caught in the calm, it would spoil that instead. This is the only part of
// a storm that knows the product's keys and protocol.
func (s *storm) chooseLiar(ctx context.Context) (err error) {
	ordinary := slices.DeleteFunc(s.hosts(), func(h *node) bool { return slices.Contains(s.victims, h) || slices.Contains(s.slow, h) })
	if len(ordinary) == 0 {
		return errors.New("every host that stays is slow")
	} else if err := s.readKeys(); err != nil {
		return err
	}
	s.liar = shuffled(load.NewRand(s.Seed, liarStream), ordinary)[0]
	s.log.Printf("%s will be the liar", s.liar.label)
	s.mask, err = s.strike(ctx, "liar-sabotage").front(s.liar, s.p.Deadline)
	return err
}

func (s *storm) strike(ctx context.Context, kind string) *strike {
	return &strike{run: s.run, ctx: ctx, kind: kind}
}

// strikeAndHeal takes the victims away, and returns once their slots have healed or it
// is time to give up. Its first result is what it gave up on.
func (s *storm) strikeAndHeal(ctx context.Context) (unfinished, err error) {
	if s.liar != nil {
		lying := s.strike(ctx, "liar-sabotage")
		if err := lying.forGood(lying.fault([]*node{s.liar}, record.Dishonest), behave(liar.Conduct{Vice: liar.Sabotage}, s.mask)); err != nil {
			return nil, err
		}
	}
	var allLeft atomic.Bool
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error {
		defer allLeft.Store(true)
		return s.leave(ctx)
	})
	work.Go(func() error { return s.reboot(ctx) })
	work.Go(func() (err error) {
		unfinished, err = s.awaitHealing(ctx, &allLeft)
		return err
	})
	err = work.Wait()
	return unfinished, err
}

// leave takes the victims away, evenly spaced.
func (s *storm) leave(ctx context.Context) error {
	if s.p.Over == 0 || len(s.victims) == 1 {
		return s.cutOff(ctx, s.victims...)
	}
	start, gap := time.Now(), s.p.deadlines(s.p.Over)/time.Duration(len(s.victims)-1)
	for i, victim := range s.victims {
		if err := load.Sleep(ctx, time.Until(start.Add(time.Duration(i)*gap))); err != nil {
			return err
		} else if err := s.cutOff(ctx, victim); err != nil {
			return err
		}
	}
	return nil
}

// reboot switches hosts off and on again, starting at even gaps over the storm's first third of a deadline.
func (s *storm) reboot(ctx context.Context) error {
	var reboots errgroup.Group
	for i, h := range s.rebooting {
		restart := s.strike(ctx, "storm-reboot")
		restart.rng = load.NewRand(s.Seed+uint64(i), rebootStream)
		reboots.Go(func() error {
			if err := load.Sleep(ctx, s.p.deadlines(float64(i+1)/float64(len(s.rebooting))/3)); err != nil {
				return err
			}
			s.log.Printf("rebooting: %s", h.label)
			off, on := kill(restart, []*node{h})
			stayOff := func() error { return load.Sleep(ctx, settings.Deadline(s.p.Deadline).Grace()/3) }
			return restart.during(restart.fault([]*node{h}, record.Down), off, stayOff, on)
		})
	}
	return reboots.Wait()
}

// cutOff drops hosts' packets before it kills them, so that no reset gives them away.
func (s *storm) cutOff(ctx context.Context, hosts ...*node) error {
	leaving := s.strike(ctx, "storm")
	return leaving.forGood(leaving.fault(hosts, record.Down), func() error {
		at := record.Now()
		var labels []string
		for _, h := range hosts {
			s.losses.Depart(h.name, at)
			labels = append(labels, h.label)
		}
		_, err := s.swarm.cut(addrs(hosts), nil, true)
		s.log.Printf("gone: %v", labels)
		return errors.Join(err, each(hosts, (*node).Kill)())
	})
}

// lookBack records what the keepers and the disks say once the storm is over.
func (s *storm) lookBack(ctx context.Context) error {
	s.log.Print("checking the hosts' disks")
	began := record.Now()
	status, err := s.bed.status(ctx)
	s.Record.Write(record.Record{Reports: []record.Report{operator.ReportOf(status, record.Since(began), settings.Deadline(s.p.Deadline), s.p.N)}})
	errs := []error{err, s.rollCall(ctx)}

	healed := s.losses.HealedOnto()
	hosts := slices.DeleteFunc(s.hosts(), func(h *node) bool { return len(healed[h.name]) == 0 })
	errs = append(errs, load.Each(ctx, hosts, runtime.GOMAXPROCS(0), func(ctx context.Context, _ int, host *node) error {
		intact, err := s.bed.inspect(ctx, host)
		if err != nil { // The judge misses any healed slot that this hides.
			s.log.Printf("inspect %s: %v", host.label, err)
		}
		s.Record.Write(record.Record{Inspections: []record.Inspection{{Host: host.name, Intact: intact}}})
		return nil
	}))
	for _, n := range s.allNodes() {
		if n.exited() && !slices.Contains(s.victims, n) {
			errs = append(errs, fmt.Errorf("%s died of itself; run with --dir to keep its log", n.label))
		}
	}
	return errors.Join(errs...)
}

func (s *storm) tellOfRobbed(robbed map[string]int) {
	for _, n := range s.hosts() {
		if slots := robbed[n.name]; slots > 0 {
			s.log.Printf("%s was robbed of %d slots (slow: %v, left: %v)", n.label, slots, slices.Contains(s.slow, n), slices.Contains(s.victims, n))
		}
	}
}
