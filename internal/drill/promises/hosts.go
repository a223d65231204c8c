package promises

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"golang.org/x/sync/errgroup"
)

func hostKill(s *strike) error {
	hosts, err := s.keepHost()
	if err != nil {
		return err
	}
	return s.killForGood(hosts)
}

func hostOut(how outage, l length) func(*strike) error {
	return func(s *strike) error {
		return s.withHost(func(hosts []*node) error { return s.silence(hosts, how, l) })
	}
}

// hostReturn has a host come back to its stray shelves while another is silent. They must
// stay until that one is back too, if they are of its groups.
func hostReturn(s *strike) error {
	return s.withHost(func(first []*node) error {
		var absence errgroup.Group
		other := s.fork()
		absence.Go(func() error {
			other.sleep(s.grace() * 3 / 2)
			return hostOut(pause, length{0.85, 0.9})(other)
		})
		return errors.Join(s.silence(first, pause, length{2.05, 2.1}), absence.Wait())
	})
}

// hostsMostlyDown is one fault from the first silence to the end of the last. Only the first is firm.
func hostsMostlyDown(s *strike) error {
	hosts := s.free.take(pick(s.rng, []int{1, 1 + s.rng.IntN(s.mostLiars())}), nil)
	defer s.free.giveBack(s.deadline(), hosts...)
	if len(hosts) == 0 {
		return errNoTarget
	}
	f, how := s.fault(hosts, record.Down), pick(s.rng, []outage{pause, kill})
	began, lasts := record.Now(), s.draw(pastDeadline)
	for s.ctx.Err() == nil && record.Since(began).Length() < lasts {
		begin, end := how(s, hosts)
		if err := begin(); err != nil {
			return err
		}
		silent := record.Now()
		s.sleep(s.draw(length{0.7, 0.95}))
		f.Firm = cmp.Or(f.Firm, record.Since(silent))
		if err := end(); err != nil {
			return err
		}
		s.sleep(s.draw(length{0.02, 0.1}))
	}
	f.Span = record.Since(began)
	s.Record.Write(record.Record{Faults: []record.Fault{f}})
	return nil
}

func hostRestart(s *strike) error { return hostOut(kill, moment)(s) }

func hostOldDisk(s *strike) error { return s.withHost(s.goBack) }

func hostEmptyDisk(s *strike) error {
	return s.withHost(func(hosts []*node) error { return s.refit(hosts, (*node).emptyDisk, record.Forgets) })
}

func hostClock(s *strike) error {
	return s.withHost(func(hosts []*node) error { return s.refit(hosts, s.misdate()) })
}

func regionOut(s *strike) error {
	idle := s.free.idle()
	if len(idle) == 0 {
		return errNoTarget
	}
	region := idle[s.rng.IntN(len(idle))].region
	hosts := s.free.take(len(s.hosts()), func(n *node) bool { return n.region == region })
	defer s.free.giveBack(s.grace(), hosts...)
	return s.silence(hosts, pause, length{6.5, 7})
}

func tooFewHosts(l length) func(*strike) error {
	return func(s *strike) error {
		hosts := s.free.take(len(s.hosts())-s.clients.Settings().Code.N+1, nil)
		defer s.free.giveBack(s.grace()/2, hosts...)
		return s.silence(hosts, pause, l, record.Overload)
	}
}

func hostDiskFull(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		if err := s.refit(hosts, (*node).shrinkDisk); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(s.ctx, s.draw(long))
		defer cancel()
		return s.during(s.fault(hosts, record.Full, record.Overload), func() error {
			err := hosts[0].setFull(true)
			<-ctx.Done()
			return errors.Join(err, hosts[0].setFull(false))
		})
	})
}

// bulky is the size of a file that has a group of its own, and takes a while to send.
const bulky = 3 << 20

// hostMidStore sends a file slowly, and kills a host that has half a slot of it.
func hostMidStore(s *strike) error {
	perSecond := 3 * bulky / s.grace().Seconds() * 2
	endpoint, err := s.clients.NewClient(client.WithRate(int64(perSecond)))
	if err != nil {
		return err
	}
	defer endpoint.Close()
	file := load.NewFile(s.rng.Uint64(), bulky)
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { s.clients.Store(s.ctx, endpoint, "", file) })
	return s.ambush(3*s.grace(), func(n *node, name string) bool {
		return allocated(n.folder.FS(), name) > 128<<10 && !s.holds(groupOf(name))
	})
}

// allocated returns zero for a file that cannot be read.
func allocated(fsys disk.FS, name string) int64 {
	f, err := fsys.Open(name)
	if err != nil {
		return 0
	}
	defer f.Close()
	size, _ := f.Allocated()
	return size
}

// hostMidRebuild silences a host, and kills another as it begins a shelf that
// some host has had before.
func hostMidRebuild(s *strike) error {
	var losing sync.WaitGroup
	var lost error
	other := s.fork()
	losing.Go(func() { lost = hostOut(pause, long)(other) })
	err := s.ambush(4*s.grace(), func(_ *node, name string) bool { return s.holds(name) })
	losing.Wait()
	return errors.Join(err, lost)
}

func groupOf(shelfFile string) string {
	digits, _, _ := strings.Cut(shelfFile, "-")
	return digits
}

// holds reports whether any host has a good slot in a shelf file
// whose name begins with prefix.
func (s *strike) holds(prefix string) bool {
	return slices.ContainsFunc(s.hosts(), func(n *node) bool { return n.disk.Holds(prefix) })
}

// ambush watches for new shelves on the idle hosts, kills the first host whose
// empty new shelf is ripe, and starts it again.
func (s *strike) ambush(within time.Duration, ripe func(n *node, shelfFile string) bool) error {
	ctx, cancel := context.WithTimeout(s.ctx, within)
	defer cancel()
	var watched []*arrivals
	for _, n := range s.free.idle() {
		watched = append(watched, &arrivals{host: n})
	}
	for load.Sleep(ctx, s.grace()/500) == nil {
		for _, shelves := range watched {
			n := shelves.host
			if !slices.ContainsFunc(shelves.empty(), func(name string) bool { return ripe(n, name) }) {
				continue
			}
			if victim := s.free.take(1, func(free *node) bool { return free == n }); len(victim) > 0 {
				defer s.free.giveBack(s.grace(), victim...)
				return s.silence(victim, kill, moment)
			}
		}
	}
	return errNoTarget
}

// arrivals follows the shelves that appear on a host. It ignores errors, which
// the ledger's own watch reports.
type arrivals struct {
	host       *node
	begun      bool
	all, fresh []string
}

// empty returns the shelves that have appeared, and have no good slot yet.
func (a *arrivals) empty() []string {
	if names := a.host.folder.Shelves(); !a.begun || !slices.Equal(names, a.all) {
		for _, name := range names {
			if a.begun && !slices.Contains(a.all, name) {
				a.fresh = append(a.fresh, name)
			}
		}
		a.begun, a.all = true, names
	}
	a.fresh = slices.DeleteFunc(a.fresh, a.host.disk.Holds)
	return a.fresh
}
