package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// promptStore is the most that a store may take beside a silent host. Its standing changes only after ten seconds.
const promptStore = 3 * time.Second

// newSpreadSwarm stores 2 of 10, so a group may pass over two hosts. Each host has a machine of its own, and so
// do the keeper's calls. The client's is [simtest.Loopback].
func newSpreadSwarm(t *testing.T, hosts int) *swarm {
	s := startSwarmOf(t, 10, hosts, settings.DefaultDeadline, false)
	s.keeper.stop()
	s.keeper.source = keeperIP
	s.start(s.keeper)
	for i, h := range s.hosts {
		h.stop()
		h.source = netip.AddrFrom4([4]byte{127, 8, byte(i), 1})
		h.addr = netip.AddrPortFrom(h.source, 7000).String()
		s.start(h)
	}
	time.Sleep(time.Minute)
	s.awaitGoodHosts()
	return s
}

func (s *swarm) unplug(h *node) (plugIn func()) {
	return simtest.Network(s.T).Cut(nil, []netip.Addr{h.source})
}

func (s *swarm) hostAt(peer rpc.Peer) *node {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.self.ID() == peer.ID })]
}

// nextHosts returns those that a file would go to now.
func (s *swarm) nextHosts(data []byte) []rpc.Peer {
	entry, _ := s.encode(data)
	return s.byHand(s.operator).offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts
}

func (s *swarm) timePut(data []byte) time.Duration {
	began := time.Now()
	s.putData(data)
	return time.Since(began)
}

func (s *swarm) isSharedWithOthers(data []byte) bool {
	entry, _ := s.encode(data)
	return s.byHand(s.network.Operator()).offer(api.OfferRequest{Files: []slot.Entry{entry}}).Stored()
}

func TestAHostThatHasJustGoneSilentStallsNoStoreAndLosesNoSeat(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5000, ownGroup} {
		simtest.RunNamed(t, fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s := newSpreadSwarm(t, 13)
			earlier, data := s.put(1000), random(size)
			holders, next := s.awaitWhole(earlier), s.nextHosts(data)
			victim := holders[slices.IndexFunc(holders, func(h *node) bool { return slices.Contains(next, h.peer()) })]
			plugIn := s.unplug(victim)
			if took := s.timePut(data); took > promptStore {
				t.Errorf("the first store took %v", took)
			} else if took := s.timePut(random(size)); took > promptStore/2 {
				t.Errorf("the second took %v", took)
			}
			if !s.isSharedWithOthers(data) {
				t.Error("another operator may not count on the copy")
			}
			time.Sleep(s.deadline.Grace() / 2)
			plugIn()
			time.Sleep(2 * s.deadline.Grace()) // Copies that were never committed are listed after the seal.
			if status := s.anyStatus(); status.Files != 3 {
				t.Errorf("three stores left %d copies", status.Files)
			} else if now := s.awaitWhole(earlier); !slices.Equal(now, holders) {
				t.Error("the earlier file has moved")
			}
		})
	}
}

func TestAHostThatOnlyTheClientCannotReachIsWaitedForOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 11) // so that nearly every shared key draws it
		victim := s.hostAt(s.nextHosts(random(1000))[0])
		simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{victim.source})
		var slow int
		for range 24 { // eight groups
			if took := s.timePut(random(1500_000)); took > promptStore {
				t.Fatalf("a store took %v", took)
			} else if took > 300*time.Millisecond {
				slow++
			}
			time.Sleep(4 * time.Second)
		}
		if slow > 2 { // the first, and the one that finds that it must insist
			t.Errorf("%d stores were slow", slow)
		}
	})
}

func TestAStoreWaitsForASilentHostThatCannotBeSpared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 10)
		s.put(1000)
		time.AfterFunc(6*time.Second, s.unplug(s.hosts[0]))
		data := random(1000)
		s.putData(data)
		if !s.isSharedWithOthers(data) {
			t.Error("another operator may not count on the copy")
		}
	})
}

