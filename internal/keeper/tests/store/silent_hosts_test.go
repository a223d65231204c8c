package store_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// promptStore is the most that a store may take beside a silent host. Its standing changes only after ten seconds.
const promptStore = 3 * time.Second

// newSpreadSwarm stores 2 of 10, so a group may pass over two hosts. Each host has a machine of its own, and so
// do the keeper's calls. The client's is [simtest.Loopback].
func newSpreadSwarm(t *testing.T, hosts int) *rig.Swarm {
	s := rig.StartSwarmOf(t, 10, hosts, settings.DefaultDeadline, false)
	s.Keeper.Stop()
	s.Keeper.Source = rig.KeeperIP
	s.Start(s.Keeper)
	for i, h := range s.Hosts {
		h.Stop()
		h.Source = netip.AddrFrom4([4]byte{127, 8, byte(i), 1})
		h.Addr = netip.AddrPortFrom(h.Source, 7000).String()
		s.Start(h)
	}
	time.Sleep(time.Minute)
	s.AwaitGoodHosts()
	return s
}

func unplug(s *rig.Swarm, h *rig.Node) (plugIn func()) {
	return simtest.Network(s.T).Cut(nil, []netip.Addr{h.Source})
}

// nextHosts returns those that a file would go to now.
func nextHosts(s *rig.Swarm, data []byte) []rpc.Peer {
	entry, _ := s.Encode(data)
	return s.ByHand(s.Operator).OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts
}

func timePut(s *rig.Swarm, data []byte) time.Duration {
	began := time.Now()
	s.PutData(data)
	return time.Since(began)
}

func isSharedWithOthers(s *rig.Swarm, data []byte) bool {
	entry, _ := s.Encode(data)
	return s.ByHand(s.Network.Operator()).Offer(api.OfferRequest{Files: []slot.Entry{entry}}).Stored()
}

func TestAHostThatHasJustGoneSilentStallsNoStoreAndLosesNoSeat(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5000, rig.OwnGroup} {
		simtest.RunNamed(t, fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s := newSpreadSwarm(t, 13)
			earlier, data := s.Put(1000), rig.Random(size)
			holders, next := s.AwaitWhole(earlier), nextHosts(s, data)
			victim := holders[slices.IndexFunc(holders, func(h *rig.Node) bool { return slices.Contains(next, h.Peer()) })]
			plugIn := unplug(s, victim)
			if took := timePut(s, data); took > promptStore {
				t.Errorf("the first store took %v", took)
			} else if took := timePut(s, rig.Random(size)); took > promptStore/2 {
				t.Errorf("the second took %v", took)
			}
			if !isSharedWithOthers(s, data) {
				t.Error("another operator may not count on the copy")
			}
			time.Sleep(s.Deadline.Grace() / 2)
			plugIn()
			time.Sleep(2 * s.Deadline.Grace()) // Copies that were never committed are listed after the seal.
			if status := s.AnyStatus(); status.Files != 3 {
				t.Errorf("three stores left %d copies", status.Files)
			} else if now := s.AwaitWhole(earlier); !slices.Equal(now, holders) {
				t.Error("the earlier file has moved")
			}
		})
	}
}

func TestAHostThatOnlyTheClientCannotReachIsWaitedForOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 11) // so that nearly every shared key draws it
		victim := s.HostAt(nextHosts(s, rig.Random(1000))[0])
		simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{victim.Source})
		var slow int
		for range 24 { // eight groups
			if took := timePut(s, rig.Random(1500_000)); took > promptStore {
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
		s.Put(1000)
		time.AfterFunc(6*time.Second, unplug(s, s.Hosts[0]))
		data := rig.Random(1000)
		s.PutData(data)
		if !isSharedWithOthers(s, data) {
			t.Error("another operator may not count on the copy")
		}
	})
}

func TestALateHostIsPassedOverForSmallFilesOnlyAndOnlyWhileItIsLate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 11)
		small, large := rig.Random(1000), rig.Random(rig.OwnGroup)
		ofSmall, ofLarge := nextHosts(s, small), nextHosts(s, large)
		late := s.HostAt(ofSmall[slices.IndexFunc(ofSmall, func(h rpc.Peer) bool { return slices.Contains(ofLarge, h) })])
		simtest.Network(t).SetDelay(late.Source, 200*time.Millisecond)
		for range 8 {
			nextHosts(s, small)
			time.Sleep(time.Second)
		}
		if slices.Contains(nextHosts(s, small), late.Peer()) {
			t.Error("small files still go to the late host")
		}
		if entry, _ := s.Encode(large); !slices.Equal(s.ByHand(s.Network.Operator()).OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts, ofLarge) {
			t.Error("the large file has other hosts")
		}
		simtest.Network(t).SetDelay(late.Source, 0)
		s.Await("the host to be used again", func() bool {
			time.Sleep(time.Second)
			return slices.Contains(s.AwaitWhole(s.Put(1500_000)), late)
		})
	})
}

