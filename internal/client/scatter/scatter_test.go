package scatter_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/sim"
)

// direct is the least that a store sends for each byte without relays.
const direct = testN / testK

func TestAStoreSendsEachByteOnceAndFillsItsLink(t *testing.T) {
	for name, sizes := range map[string][]int{
		"one file":       {24*mib + 123},
		"files in parts": {40 * mib},
		"mixed files":    {8 * mib, 0, 100 << 10, 300 << 10, 1, 700 << 10, 5 * mib, mib, 200 << 10, 8 * mib},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(c *sim.Config) { c.PartSize = 32 * mib }, func(s *swarm) {
				const link = 20 * mbit
				c, total := s.client(link), 0
				defer c.Close()
				for _, size := range sizes {
					total += size
				}
				if cost, took := c.store(sizes...); cost > 1.12 || float64(total)/took.Seconds() < 0.7*link {
					s.t.Errorf("it sent %.2f bytes for each, and took %v", cost, took)
				}
			})
		})
	}
}

func TestAStreamIsRelayedWithinTheRateLimit(t *testing.T) {
	run(t, nil, func(s *swarm) {
		const rate, size = 500_000, 6 * mib
		c, began := s.client(100*mbit, client.WithRate(rate)), time.Now()
		defer c.Close()
		_, _, err := c.PutStream(s.t.Context(), io.MultiReader(bytes.NewReader(s.newFile(size))))
		if took := time.Since(began); err != nil || c.sent.Load() > size*11/10 || took.Seconds() < 0.98*size/rate {
			s.t.Errorf("it sent %d bytes in %v (%v)", c.sent.Load(), took, err)
		}
	})
}

func TestASmallFileGoesDirectly(t *testing.T) {
	run(t, nil, func(s *swarm) {
		c := s.client(100 * mbit)
		defer c.Close()
		if cost, _ := c.store(300 << 10); cost < direct {
			s.t.Errorf("it sent %.2f bytes for each", cost)
		}
	})
}

func TestNearbyHostsAreSentTheirSlotsDirectly(t *testing.T) {
	run(t, nil, func(s *swarm) {
		c := s.client(1000 * mbit)
		defer c.Close()
		s.setDelay(100 * time.Microsecond)
		s.Network.SetDelay(c.sockets.IP(), 100*time.Microsecond)
		if cost, _ := c.store(8 * mib); cost < direct {
			s.t.Errorf("it sent %.2f bytes for each", cost)
		}
	})
}

func TestAnUplinkThatOutrunsTheRelaysGoesDirectly(t *testing.T) {
	run(t, func(c *sim.Config) { c.Link = 1000 * mbit }, func(s *swarm) {
		for _, ip := range s.hostIPs() {
			s.Network.Open(ip, 20*mbit) // only their uploads
		}
		c := s.client(1000 * mbit)
		defer c.Close()
		first, slow := c.store(32 * mib)
		c.store(32 * mib)
		if later, quick := c.store(32 * mib); first > 2 || later < direct || quick > slow/2 {
			s.t.Errorf("it sent %.2f bytes for each in %v, and later %.2f in %v", first, slow, later, quick)
		}
	})
}

// The swarm has no other hosts, and all stay in good standing.
func TestBadRelaysCostOnlyTime(t *testing.T) {
	for name, vice := range map[string]liar.Vice{
		"wrong": liar.RelayWrongly, "nothing": liar.RelayNothing, "some": liar.RelaySome, "never": liar.RelayNever, "late": liar.RelayLate,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, nil, func(s *swarm) {
				masks, stop := s.possess(testN-testK, vice)
				defer stop()
				c := s.client(100 * mbit)
				defer c.Close()
				if cost, took := c.store(12 * mib); cost > direct || took > 20*time.Second {
					s.t.Errorf("it sent %.2f bytes for each, and took %v", cost, took)
				}
				if !slices.ContainsFunc(masks, func(m *liar.Host) bool { return m.RelayLies() > 0 }) {
					s.t.Error("no relay lied")
				}
				s.awaitHosts()
			})
		})
	}
}

// Such a host is given up like one that trickles. The keeper finds it sound, so it is then sent its slot directly.
func TestAHostCannotHoldAStoreUpByItsReports(t *testing.T) {
	for name, vice := range map[string]liar.Vice{"slowly": liar.ReportSlowly, "less": liar.ReportLess} {
		t.Run(name, func(t *testing.T) {
			run(t, func(c *sim.Config) { c.Settings.ShelfSize = mib }, func(s *swarm) {
				masks, stop := s.possess(1, vice)
				defer stop()
				c := s.client(100 * mbit)
				defer c.Close()
				if _, took := c.store(24 * mib); took > time.Minute || masks[0].RelayLies() == 0 {
					s.t.Errorf("it took %v, with %d lies", took, masks[0].RelayLies())
				}
			})
		})
	}
}

