package client

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// findBehindFalseEntries looks for a file for a minute. Before it come a hundred pages of entries whose hosts stall.
func findBehindFalseEntries(t *testing.T, knowsRoot, keeperKnows bool) error {
	s := newSwarm(t, 1, testN)
	c := s.client(patient)
	loc := s.location(s.mustPut(c, randomFile(small)))
	var paged atomic.Bool // If the keeper finds the root, hosts refuse the true copy for a few pages more.
	for _, host := range s.hosts {
		serve := s.readShelf(host, nil)
		api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			if req.Shelf.Group != loc.Group {
				return sleep(ctx, time.Hour)
			} else if keeperKnows && !paged.Load() {
				return rpc.Errorf(rpc.Unavailable, "not now")
			}
			return serve(ctx, from, req, w)
		})
	}
	api.Lookup.Handle(s.keepers[0].Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
		next := group.Spot{Offset: 1}
		if req.From != nil {
			next.Offset += req.From.Offset
		}
		if next.Offset > 100 || req.Root != nil && *req.Root == loc.Place.Entry.Root {
			return []api.Whereabouts{at(loc)}, nil
		}
		paged.Store(next.Offset > 6)
		forged := loc
		forged.Group, forged.Place.Entry.Root = group.NewID(), Root{1}
		page := api.Whereabouts{Locations: []api.Location{forged}, Next: &next}
		if keeperKnows && next.Offset > 3 { // It finds out during the read.
			page.Genuine = []Root{loc.Place.Entry.Root}
		}
		return []api.Whereabouts{page}, nil
	})
	file := Stored{CID: loc.Place.Entry.CID}
	if knowsRoot {
		file.Root = loc.Place.Entry.Root
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.FindStored(ctx, file)
	return err
}

func TestFalseEntriesDoNotDelayAReaderThatKnowsTheRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { wantCode(t, findBehindFalseEntries(t, true, false), "") })
}

func TestFalseEntriesDoNotDelayAReaderOnceAKeeperKnowsTheRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { wantCode(t, findBehindFalseEntries(t, false, true), "") })
}

// No keeper knows the root just after the catalog has been lost.
func TestFalseEntriesDoNotDelayAReaderThatKnowsOnlyTheID(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B25", findBehindFalseEntries(t, false, false)) })
}

func TestAFileIsFoundUnderAnotherRootThanTheOneKnown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		loc := s.location(s.mustPut(c, randomFile(small)))
		api.Lookup.Handle(s.keepers[0].Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			if req.Root != nil {
				return []api.Whereabouts{{}}, nil
			}
			return []api.Whereabouts{at(loc, loc)}, nil
		})
		_, err := c.FindStored(t.Context(), Stored{CID: loc.Place.Entry.CID, Root: Root{1}})
		wantCode(t, err, "")
	})
}
