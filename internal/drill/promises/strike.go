package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// strike is one fault being injected.
type strike struct {
	*run
	ctx  context.Context
	kind string
	rng  *rand.Rand
}

// errNoTarget means that a fault found nothing to strike. It is left out of
// the record, so the report shows that it did not occur.
var errNoTarget = errors.New("found nothing to strike")

func (s *strike) carryOut(inject func(*strike) error) error {
	if s.ctx.Err() != nil {
		return nil
	}
	s.Log.Info("fault begins", "kind", s.kind)
	err := inject(s)
	if errors.Is(err, errNoTarget) {
		s.Log.Info("leaving out a fault", "kind", s.kind, "why", err)
	} else if err != nil {
		return fmt.Errorf("inject %s: %w", s.kind, err)
	}
	return nil
}

// fork returns a strike of the same kind for another goroutine.
func (s *strike) fork() *strike {
	other := *s
	other.rng = load.NewRand(s.rng.Uint64(), 0)
	return &other
}

func (s *strike) deadline() time.Duration { return s.clients.Deadline() }
func (s *strike) grace() time.Duration    { return s.clients.Settings().Deadline.Grace() }
func (s *strike) sleep(d time.Duration)   { load.Sleep(s.ctx, d) }

// length is a range of times, in graces.
type length struct{ least, most float64 }

var (
	moment = length{0, 0.3}   // leaves the rest of the grace for a process to start
	short  = length{0.3, 0.7} // leaves time for TCP to try again
	long   = length{1.5, 4}
)

func (s *strike) draw(l length) time.Duration {
	return time.Duration((l.least + s.rng.Float64()*(l.most-l.least)) * float64(s.grace()))
}

// wait returns a step that lets a drawn time pass.
func (s *strike) wait(l length) func() error {
	d := s.draw(l)
	return func() error {
		s.sleep(d)
		return nil
	}
}

// fault returns what to record of this strike on some nodes.
func (s *strike) fault(nodes []*node, effects ...record.Effect) record.Fault {
	f := record.Fault{Kind: s.kind, Effects: effects}
	var labels []string
	for _, n := range nodes {
		f.Nodes, labels = append(f.Nodes, n.name), append(labels, n.label)
	}
	s.Log.Info("fault", "kind", s.kind, "nodes", labels, "effects", effects)
	return f
}

// during takes some steps, and records a fault that lasts as long as they do.
// The first begins it and the last ends it.
func (s *strike) during(f record.Fault, steps ...func() error) (err error) {
	began := record.Now()
	for i, step := range steps {
		if i == 1 {
			f.Firm.From = record.Now()
		}
		if i > 0 {
			f.Firm.To = record.Now()
		}
		if err = step(); err != nil {
			return err
		}
	}
	f.Span = record.Since(began)
	s.Log.Info("fault over", "kind", s.kind, "effects", f.Effects)
	s.Record.Write(record.Record{Faults: []record.Fault{f}})
	return nil
}

// forGood takes a step, and records a fault that begins with it and never ends.
// The fault is sure only from the step's end, which a busy machine can delay.
func (s *strike) forGood(f record.Fault, begin func() error) error {
	f.Span = record.Span{From: record.Now(), To: record.Forever}
	if err := begin(); err != nil {
		return err
	}
	f.Firm = record.Span{From: record.Now(), To: record.Forever}
	s.Record.Write(record.Record{Faults: []record.Fault{f}})
	return nil
}

// killForGood kills hosts that are never started again.
func (s *strike) killForGood(hosts []*node) error {
	return s.forGood(s.fault(hosts, record.Down), each(hosts, (*node).Kill))
}

// withHost gives use a host of its own. If use keeps it, no other fault gets it.
func (s *strike) withHost(use func([]*node) error) error {
	hosts, err := s.keepHost()
	if err != nil {
		return err
	}
	defer s.free.giveBack(s.grace(), hosts...)
	return use(hosts)
}

// keepHost takes a host that has slots out of the pool for good.
func (s *strike) keepHost() (hosts []*node, err error) {
	s.await(func() bool {
		hosts = s.free.take(1, func(n *node) bool { return len(n.disk.Spots()) > 0 })
		return len(hosts) > 0
	})
	if len(hosts) == 0 {
		return nil, errNoTarget
	}
	return hosts, nil
}

// await tries something until it works, for up to a deadline.
func (s *strike) await(try func() bool) bool {
	for giveUp := time.Now().Add(s.deadline()); !try(); s.sleep(s.grace() / 20) {
		if s.ctx.Err() != nil || time.Now().After(giveUp) {
			return false
		}
	}
	return true
}

