package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOnlyOnePartOfSplitKeepersKeepsItsWork(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2} {
		t.Run(fmt.Sprint("parts of ", size), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s, mended := newSwarmWith(t, settings.DefaultDeadline), new(atomic.Bool)
				near, far := []*node{s.keeper}, []*node{}
				for len(near) < size {
					near = append(near, s.addKeeperAt(keeperIP.Next()))
				}
				for range size {
					far = append(far, s.newNode(s.network.Keeper(), netip.AddrPortFrom(keeperIP, 0).String()))
				}
				for _, k := range far {
					k.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
						if !mended.Load() && slices.ContainsFunc(near, func(other *node) bool { return other.addr == addr }) {
							return nil, syscall.EHOSTUNREACH
						}
						return s.dialFrom(keeperIP)(ctx, network, addr)
					}
					run := s.runKeeper(k, s.cluster)
					k.run = func(ctx context.Context, l net.Listener) error { return run(ctx, farSidePort{l, mended}) }
					s.start(k)
				}
				working := func(part []*node) int {
					return len(slices.DeleteFunc(slices.Clone(part), func(k *node) bool { return !s.isWorking(k) }))
				}
				time.Sleep(3 * s.deadline.Grace())
				for range 4 {
					if a, b := working(near), working(far); min(a, b) != 0 || max(a, b) != size {
						t.Fatalf("%d keepers of one part work, and %d of the other", a, b)
					}
					time.Sleep(s.deadline.Grace() / 2)
				}
				mended.Store(true)
				time.Sleep(s.deadline.Grace())
				if working(near)+working(far) != 2*size {
					t.Error("the keepers have not taken their work back")
				}
			})
		})
	}
}

// The first keeper rests, as nobody calls it, and goes on calling the two others.
func TestOnlyOneOfTwoKeepersThatCanCallNoOtherKeepsItsWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		second, third := s.network.Keeper(), s.network.Keeper()
		s.addHostsForEach(s.keeper.self.ID(), second.ID(), third.ID())
		addr := netip.AddrPortFrom(keeperIP, 0).String()
		a, b := s.newNode(second, addr), s.newNode(third, addr)
		for _, k := range []*node{a, b} {
			k.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				if addr == s.keeper.addr || addr == a.addr || addr == b.addr {
					return nil, syscall.EHOSTUNREACH
				}
				return s.dialFrom(keeperIP)(ctx, network, addr)
			}
			k.run = s.runKeeper(k, s.cluster)
			s.start(k)
		}
		time.Sleep(4 * s.deadline.Grace())
		for range 4 {
			if s.isWorking(a) && s.isWorking(b) {
				t.Fatal("both keepers work, and neither knows of the other's hosts")
			}
			time.Sleep(s.deadline.Grace() / 2)
		}
	})
}

// farSidePort hangs up on every caller that is not at keeperIP, until it is opened.
type farSidePort struct {
	net.Listener
	open *atomic.Bool
}

func (p farSidePort) Accept() (net.Conn, error) {
	for {
		conn, err := p.Listener.Accept()
		if err != nil || p.open.Load() || netip.MustParseAddrPort(conn.RemoteAddr().String()).Addr() == keeperIP {
			return conn, err
		}
		conn.Close()
	}
}

// keepersByKey starts keepers until there are count, and returns them with the lowest key first.
func (s *swarm) keepersByKey(count int) []*node {
	keepers := []*node{s.keeper}
	for len(keepers) < count {
		keepers = append(keepers, s.addKeeperAt(keeperIP))
	}
	slices.SortFunc(keepers, func(a, b *node) int {
		x, y := a.self.ID(), b.self.ID()
		return bytes.Compare(x[:], y[:])
	})
	return keepers
}

// refuseCalls restarts some keepers so that they cannot call some nodes, which can still call them.
func (s *swarm) refuseCalls(from, to []*node) {
	var refused []string
	for _, n := range to {
		refused = append(refused, n.addr)
	}
	for _, k := range from {
		k.stop()
		dial := s.dialFrom(netip.MustParseAddrPort(k.addr).Addr())
		k.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.Contains(refused, addr) {
				return nil, syscall.EHOSTUNREACH
			}
			return dial(ctx, network, addr)
		}
		s.start(k)
	}
}

// makeRest fills a keeper's disk, so that it gives up its work.
func (s *swarm) makeRest(k *node) {
	k.memory.index.SetCapacity(1)
	if time.Sleep(s.deadline.Grace()); s.isWorking(k) {
		s.Fatal("a keeper with a full disk works")
	}
}

// bothWork waits for split keepers to settle, and returns an error if then both parts work.
func (s *swarm) bothWork(a, b []*node) error {
	time.Sleep(3 * s.deadline.Grace())
	for range 4 {
		if slices.ContainsFunc(a, s.isWorking) && slices.ContainsFunc(b, s.isWorking) {
			return errors.New("both parts work, and one knows nothing of the other's hosts")
		}
		time.Sleep(s.deadline.Grace() / 2)
	}
	return nil
}

func TestOnlyOneHalfOfKeepersThatAreSplitOneWayKeepsItsWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(4)
		s.refuseCalls(k[:2], k[2:])
		s.must(s.bothWork(k[:2], k[2:]))
	})
}

// The keeper that works is still called, by one that rests.
func TestAKeeperThatCanCallNoOtherLeavesItsWorkToTheLastThatWorks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(3)
		s.makeRest(k[2])
		s.refuseCalls(k[:1], k[1:])
		s.must(s.bothWork(k[:1], k[1:]))
	})
}

func TestOnlyOnePartOfFiveKeepersThatAreSplitOneWayKeepsItsWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(5)
		s.refuseCalls(k[:3], k[3:])
		knownbug.Shows(t, "B773", s.bothWork(k[:3], k[3:]))
	})
}

func TestOnlyOnePartOfFourKeepersKeepsItsWorkWhenOneOfTheUncalledPairRests(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(4)
		s.makeRest(k[3])
		s.refuseCalls(k[:2], k[2:])
		knownbug.Shows(t, "B773", s.bothWork(k[:2], k[2:]))
	})
}

func TestAKeeperThatIsSplitOffCallsNoWholeFileUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k, f := s.keepersByKey(4), s.put(ownGroup)
		s.awaitIndexed(f)
		stat := func(k *node) (api.FileReport, error) {
			return api.Stat.Do(s.Context(), rpctest.Client(t, s.operator), k.peer(), f.cid)
		}
		s.refuseCalls(k[:2], k[2:])
		time.Sleep(2 * time.Duration(s.deadline))
		if report, err := stat(k[2]); err != nil || report.State != api.FileWhole {
			t.Fatalf("a keeper that works calls the file %q: %v", report.State, err)
		}
		var wrong error
		if report, err := stat(k[0]); err == nil && report.State == api.FileUnavailable {
			wrong = errors.New("it took the proofs that it has not heard of for overdue")
		}
		knownbug.Shows(t, "B775", wrong)
	})
}

// Two sites have two keepers each, and only one link between them works.
func TestOnlyOneOfTwoKeepersThatAreTwoRelaysApartKeepsItsWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(4)
		s.refuseCalls(k[:1], k[2:])
		s.refuseCalls(k[1:2], k[3:])
		s.refuseCalls(k[2:3], k[:1])
		s.refuseCalls(k[3:], k[:2])
		knownbug.Shows(t, "B776", s.bothWork(k[:1], k[3:]))
	})
}