// An operator could do this to the hosts of its draw by flooding them.
func TestPingsTakeADrawNoFurtherThanAFewHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 16)
		data := rig.Random(rig.OwnGroup)
		drawn := nextHosts(s, data)
		time.Sleep(2 * time.Second)
		for _, h := range drawn[:5] {
			time.AfterFunc(2*time.Second, unplug(s, s.HostAt(h)))
		}
		entry, _ := s.Encode(data)
		op := s.ByHand(s.Network.Operator())
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		kept := slices.DeleteFunc(slices.Clone(offer.Hosts), func(h rpc.Peer) bool { return !slices.Contains(drawn, h) })
		if len(kept) != 8 {
			t.Fatalf("%d of the ten hosts are as drawn", len(kept))
		}
		time.Sleep(2 * time.Second)
		time.AfterFunc(2*time.Second, unplug(s, s.HostAt(offer.Hosts[0])))
		if host, err := op.Replace(api.ReplaceRequest{Ticket: offer.ID}); err == nil {
			t.Errorf("a third host was passed over, for %v", host)
		}
	})
}

// B1054. The keeper's usual round trip comes from whoever it has lately shaken hands with.
func TestSlowJoinsDoNotLengthenAStoresWaitForASilentHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSpreadSwarm(t, 21), rig.Random(rig.OwnGroup)
		strangers := s.Hosts[13:]
		for _, h := range strangers {
			h.Space = 1 // so that no store draws it
			s.RestartAt(h, h.Addr)
		}
		time.Sleep(time.Minute)
		entry, _ := s.Encode(data)
		op := s.ByHand(s.Network.Operator())
		victim := s.HostAt(op.OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts[0])
		for _, h := range strangers {
			s.RestartAt(h, netip.AddrPortFrom(h.Source, 7001).String())
			synctest.Wait() // for it to take its sockets, which resets their delay
			simtest.Network(t).SetDelay(h.Source, 1500*time.Millisecond)
		}
		time.Sleep(time.Minute)
		unplug(s, victim)
		if took := timePut(s, data); took > 2*promptStore {
			t.Errorf("the store took %v", took)
		}
	})
}

func TestAHostThatGoesSilentAfterItsPingDoesNotHoldUpANewGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 13)
		var unplugged atomic.Bool
		asKeeper := rpctest.Client(t, s.Keeper.Self)
		for _, h := range s.Hosts[:4] { // so that every draw has one
			front := s.PutFrontOn(h)
			api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
				if unplugged.CompareAndSwap(false, true) {
					unplug(s, h)
				}
				return api.OpenShelf.Do(ctx, asKeeper, front.Real, label)
			})
		}
		if took := timePut(s, rig.Random(1000)); took > promptStore || !unplugged.Load() {
			t.Errorf("the store took %v; a host was unplugged: %v", took, unplugged.Load())
		}
	})
}

// Each client of a crowd comes to insist on avoiding a host that was out of reach. It may be back by the time that one has made a copy.
func TestACopyIsPassedOverOnlyOnceTheClientsOwnChallengeHasFailed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewSwarm(t), rig.Random(1000)
		s.PutData(data)
		entry, _ := s.Encode(data)
		op, req := s.ByHand(s.Operator), api.OfferRequest{Files: []slot.Entry{entry}, SkipProof: true}
		req.Avoid, req.Insist = []identity.ID{op.Offer(req).Copies[0].Hosts[0].ID}, true
		if !op.Offer(req).Stored() {
			t.Error("it was passed over before any challenge")
		}
		if req.SkipProof = false; op.Offer(req).Stored() {
			t.Error("it was offered again after one had failed")
		}
	})
}

