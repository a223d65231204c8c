package store_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// changeToLanes announces a second set, whose code is 3 of 6.
func changeToLanes(s *rig.Swarm) {
	set, err := s.Set.Open(s.Network.Admin.Network())
	s.Must(err)
	set.Number, set.EarlierCodes = 2, []erasure.Code{s.Code}
	set.Code, err = erasure.NewCode(erasure.Lanes, 3, 6)
	s.Must(err)
	s.Announce(identity.SignSet(s.Network.Admin, set))
}

// putTogether stores some files at once, so that the small ones share batches.
func putTogether(s *rig.Swarm, files ...rig.File) {
	var stores sync.WaitGroup
	for _, f := range files {
		stores.Go(func() {
			if _, err := s.Client.Put(s.Context(), bytes.NewReader(f.Data), int64(len(f.Data))); err != nil {
				s.Error(err)
			}
		})
	}
	stores.Wait()
}

func wantWholeWith(s *rig.Swarm, slots int, files ...rig.File) {
	for _, f := range files {
		s.Await("a file to be whole under its code", func() bool {
			report, err := s.Client.Stat(s.Context(), f.Cid)
			return err == nil && report.N == slots && report.State == "whole"
		})
		s.AwaitFile(f)
	}
}

func TestAfterAChangeOfCodeOnlyNewFilesAreSentAndAllAreRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 9, quorumtest.Deadline, false)
		old := []rig.File{s.Put(0), s.Put(1000), s.Put(2000), s.Put(rig.OwnGroup)}
		fresh := []rig.File{s.NewFile(1000), s.NewFile(2000), s.NewFile(rig.OwnGroup)}
		changeToLanes(s) // which the client has yet to hear of
		for range 2 {
			putTogether(s, slices.Concat(old, fresh)...)
		}
		time.Sleep(time.Duration(s.Deadline))
		if got := s.AnyStatus().Files; got != int64(len(old)+len(fresh)) {
			t.Errorf("the swarm has %d files", got)
		}
		rig.Stop(s.AwaitWhole(old[3])[:2]...)
		time.Sleep(time.Duration(s.Deadline))
		wantWholeWith(s, 4, old...)
		wantWholeWith(s, 6, fresh...)
	})
}

func TestAFalseCopyUnderAnEarlierCodeKeepsNoFileOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.NewFile(1000)
		s.Forge(s.Network.Operator(), f, 1)
		changeToLanes(s)
		s.Put(1)
		putTogether(s, f, s.NewFile(1000), s.NewFile(1000))
		wantWholeWith(s, 6, f)
	})
}

// Without its permit a rebuilder would still succeed, from k whole blocks, and no prober would find a host serving.
func TestRebuildersAndProbersAreGivenPermits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var mu sync.Mutex
		permitted := map[bool]int{}
		for _, h := range s.Hosts[1:] {
			front := s.PutFrontOn(h)
			api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Form == api.Shares {
					permit, _ := cmp.Or(req.Permit, new(api.SignedPermit)).Open(s.Afresh(h.Self).Trust())
					mu.Lock()
					permitted[permit.Holder == from.ID && permit.Group == req.Shelf.Group]++
					mu.Unlock()
					permit.Holder = s.Keeper.Self.ID() // in whose name the front reads
					req.Permit = new(identity.Sign(s.Keeper.Self, permit))
				}
				return front.Read(ctx, from, req, w)
			})
		}
		changeToLanes(s)
		var files []rig.File
		for len(s.ShelvesOn(s.Hosts[0])) == 0 {
			files = append(files, s.Put(rig.OwnGroup))
		}
		s.Hosts[0].Stop()
		time.Sleep(time.Duration(s.Deadline))
		wantWholeWith(s, 6, files...)
		mu.Lock()
		defer mu.Unlock()
		if permitted[true] == 0 || permitted[false] > 0 {
			t.Errorf("%d requests for shares had a permit, and %d had none", permitted[true], permitted[false])
		}
	})
}