// each returns a step that does something to all of some nodes at once.
func each(nodes []*node, do func(*node) error) func() error {
	return func() error {
		errs := make([]error, len(nodes))
		var all sync.WaitGroup
		for i, n := range nodes {
			all.Go(func() { errs[i] = do(n) })
		}
		all.Wait()
		return errors.Join(errs...)
	}
}

// outage is a way to silence nodes. It returns the steps that begin and end it.
type outage func(*strike, []*node) (begin, end func() error)

func pause(_ *strike, nodes []*node) (begin, end func() error) {
	return each(nodes, (*node).Pause), each(nodes, (*node).Resume)
}

// kill is a power cut half of the time, where a disk can lose its unsynced writes.
func kill(s *strike, nodes []*node) (begin, end func() error) {
	return each(nodes, pick(s.rng, []func(*node) error{(*node).Kill, (*node).powerCut})), s.startAll(nodes)
}

func powerCut(s *strike, nodes []*node) (begin, end func() error) {
	return each(nodes, (*node).powerCut), s.startAll(nodes)
}

func (s *strike) startAll(nodes []*node) func() error {
	return each(nodes, func(n *node) error {
		s.noteStart(n)
		return n.start(s.ctx)
	})
}

func (s *strike) noteStart(n *node) {
	s.Record.Write(record.Record{Starts: []record.Start{{At: record.Now(), Node: n.name}}})
}

func cut(s *strike, nodes []*node) (begin, end func() error) {
	if len(nodes) == 0 { // A testbed would take that for all, and the record would not show it.
		nothing := func() error { return nil }
		return nothing, nothing
	}
	return s.sever(nodes, nil, true)
}

// sever returns the steps that begin and end a [testbed.cut].
func (s *strike) sever(from, to []*node, bothWays bool) (begin, end func() error) {
	var heal func() error
	return func() (err error) {
		heal, err = s.swarm.cut(addrs(from), addrs(to), bothWays)
		return err
	}, func() error { return heal() }
}

func addrs(nodes []*node) (ips []netip.Addr) {
	for _, n := range nodes {
		ips = append(ips, n.addr.Addr())
	}
	return ips
}

// silence has nodes answer nobody for a while.
func (s *strike) silence(nodes []*node, how outage, l length, effects ...record.Effect) error {
	begin, end := how(s, nodes)
	return s.during(s.fault(nodes, append(effects, record.Down)...), begin, s.wait(l), end)
}

// refit kills nodes, changes their disks and starts them again.
func (s *strike) refit(nodes []*node, change func(*node) error, effects ...record.Effect) error {
	return s.refitTo(0, nodes, change, effects...)
}

// refitTo is [strike.refit] for disks that go back to some moment, or to none if that is zero.
func (s *strike) refitTo(backTo record.Time, nodes []*node, change func(*node) error, effects ...record.Effect) error {
	stop, start := kill(s, nodes)
	alter := each(nodes, func(n *node) error {
		if n.disk == nil {
			return change(n)
		}
		return n.disk.Alter(func([]ledger.Spot) error { return change(n) })
	})
	f := s.fault(nodes, append(effects, record.Down)...)
	f.BackTo = backTo
	return s.during(f, stop, alter, s.wait(moment), start)
}

// goBack copies the disks of frozen nodes, lets them work on, and then has them
// come back with the copies.
func (s *strike) goBack(nodes []*node) error {
	if err := s.snapshot(nodes); err != nil {
		return err
	}
	copied := record.Now()
	s.sleep(s.draw(long))
	return s.refitTo(copied, nodes, (*node).restoreDisk, record.Forgets)
}

func (s *strike) snapshot(nodes []*node) error {
	freeze, thaw := pause(s, nodes)
	settle := func() error { return load.Sleep(s.ctx, 20*time.Millisecond) } // A signal takes a moment to land.
	return s.during(s.fault(nodes, record.Down), freeze, settle, each(nodes, (*node).copyDisk), thaw)
}

// misdate returns a change that dates every file years ahead or behind. It is
// what a node would find had its clock been wrong until now. One machine has one
// clock, and Go reads it where no preloaded library can bend it.
func (s *strike) misdate() func(*node) error {
	wrong := time.Now().AddDate(10*(2*s.rng.IntN(2)-1), 0, 0)
	return func(n *node) error { return n.misdate(wrong) }
}
