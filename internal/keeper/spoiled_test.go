package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// spoilStores has some hosts pass the keeper's first proof, and fail the client's.
// Just one of them does so each time, so the client learns of only one. When it is replaced, the next takes over.
func (s *swarm) spoilStores(hostile []*node) {
	const conferring = time.Second
	var asked sync.Map // when each was last challenged, by its rank and the group
	type seat struct {
		rank  int
		group group.ID
	}
	asOperator := rpctest.Client(s.T, s.operator)
	for rank, h := range hostile {
		front := s.putFrontOn(h)
		api.Confirm.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Confirmation) (api.Answer, error) {
			asked.Store(seat{rank, c.Shelf.Group}, time.Now())
			time.Sleep(conferring)
			for other := range rank {
				if at, ok := asked.Load(seat{other, c.Shelf.Group}); ok && time.Since(at.(time.Time)) < conferring*3/2 {
					return api.Confirm.Do(ctx, asOperator, front.real, c)
				}
			}
			return api.Answer{}, errors.New("no")
		})
	}
}

func (s *swarm) putWhileSpoiled(hostile []*node) (copies int64, _ error) {
	s.spoilStores(hostile)
	ctx, cancel := context.WithTimeout(s.Context(), trueDeadline)
	defer cancel()
	_, failure := s.client.Put(ctx, bytes.NewReader(random(1000)), 1000)
	status, err := s.client.Status(s.Context())
	s.must(err)
	return status.Files, failure
}

// Four hosts of the seven are hostile, so every try has one.
func TestAStoreThatHostsKeepSpoilingLeavesFewCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		copies, err := s.putWhileSpoiled(s.hosts[:4])
		if client.CodeOf(err) != client.Busy || !errors.Is(err, client.ErrSpoiled) || copies > 9 {
			t.Fatalf("the store left %d copies, and got %v", copies, err)
		}
	})
}

// B1300. Its last tries end at the client's own challenge, before a keeper is asked to commit them.
func TestAStoreThatWasNeverCommittedDoesNotSayThatAKeeperCalledItStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		_, err := s.putWhileSpoiled(s.hosts[:4])
		if said := fmt.Sprint(err); !strings.Contains(said, "did not prove") || strings.Contains(said, "is stored") {
			t.Fatalf("the store got %v", err)
		}
	})
}

// There are just n honest hosts, so every try has a hostile one until all of those are avoided.
func TestHostsThatSpoilAStoreInTurnDoNotOutlastIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 12, 22, settings.DefaultDeadline, false)
		_, err := s.putWhileSpoiled(s.hosts[:s.code.N-s.code.K])
		s.must(err)
	})
}

func TestHostsThatSpoilAStoreInTurnDoNotOutlastOneWithNoTimeout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 12, 22, settings.DefaultDeadline, false)
		s.spoilStores(s.hosts[:s.code.N-s.code.K])
		_, err := s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000)
		s.must(err)
	})
}

func TestHostsThatSpoilAStoreInTurnAreReplacedInOneCopy(t *testing.T) {
	t.Parallel()
	for size, most := range map[int]int64{ownGroup: 1, 1000: 3} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := startSwarmOf(t, 12, 22, settings.DefaultDeadline, false)
				s.spoilStores(s.hosts[:s.code.N-s.code.K])
				data := random(size)
				cid, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(size))
				s.must(err)
				s.awaitFile(file{cid, data})
				time.Sleep(2 * s.deadline.Grace()) // Copies that were never committed are listed after the seal.
				if status, err := s.client.Status(t.Context()); err != nil || status.Files > most {
					t.Fatalf("the store left %d copies (%v)", status.Files, err)
				}
			})
		})
	}
}

// Every try has a hostile host. Each of those can spoil one that leaves a copy, and is then challenged first.
func TestHostsThatKeepSpoilingAClientsStoresLeaveACopyEachAtMost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		const hostile = 4
		s.spoilStores(s.hosts[:hostile])
		for range 4 {
			if _, err := s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000); client.CodeOf(err) != client.Busy {
				t.Fatalf("a store got %v", err)
			}
		}
		time.Sleep(2 * time.Duration(s.deadline)) // Copies that were never committed are listed by the first inventory after the seal.
		if copies := s.anyStatus().Files; copies > hostile {
			t.Fatalf("four stores left %d copies", copies)
		}
	})
}

func TestASpoiledStoreLeavesOneCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		var broken error
		if copies, _ := s.putWhileSpoiled(s.hosts[:4]); copies > 1 {
			broken = fmt.Errorf("the store left %d copies", copies)
		}
		knownbug.Shows(t, "B42", broken)
	})
}

func TestATryThatWasGivenUpUnprovedLeavesNoCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarm(t), random(1000)
		op := s.byHand(s.operator)
		entry, slots := s.encode(data)
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0, 1, 2)
		op.abandon(offer)
		s.putData(data)
		s.wantOneCopyInTheEnd()
	})
}

func TestATryThatAClientGaveUpLeavesNoCopyThoughAllHostsRestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSpreadSwarm(t, 13)
		victim := s.hostAt(s.nextHosts(random(1000))[0])
		simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{victim.source})
		s.putData(random(1000))
		for _, h := range s.hosts {
			h.stop()
			s.start(h)
		}
		s.wantOneCopyInTheEnd()
	})
}

// wantOneCopyInTheEnd waits for the seal, after which copies that were never committed are listed too.
func (s *swarm) wantOneCopyInTheEnd() {
	s.Helper()
	time.Sleep(2 * time.Duration(s.deadline))
	if copies := s.anyStatus().Files; copies != 1 {
		s.Fatalf("the file has %d copies", copies)
	}
}

// Three regions may each have three of the ten seats. Of the other hosts one is hostile, and the rest are off.
func TestAHostThatSpoilsStoresCannotStopThemThroughTheLimitOnRegions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSpreadSwarm(t, 30), random(1000)
		var oldestFirst []*node // so that most witnesses stay
		for _, h := range s.anyStatus().Hosts {
			oldestFirst = append(oldestFirst, s.hostOf(rpc.Peer{ID: h.ID}))
		}
		s.hosts = oldestFirst
		for i, h := range s.hosts[:12] {
			h.stop()
			h.region = fmt.Sprint("region-", i%3)
			s.start(h)
		}
		for _, h := range s.hosts[13:] {
			h.stop()
		}
		time.Sleep(time.Minute)
		s.spoilStores(s.hosts[12:13])
		s.putData(data)
		s.awaitWarning("some files have 4 slots in one region (")
		entry, _ := s.encode(random(1000))
		others := s.byHand(s.network.Operator()).offer(api.OfferRequest{Files: []slot.Entry{entry}})
		if !slices.ContainsFunc(others.Hosts, func(h rpc.Peer) bool { return h.ID == s.hosts[12].self.ID() }) {
			t.Error("the limit was loosened for another operator too")
		}
	})
}