func TestABadRelayIsNotUsedByTheNextStore(t *testing.T) {
	run(t, nil, func(s *swarm) {
		masks, stop := s.possess(1, liar.RelayNothing)
		defer stop()
		c := s.client(100 * mbit)
		defer c.Close()
		c.store(4 * mib)
		before := masks[0].RelayLies()
		if c.store(4 * mib); before == 0 || masks[0].RelayLies() != before {
			s.t.Errorf("it lost %d stripes, and then %d more", before, masks[0].RelayLies()-before)
		}
	})
}

func TestHostsThatCannotReachEachOtherCostOnlyTime(t *testing.T) {
	for name, c := range map[string]struct {
		apart int
		most  float64
	}{"one": {1, 1.6}, "all": {testN, direct + 1}} {
		t.Run(name, func(t *testing.T) {
			run(t, nil, func(s *swarm) {
				ips := s.hostIPs()
				for i := range c.apart {
					s.Network.Cut(ips[i:i+1], ips[i+1:])
				}
				o := s.client(100 * mbit)
				defer o.Close()
				if cost, took := o.store(24 * mib); cost > c.most || took > 25*time.Second {
					s.t.Errorf("it sent %.2f bytes for each, and took %v", cost, took)
				}
			})
		})
	}
}

func TestAStoreOutlivesARelayThatDies(t *testing.T) {
	for name, die := range map[string]func(*sim.Node){"killed": (*sim.Node).Kill, "unplugged": (*sim.Node).PowerCut} {
		t.Run(name, func(t *testing.T) {
			run(t, func(c *sim.Config) { c.Settings.ShelfSize = mib }, func(s *swarm) {
				c := s.client(20 * mbit)
				defer c.Close()
				time.AfterFunc(2*time.Second, func() { s.AddHost() }) // once the group has been drawn
				time.AfterFunc(5*time.Second, func() { die(s.Hosts[0]) })
				if cost, took := c.store(20 * mib); cost > 1.6 || took > 30*time.Second {
					s.t.Errorf("it sent %.2f bytes for each, and took %v", cost, took)
				}
			})
		})
	}
}

// The simulator has no congestion control, so on a link much slower than this no store hears from its keeper in time, relayed or not.
func TestASlowUplinkIsNotTakenForBadRelays(t *testing.T) {
	for name, slowFrom := range map[string]time.Duration{"from the start": 0, "from midway": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			run(t, nil, func(s *swarm) {
				c := s.client(40 * mbit)
				defer c.Close()
				time.AfterFunc(slowFrom, func() { s.Network.Cap(c.sockets.IP(), 5*mbit) })
				if cost, _ := c.store(20 * mib); cost > 1.5 {
					s.t.Errorf("it sent %.2f bytes for each", cost)
				}
			})
		})
	}
}

// changingFile reads as other bytes from some time on.
type changingFile struct {
	*bytes.Reader
	from time.Time
}

func (f changingFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.Reader.ReadAt(p, at)
	if n > 0 && time.Now().After(f.from) {
		p[0] ^= 1
	}
	return n, err
}

func TestAFileThatChangesWhileItIsRelayedIsNotAcknowledged(t *testing.T) {
	run(t, nil, func(s *swarm) {
		const size = 16 * mib
		c := s.client(20 * mbit)
		defer c.Close()
		_, err := c.Put(s.t.Context(), changingFile{bytes.NewReader(s.newFile(size)), time.Now().Add(2 * time.Second)}, size)
		if sent := c.sent.Load(); !errors.Is(err, client.ErrChanged) || sent < mib || sent > size {
			s.t.Errorf("it sent %d bytes, and ended with %v", sent, err)
		}
	})
}

// firstRead tells when a file is first read.
type firstRead struct {
	*bytes.Reader
	note func()
}

func (f firstRead) ReadAt(p []byte, at int64) (int, error) {
	f.note()
	return f.Reader.ReadAt(p, at)
}

func TestAFastUplinkHasMoreLargeFilesUnderWayThanMemoryAdmitsAtFirst(t *testing.T) {
	run(t, nil, func(s *swarm) {
		c := s.client(1000*mbit, client.WithSecretsAllowed(true)) // or each would be read before its turn
		defer c.Close()
		var mu sync.Mutex
		var underWay, ended, atFirst, most int
		var stores sync.WaitGroup
		for range 32 {
			data := s.newFile(2*mib + 1000)
			stores.Go(func() {
				_, err := c.Put(s.t.Context(), firstRead{bytes.NewReader(data), sync.OnceFunc(func() {
					mu.Lock()
					defer mu.Unlock()
					if underWay++; ended == 0 {
						atFirst = underWay
					}
					most = max(most, underWay)
				})}, int64(len(data)))
				mu.Lock()
				defer mu.Unlock()
				if underWay, ended = underWay-1, ended+1; err != nil {
					s.t.Error(err)
				}
			})
		}
		if stores.Wait(); 2*most < 3*atFirst {
			s.t.Errorf("%d files were under way at first, and %d at most", atFirst, most)
		}
	})
}
