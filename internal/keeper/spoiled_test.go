package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
		time.Sleep(2 * s.deadline.Grace()) // Copies that were never committed are listed after the seal.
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
	for _, restarted := range []bool{false, true} {
		simtest.RunNamed(t, fmt.Sprint("hosts restarted: ", restarted), func(t *testing.T) {
			s, data := newSwarm(t), random(1000)
			op := s.byHand(s.operator)
			entry, slots := s.encode(data)
			offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
			op.send(offer, slots, 0, 1, 2)
			op.abandon(offer)
			for _, h := range s.hosts {
				if restarted {
					h.stop()
					s.start(h)
				}
			}
			s.putData(data)
			time.Sleep(2 * time.Duration(s.deadline))
			var broken error
			if copies := s.anyStatus().Files; copies != 1 {
				broken = fmt.Errorf("the file has %d copies", copies)
			}
			if restarted {
				knownbug.Shows(t, "B1053", broken)
			} else {
				s.must(broken)
			}
		})
	}
}