func TestALateHostIsPassedOverForSmallFilesOnlyAndOnlyWhileItIsLate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 11)
		small, large := random(1000), random(ownGroup)
		ofSmall, ofLarge := s.nextHosts(small), s.nextHosts(large)
		late := s.hostAt(ofSmall[slices.IndexFunc(ofSmall, func(h rpc.Peer) bool { return slices.Contains(ofLarge, h) })])
		simtest.Network(t).SetDelay(late.source, 200*time.Millisecond)
		for range 8 {
			s.nextHosts(small)
			time.Sleep(time.Second)
		}
		if slices.Contains(s.nextHosts(small), late.peer()) {
			t.Error("small files still go to the late host")
		}
		if entry, _ := s.encode(large); !slices.Equal(s.byHand(s.network.Operator()).offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts, ofLarge) {
			t.Error("the large file has other hosts")
		}
		simtest.Network(t).SetDelay(late.source, 0)
		s.await("the host to be used again", func() bool {
			time.Sleep(time.Second)
			return slices.Contains(s.awaitWhole(s.put(1500_000)), late)
		})
	})
}

// An operator could do this to the hosts of its draw by flooding them.
func TestPingsTakeADrawNoFurtherThanAFewHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 16)
		data := random(ownGroup)
		drawn := s.nextHosts(data)
		time.Sleep(2 * time.Second)
		for _, h := range drawn[:5] {
			time.AfterFunc(2*time.Second, s.unplug(s.hostAt(h)))
		}
		entry, _ := s.encode(data)
		op := s.byHand(s.network.Operator())
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		kept := slices.DeleteFunc(slices.Clone(offer.Hosts), func(h rpc.Peer) bool { return !slices.Contains(drawn, h) })
		if len(kept) != 8 {
			t.Fatalf("%d of the ten hosts are as drawn", len(kept))
		}
		time.Sleep(2 * time.Second)
		time.AfterFunc(2*time.Second, s.unplug(s.hostAt(offer.Hosts[0])))
		if host, err := op.replace(api.ReplaceRequest{Ticket: offer.ID}); err == nil {
			t.Errorf("a third host was passed over, for %v", host)
		}
	})
}

// B1054. The keeper's usual round trip comes from whoever it has lately shaken hands with.
func TestSlowJoinsDoNotLengthenAStoresWaitForASilentHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSpreadSwarm(t, 21), random(ownGroup)
		strangers := s.hosts[13:]
		for _, h := range strangers {
			h.space = 1 // so that no store draws it
			s.restartAt(h, h.addr)
		}
		time.Sleep(time.Minute)
		entry, _ := s.encode(data)
		op := s.byHand(s.network.Operator())
		victim := s.hostAt(op.offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts[0])
		for _, h := range strangers {
			s.restartAt(h, netip.AddrPortFrom(h.source, 7001).String())
			synctest.Wait() // for it to take its sockets, which resets their delay
			simtest.Network(t).SetDelay(h.source, 1500*time.Millisecond)
		}
		time.Sleep(time.Minute)
		s.unplug(victim)
		if took := s.timePut(data); took > 2*promptStore {
			t.Errorf("the store took %v", took)
		}
	})
}

func TestAHostThatGoesSilentAfterItsPingDoesNotHoldUpANewGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 13)
		var unplugged atomic.Bool
		asKeeper := rpctest.Client(t, s.keeper.self)
		for _, h := range s.hosts[:4] { // so that every draw has one
			front := s.putFrontOn(h)
			api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
				if unplugged.CompareAndSwap(false, true) {
					s.unplug(h)
				}
				return api.OpenShelf.Do(ctx, asKeeper, front.real, label)
			})
		}
		if took := s.timePut(random(1000)); took > promptStore || !unplugged.Load() {
			t.Errorf("the store took %v; a host was unplugged: %v", took, unplugged.Load())
		}
	})
}

// Each client of a crowd comes to insist on avoiding a host that was out of reach. It may be back by the time that one has made a copy.
func TestACopyIsPassedOverOnlyOnceTheClientsOwnChallengeHasFailed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarm(t), random(1000)
		s.putData(data)
		entry, _ := s.encode(data)
		op, req := s.byHand(s.operator), api.OfferRequest{Files: []slot.Entry{entry}, SkipProof: true}
		req.Avoid, req.Insist = []identity.ID{op.offer(req).Copies[0].Hosts[0].ID}, true
		if !op.offer(req).Stored() {
			t.Error("it was passed over before any challenge")
		}
		if req.SkipProof = false; op.offer(req).Stored() {
			t.Error("it was offered again after one had failed")
		}
	})
}

