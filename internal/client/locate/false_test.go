package locate_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// findBehindFalseEntries looks for a file for a minute. Before it come a hundred pages of entries whose hosts stall.
func findBehindFalseEntries(t *testing.T, knowsRoot, keeperKnows bool) error {
	s := NewSwarm(t, 1, N)
	c := s.Client(Patient)
	loc := s.Location(s.MustPut(c, RandomFile(Small)))
	var paged atomic.Bool // If the keeper finds the root, hosts refuse the true copy for a few pages more.
	for _, host := range s.Hosts {
		serve := s.ReadShelf(host, nil)
		api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			if req.Shelf.Group != loc.Group {
				return Sleep(ctx, time.Hour)
			} else if keeperKnows && !paged.Load() {
				return rpc.Errorf(rpc.Unavailable, "not now")
			}
			return serve(ctx, from, req, w)
		})
	}
	api.Lookup.Handle(s.Keepers[0].Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
		next := group.Spot{Offset: 1}
		if req.From != nil {
			next.Offset += req.From.Offset
		}
		if next.Offset > 100 || req.Root != nil && *req.Root == loc.Place.Entry.Root {
			return []api.Whereabouts{At(loc)}, nil
		}
		paged.Store(next.Offset > 6)
		forged := loc
		forged.Group, forged.Place.Entry.Root = group.NewID(), client.Root{1}
		page := api.Whereabouts{Locations: []api.Location{forged}, Next: &next}
		if keeperKnows && next.Offset > 3 { // It finds out during the read.
			page.Genuine = []client.Root{loc.Place.Entry.Root}
		}
		return []api.Whereabouts{page}, nil
	})
	file := client.Stored{CID: loc.Place.Entry.CID}
	if knowsRoot {
		file.Root = loc.Place.Entry.Root
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.FindStored(ctx, file)
	return err
}

func TestFalseEntriesDoNotDelayAReaderThatKnowsTheRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { WantCode(t, findBehindFalseEntries(t, true, false), "") })
}

func TestFalseEntriesDoNotDelayAReaderOnceAKeeperKnowsTheRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { WantCode(t, findBehindFalseEntries(t, false, true), "") })
}

// No keeper knows the root just after the catalog has been lost.
func TestFalseEntriesDoNotDelayAReaderThatKnowsOnlyTheID(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B25", findBehindFalseEntries(t, false, false)) })
}

func TestAFileIsFoundUnderAnotherRootThanTheOneKnown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		loc := s.Location(s.MustPut(c, RandomFile(Small)))
		api.Lookup.Handle(s.Keepers[0].Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			if req.Root != nil {
				return []api.Whereabouts{{}}, nil
			}
			return []api.Whereabouts{At(loc, loc)}, nil
		})
		_, err := c.FindStored(t.Context(), client.Stored{CID: loc.Place.Entry.CID, Root: client.Root{1}})
		WantCode(t, err, "")
	})
}
