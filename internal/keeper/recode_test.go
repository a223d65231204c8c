package keeper_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// changeToLanes announces a second set, whose code is 3 of 6.
func (s *swarm) changeToLanes() {
	set, err := s.set.Open(s.network.Admin.Network())
	s.must(err)
	set.Number, set.EarlierCodes = 2, []erasure.Code{s.code}
	set.Code, err = erasure.NewCode(erasure.Lanes, 3, 6)
	s.must(err)
	s.announce(identity.SignSet(s.network.Admin, set))
}

// putTogether stores some files at once, so that the small ones share batches.
func (s *swarm) putTogether(files ...file) {
	var stores sync.WaitGroup
	for _, f := range files {
		stores.Go(func() {
			if _, err := s.client.Put(s.Context(), bytes.NewReader(f.data), int64(len(f.data))); err != nil {
				s.Error(err)
			}
		})
	}
	stores.Wait()
}

func (s *swarm) wantWholeWith(slots int, files ...file) {
	for _, f := range files {
		s.await("a file to be whole under its code", func() bool {
			report, err := s.client.Stat(s.Context(), f.cid)
			return err == nil && report.N == slots && report.State == "whole"
		})
		s.awaitFile(f)
	}
}

func TestAfterAChangeOfCodeOnlyNewFilesAreSentAndAllAreRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 9, quorumtest.Deadline, false)
		old := []file{s.put(0), s.put(1000), s.put(2000), s.put(ownGroup)}
		fresh := []file{s.newFile(1000), s.newFile(2000), s.newFile(ownGroup)}
		s.changeToLanes() // which the client has yet to hear of
		for range 2 {
			s.putTogether(slices.Concat(old, fresh)...)
		}
		time.Sleep(time.Duration(s.deadline))
		if got := s.anyStatus().Files; got != int64(len(old)+len(fresh)) {
			t.Errorf("the swarm has %d files", got)
		}
		stop(s.awaitWhole(old[3])[:2]...)
		time.Sleep(time.Duration(s.deadline))
		s.wantWholeWith(4, old...)
		s.wantWholeWith(6, fresh...)
	})
}

func TestAFalseCopyUnderAnEarlierCodeKeepsNoFileOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.newFile(1000)
		s.forge(s.network.Operator(), f, 1)
		s.changeToLanes()
		s.put(1)
		s.putTogether(f, s.newFile(1000), s.newFile(1000))
		s.wantWholeWith(6, f)
	})
}

// Without its permit a rebuilder would still succeed, from k whole blocks, and no prober would find a host serving.
func TestRebuildersAndProbersAreGivenPermits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var mu sync.Mutex
		permitted := map[bool]int{}
		for _, h := range s.hosts[1:] {
			front := s.putFrontOn(h)
			api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Form == api.Shares {
					permit, _ := cmp.Or(req.Permit, new(api.SignedPermit)).Open(s.afresh(h.self).Trust())
					mu.Lock()
					permitted[permit.Holder == from.ID && permit.Group == req.Shelf.Group]++
					mu.Unlock()
					permit.Holder = s.keeper.self.ID() // in whose name the front reads
					req.Permit = new(identity.Sign(s.keeper.self, permit))
				}
				return front.read(ctx, from, req, w)
			})
		}
		s.changeToLanes()
		var files []file
		for len(s.shelvesOn(s.hosts[0])) == 0 {
			files = append(files, s.put(ownGroup))
		}
		s.hosts[0].stop()
		time.Sleep(time.Duration(s.deadline))
		s.wantWholeWith(6, files...)
		mu.Lock()
		defer mu.Unlock()
		if permitted[true] == 0 || permitted[false] > 0 {
			t.Errorf("%d requests for shares had a permit, and %d had none", permitted[true], permitted[false])
		}
	})
}