// The second sender is let in once the first has had its turn, and the same host holds both up.
func TestSendersThatFinishTogetherMakeOneCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSpreadSwarm(t, 10), random(1000)
		front, asOperator := s.putFrontOn(s.hosts[0]), rpctest.Client(t, s.operator)
		back := time.Now().Add(8 * time.Second)
		var uploads atomic.Int64
		api.PutSlot.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			sent, _ := io.ReadAll(body)
			uploads.Add(1)
			time.Sleep(time.Until(back))
			return api.PutSlot.Do(ctx, asOperator, front.real, req, bytes.NewReader(sent), int64(len(sent)))
		})
		var crowd sync.WaitGroup
		for range 2 {
			c := s.clientOf(s.operator)
			crowd.Go(func() {
				if _, err := c.Put(t.Context(), bytes.NewReader(data), int64(len(data))); err != nil {
					t.Error(err)
				}
			})
		}
		if crowd.Wait(); uploads.Load() != 2 {
			t.Errorf("the file was sent %d times", uploads.Load())
		}
		s.wantOneCopyInTheEnd()
	})
}

// jitter gives a random third of the hosts a round trip of 0.8 s, and another third every half second, until ctx ends.
func (s *swarm) jitter(ctx context.Context) {
	for ctx.Err() == nil {
		for _, i := range rand.Perm(len(s.hosts))[:len(s.hosts)/3] {
			time.AfterFunc(500*time.Millisecond, simtest.Network(s.T).AddDelay(s.hosts[i].source, 400*time.Millisecond))
		}
		pause.For(ctx, 500*time.Millisecond)
	}
}

// B1220. Some host of nearly every group has just missed a ping, so a new group is no better.
func TestHostsThatJitterCostFewGroupsAndASilentOneIsStillPassedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 15)
		entry, _ := s.encode(random(1000))
		op, req := s.byHand(s.operator), api.OfferRequest{Files: []slot.Entry{entry}}
		jittering, stop := context.WithTimeout(t.Context(), 40*time.Second)
		defer stop()
		groups := map[group.ID]bool{op.offerAndAbandon(req).ID.Group: true}
		go s.jitter(jittering)
		for pause.For(jittering, 300*time.Millisecond) {
			groups[op.offerAndAbandon(req).ID.Group] = true
		}
		if len(groups) > 5 { // the first, three for pings, and the one that shows the jitter
			t.Errorf("%d groups were opened", len(groups))
		}

		time.Sleep(2 * time.Second)
		victim := op.offerAndAbandon(req).Hosts[0]
		s.unplug(s.hostAt(victim))
		for range 5 {
			op.offerAndAbandon(req)
			time.Sleep(time.Second)
		}
		if slices.Contains(op.offerAndAbandon(req).Hosts, victim) {
			t.Error("files still go to a host that has been silent for five seconds")
		}
	})
}

// B1221. A client that is given such a host again insists on a copy that no other operator shares.
func TestHostsThatTheClientFoundSilentFirstAreNotNamedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 12) // so that nearly every shared key draws one of the two
		entry, _ := s.encode(random(1000))
		op, req := s.byHand(s.operator), api.OfferRequest{Files: []slot.Entry{entry}}
		first := op.offer(req)
		for _, h := range first.Hosts[:2] {
			s.unplug(s.hostAt(h))
			req.Avoid = append(req.Avoid, h.ID)
		}
		_, err := api.Abandon.Do(t.Context(), op.c, s.keeper.peer(), api.AbandonRequest{Ticket: first.ID, Failed: []int{0, 1}})
		s.must(err)
		if slices.ContainsFunc(op.offer(req).Hosts, func(h rpc.Peer) bool { return slices.Contains(req.Avoid, h.ID) }) {
			t.Error("a silent host was named again")
		}
	})
}

func TestLateHostsAreNotPassedOverForASilentOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 12)
		drawn := s.nextHosts(random(1000))
		time.Sleep(s.deadline.Grace() + time.Minute) // The idle group is sealed, and its key draws the next.
		for _, h := range drawn[:2] {
			simtest.Network(t).SetDelay(s.hostAt(h).source, 200*time.Millisecond)
		}
		s.unplug(s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return !slices.Contains(drawn, h.peer()) })])
		began := time.Now()
		if s.nextHosts(random(1000)); time.Since(began) > promptStore {
			t.Errorf("the offer took %v", time.Since(began))
		}
	})
}
