package names

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// listsTime is how long a screening reads lists of parts, so that hosts which are away hold up no listing.
const listsTime = 5 * time.Second

// MayBeLost reports for each of some files whether the keepers may have lost some of it. That goes for any whose list of parts is not read in time.
func (ns *Names) MayBeLost(ctx context.Context, files []Stored) ([]bool, error) {
	screenings, err := ns.screen(ctx, files)
	if err != nil {
		return nil, AsDependency(err)
	}
	ctx, cancel := context.WithTimeout(ctx, listsTime)
	defer cancel()
	var reading errgroup.Group
	reading.SetLimit(listsAtOnce)
	lost := make([]bool, len(files))
	for i, s := range screenings {
		if lost[i] = s.MayBeLost; s.InParts {
			reading.Go(func() error {
				lost[i] = ns.partMayBeLost(ctx, files[i])
				return nil
			})
		}
	}
	return lost, reading.Wait()
}

func (ns *Names) partMayBeLost(ctx context.Context, file Stored) bool {
	ids, unread := ns.partsOf(ctx, api.TemporaryFile{CID: file.CID})
	parts := make([]Stored, len(ids))
	for i, id := range ids {
		parts[i] = Stored{CID: id, Term: file.Term}
	}
	screenings, err := ns.screen(ctx, parts)
	return unread != nil || err != nil || slices.ContainsFunc(screenings, func(s api.Screening) bool { return s.MayBeLost })
}

func (ns *Names) screen(ctx context.Context, files []Stored) (all []api.Screening, _ error) {
	for batch := range slices.Chunk(files, api.MaxScreened) {
		asked := make([]api.RootRequest, len(batch))
		for i, f := range batch {
			asked[i] = api.RootRequest{CID: f.CID, Root: f.Root, Term: f.Term}
		}
		told, err := core.Ask(ctx, ns.core, api.ScreenForLoss, asked)
		if err != nil {
			return nil, err
		} else if len(told) != len(asked) {
			return nil, rpc.Errorf(rpc.Unavailable, "a keeper was asked about %d files, and answered for %d", len(asked), len(told))
		}
		all = append(all, told...)
	}
	return all, nil
}
