package promises

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/shelf"
)

func hostKill(s *strike) error {
	hosts, err := s.keepHost()
	if err != nil {
		return err
	}
	s.forGood(s.fault(hosts, record.Down))
	return hosts[0].Kill()
}

func hostOut(how outage, l length) func(*strike) error {
	return func(s *strike) error {
		return s.withHost(func(hosts []*node) error { return s.silence(hosts, how, l) })
	}
}

func hostRestart(s *strike) error { return hostOut(kill, moment)(s) }

func hostOldDisk(s *strike) error { return s.withHost(s.goBack) }

func hostEmptyDisk(s *strike) error {
	return s.withHost(func(hosts []*node) error { return s.refit(hosts, emptyDisk, record.Forgets) })
}

func hostClock(s *strike) error {
	return s.withHost(func(hosts []*node) error { return s.refit(hosts, s.misdate()) })
}

func regionOut(s *strike) error {
	idle := s.free.idle()
	if len(idle) == 0 {
		return errNoTarget
	}
	region := idle[s.rng.IntN(len(idle))].Region
	hosts := s.free.take(len(s.hosts), func(n *node) bool { return n.Region == region })
	defer s.free.giveBack(s.grace(), hosts...)
	return s.silence(hosts, pause, length{6.5, 7})
}

func tooFewHosts(l length) func(*strike) error {
	return func(s *strike) error {
		hosts := s.free.take(len(s.hosts)-s.clients.Settings().Code.N+1, nil)
		defer s.free.giveBack(s.grace()/2, hosts...)
		return s.silence(hosts, pause, l, record.Overload)
	}
}

// hostDiskFull moves a host onto a small file system, and fills that up.
func hostDiskFull(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		dir := hosts[0].DataDir()
		mount := func(n *node) error {
			usage, err := shelf.Measure(dir) // Too small a guess fails the copy, loudly.
			size := fmt.Sprint("size=", 2*usage.Total+8<<20)
			return errors.Join(err, copyDisk(n), command("mount", "-t", "tmpfs", "-o", size, "tmpfs", dir), restoreDisk(n))
		}
		if err := s.refit(hosts, mount); err != nil {
			return err
		}
		return s.during(s.fault(hosts, record.Full, record.Overload),
			func() error { return s.keepFull(filepath.Join(dir, "ballast"), s.draw(long)) },
			func() error { return command("mount", "-o", "remount,size=2g", dir) })
	})
}

// keepFull takes all the room on a file system, and any that is freed.
func (s *strike) keepFull(path string, d time.Duration) error {
	ballast, err := os.Create(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, d)
	defer cancel()
	for block := make([]byte, 64<<10); ctx.Err() == nil; {
		if _, err := ballast.Write(block); err != nil {
			load.Sleep(ctx, 10*time.Millisecond)
		}
	}
	return errors.Join(ballast.Close(), os.Remove(path))
}

// bulky is the size of a file that has a group of its own, and takes a while to send.
const bulky = 3 << 20

// hostMidStore sends a file slowly, and kills a host that has half a slot of it.
func hostMidStore(s *strike) error {
	perSecond := 3 * bulky / s.grace().Seconds() * 2
	door, err := operator.OpenClient(s.swarm.Config, client.WithRate(int64(perSecond)))
	if err != nil {
		return err
	}
	defer door.Close()
	file := load.NewFile(s.rng.Uint64(), bulky)
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { s.clients.Store(s.ctx, door, "", file) })
	return s.ambush(3*s.grace(), func(n *node, name string) bool {
		info, err := os.Stat(filepath.Join(n.DataDir(), name))
		return err == nil && info.Size() > shelf.SlotsAt+120<<10 && !s.holds(groupOf(name))
	})
}

// hostMidRebuild silences a host, and kills another as it begins a shelf that
// some host has had before.
func hostMidRebuild(s *strike) error {
	var losing sync.WaitGroup
	var lost error
	other := *s
	other.rng = load.NewRand(s.rng.Uint64(), 0)
	losing.Go(func() { lost = hostOut(pause, long)(&other) })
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
	return slices.ContainsFunc(s.hosts, func(n *node) bool { return n.disk.Holds(prefix) })
}

// ambush watches for new shelves on the idle hosts, kills the first host whose
// empty new shelf is ripe, and starts it again.
func (s *strike) ambush(within time.Duration, ripe func(n *node, shelfFile string) bool) error {
	ctx, cancel := context.WithTimeout(s.ctx, within)
	defer cancel()
	watched := map[*node]*arrivals{}
	for _, n := range s.free.idle() {
		watched[n] = &arrivals{host: n}
	}
	for load.Sleep(ctx, 10*time.Millisecond) == nil {
		for n, shelves := range watched {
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
	changed    time.Time
	all, fresh []string
}

// empty returns the shelves that have appeared, and have no good slot yet.
func (a *arrivals) empty() []string {
	if info, err := os.Stat(a.host.DataDir()); err == nil && !info.ModTime().Equal(a.changed) {
		names, _ := ledger.ShelfFiles(a.host.DataDir())
		for _, name := range names {
			if !a.changed.IsZero() && !slices.Contains(a.all, name) {
				a.fresh = append(a.fresh, name)
			}
		}
		a.changed, a.all = info.ModTime(), names
	}
	a.fresh = slices.DeleteFunc(a.fresh, a.host.disk.Holds)
	return a.fresh
}
