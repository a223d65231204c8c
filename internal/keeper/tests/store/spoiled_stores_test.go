package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// spoilStores has some hosts pass the keeper's first proof, and fail the client's.
// Just one of them does so each time, so the client learns of only one. When it is replaced, the next takes over.
func spoilStores(s *rig.Swarm, hostile []*rig.Node) {
	const conferring = time.Second
	var asked sync.Map // when each was last challenged, by its rank and the group
	type seat struct {
		rank  int
		group group.ID
	}
	asOperator := rpctest.Client(s.T, s.Operator)
	for rank, h := range hostile {
		front := s.PutFrontOn(h)
		api.Confirm.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Confirmation) (api.Answer, error) {
			asked.Store(seat{rank, c.Shelf.Group}, time.Now())
			time.Sleep(conferring)
			for other := range rank {
				if at, ok := asked.Load(seat{other, c.Shelf.Group}); ok && time.Since(at.(time.Time)) < conferring*3/2 {
					return api.Confirm.Do(ctx, asOperator, front.Real, c)
				}
			}
			return api.Answer{}, errors.New("no")
		})
	}
}

func putWhileSpoiled(s *rig.Swarm, hostile []*rig.Node) (copies int64, _ error) {
	spoilStores(s, hostile)
	ctx, cancel := context.WithTimeout(s.Context(), rig.TrueDeadline)
	defer cancel()
	_, failure := s.Client.Put(ctx, bytes.NewReader(rig.Random(1000)), 1000)
	status, err := s.Client.Status(s.Context())
	s.Must(err)
	return status.Files, failure
}

// Four hosts of the seven are hostile, so every try has one.
func TestAStoreThatHostsKeepSpoilingLeavesFewCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		copies, err := putWhileSpoiled(s, s.Hosts[:4])
		if client.CodeOf(err) != client.Busy || !errors.Is(err, client.ErrSpoiled) || copies > 9 {
			t.Fatalf("the store left %d copies, and got %v", copies, err)
		}
	})
}

// B1300. Its last tries end at the client's own challenge, before a keeper is asked to commit them.
func TestAStoreThatWasNeverCommittedDoesNotSayThatAKeeperCalledItStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		_, err := putWhileSpoiled(s, s.Hosts[:4])
		if said := fmt.Sprint(err); !strings.Contains(said, "did not prove") || strings.Contains(said, "is stored") {
			t.Fatalf("the store got %v", err)
		}
	})
}

// There are just n honest hosts, so every try has a hostile one until all of those are avoided.
func TestHostsThatSpoilAStoreInTurnDoNotOutlastIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 12, 22, settings.DefaultDeadline, false)
		_, err := putWhileSpoiled(s, s.Hosts[:s.Code.N-s.Code.K])
		s.Must(err)
	})
}

func TestHostsThatSpoilAStoreInTurnDoNotOutlastOneWithNoTimeout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 12, 22, settings.DefaultDeadline, false)
		spoilStores(s, s.Hosts[:s.Code.N-s.Code.K])
		_, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000)
		s.Must(err)
	})
}

func TestHostsThatSpoilAStoreInTurnAreReplacedInOneCopy(t *testing.T) {
	t.Parallel()
	for size, most := range map[int]int64{rig.OwnGroup: 1, 1000: 3} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.StartSwarmOf(t, 12, 22, settings.DefaultDeadline, false)
				spoilStores(s, s.Hosts[:s.Code.N-s.Code.K])
				data := rig.Random(size)
				cid, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(size))
				s.Must(err)
				s.AwaitFile(rig.File{Cid: cid, Data: data})
				time.Sleep(2 * s.Deadline.Grace()) // Copies that were never committed are listed after the seal.
				if status, err := s.Client.Status(t.Context()); err != nil || status.Files > most {
					t.Fatalf("the store left %d copies (%v)", status.Files, err)
				}
			})
		})
	}
}

// Every try has a hostile host. Each of those can spoil one that leaves a copy, and is then challenged first.
func TestHostsThatKeepSpoilingAClientsStoresLeaveACopyEachAtMost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		const hostile = 4
		spoilStores(s, s.Hosts[:hostile])
		for range 4 {
			if _, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000); client.CodeOf(err) != client.Busy {
				t.Fatalf("a store got %v", err)
			}
		}
		time.Sleep(2 * time.Duration(s.Deadline)) // Copies that were never committed are listed by the first inventory after the seal.
		if copies := s.AnyStatus().Files; copies > hostile {
			t.Fatalf("four stores left %d copies", copies)
		}
	})
}

func TestASpoiledStoreLeavesOneCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		var broken error
		if copies, _ := putWhileSpoiled(s, s.Hosts[:4]); copies > 1 {
			broken = fmt.Errorf("the store left %d copies", copies)
		}
		knownbug.Shows(t, "B42", broken)
	})
}

func TestATryThatWasGivenUpUnprovedLeavesNoCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewSwarm(t), rig.Random(1000)
		op := s.ByHand(s.Operator)
		entry, slots := s.Encode(data)
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0, 1, 2)
		op.Abandon(offer)
		s.PutData(data)
		wantOneCopyInTheEnd(s)
	})
}

func TestATryThatAClientGaveUpLeavesNoCopyThoughAllHostsRestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 13)
		victim := s.HostAt(nextHosts(s, rig.Random(1000))[0])
		simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{victim.Source})
		s.PutData(rig.Random(1000))
		for _, h := range s.Hosts {
			h.Stop()
			s.Start(h)
		}
		wantOneCopyInTheEnd(s)
	})
}

// wantOneCopyInTheEnd waits for the seal, after which copies that were never committed are listed too.
func wantOneCopyInTheEnd(s *rig.Swarm) {
	s.Helper()
	time.Sleep(2 * time.Duration(s.Deadline))
	if copies := s.AnyStatus().Files; copies != 1 {
		s.Fatalf("the file has %d copies", copies)
	}
}

// Three regions may each have three of the ten seats. Of the other hosts one is hostile, and the rest are off.
func TestAHostThatSpoilsStoresCannotStopThemThroughTheLimitOnRegions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSpreadSwarm(t, 30), rig.Random(1000)
		var oldestFirst []*rig.Node // so that most witnesses stay
		for _, h := range s.AnyStatus().Hosts {
			oldestFirst = append(oldestFirst, s.HostOf(rpc.Peer{ID: h.ID}))
		}
		s.Hosts = oldestFirst
		for i, h := range s.Hosts[:12] {
			h.Stop()
			h.Region = fmt.Sprint("region-", i%3)
			s.Start(h)
		}
		for _, h := range s.Hosts[13:] {
			h.Stop()
		}
		time.Sleep(time.Minute)
		spoilStores(s, s.Hosts[12:13])
		s.PutData(data)
		s.AwaitWarning("some files have 4 slots in one region (")
		entry, _ := s.Encode(rig.Random(1000))
		others := s.ByHand(s.Network.Operator()).Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		if !slices.ContainsFunc(others.Hosts, func(h rpc.Peer) bool { return h.ID == s.Hosts[12].Self.ID() }) {
			t.Error("the limit was loosened for another operator too")
		}
	})
}