// The second sender is let in once the first has had its turn, and the same host holds both up.
func TestSendersThatFinishTogetherMakeOneCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSpreadSwarm(t, 10), rig.Random(1000)
		front, asOperator := s.PutFrontOn(s.Hosts[0]), rpctest.Client(t, s.Operator)
		back := time.Now().Add(8 * time.Second)
		var uploads atomic.Int64
		api.PutSlot.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			sent, _ := io.ReadAll(body)
			uploads.Add(1)
			time.Sleep(time.Until(back))
			return api.PutSlot.Do(ctx, asOperator, front.Real, req, bytes.NewReader(sent), int64(len(sent)))
		})
		var crowd sync.WaitGroup
		for range 2 {
			c := s.ClientOf(s.Operator)
			crowd.Go(func() {
				if _, err := c.Put(t.Context(), bytes.NewReader(data), int64(len(data))); err != nil {
					t.Error(err)
				}
			})
		}
		if crowd.Wait(); uploads.Load() != 2 {
			t.Errorf("the file was sent %d times", uploads.Load())
		}
		wantOneCopyInTheEnd(s)
	})
}

// jitter gives a random third of the hosts a round trip of 0.8 s, and another third every half second, until ctx ends.
func jitter(s *rig.Swarm, ctx context.Context) {
	for ctx.Err() == nil {
		for _, i := range rand.Perm(len(s.Hosts))[:len(s.Hosts)/3] {
			time.AfterFunc(500*time.Millisecond, simtest.Network(s.T).AddDelay(s.Hosts[i].Source, 400*time.Millisecond))
		}
		pause.For(ctx, 500*time.Millisecond)
	}
}

// B1220. Some host of nearly every group has just missed a ping, so a new group is no better.
func TestHostsThatJitterCostFewGroupsAndASilentOneIsStillPassedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 15)
		entry, _ := s.Encode(rig.Random(1000))
		op, req := s.ByHand(s.Operator), api.OfferRequest{Files: []slot.Entry{entry}}
		jittering, stop := context.WithTimeout(t.Context(), 40*time.Second)
		defer stop()
		groups := map[group.ID]bool{op.OfferAndAbandon(req).ID.Group: true}
		go jitter(s, jittering)
		for pause.For(jittering, 300*time.Millisecond) {
			groups[op.OfferAndAbandon(req).ID.Group] = true
		}
		if len(groups) > 5 { // the first, three for pings, and the one that shows the jitter
			t.Errorf("%d groups were opened", len(groups))
		}

		time.Sleep(2 * time.Second)
		victim := op.OfferAndAbandon(req).Hosts[0]
		unplug(s, s.HostAt(victim))
		for range 5 {
			op.OfferAndAbandon(req)
			time.Sleep(time.Second)
		}
		if slices.Contains(op.OfferAndAbandon(req).Hosts, victim) {
			t.Error("files still go to a host that has been silent for five seconds")
		}
	})
}

// B1221. A client that is given such a host again insists on a copy that no other operator shares.
func TestHostsThatTheClientFoundSilentFirstAreNotNamedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 12) // so that nearly every shared key draws one of the two
		entry, _ := s.Encode(rig.Random(1000))
		op, req := s.ByHand(s.Operator), api.OfferRequest{Files: []slot.Entry{entry}}
		first := op.Offer(req)
		for _, h := range first.Hosts[:2] {
			unplug(s, s.HostAt(h))
			req.Avoid = append(req.Avoid, h.ID)
		}
		_, err := api.Abandon.Do(t.Context(), op.C, s.Keeper.Peer(), api.AbandonRequest{Ticket: first.ID, Failed: []int{0, 1}})
		s.Must(err)
		if slices.ContainsFunc(op.Offer(req).Hosts, func(h rpc.Peer) bool { return slices.Contains(req.Avoid, h.ID) }) {
			t.Error("a silent host was named again")
		}
	})
}

func TestLateHostsAreNotPassedOverForASilentOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 12)
		drawn := nextHosts(s, rig.Random(1000))
		time.Sleep(s.Deadline.Grace() + time.Minute) // The idle group is sealed, and its key draws the next.
		for _, h := range drawn[:2] {
			simtest.Network(t).SetDelay(s.HostAt(h).Source, 200*time.Millisecond)
		}
		unplug(s, s.Hosts[slices.IndexFunc(s.Hosts, func(h *rig.Node) bool { return !slices.Contains(drawn, h.Peer()) })])
		began := time.Now()
		if nextHosts(s, rig.Random(1000)); time.Since(began) > promptStore {
			t.Errorf("the offer took %v", time.Since(began))
		}
	})
}
