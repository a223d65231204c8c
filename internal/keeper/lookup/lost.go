package lookup

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// screenForLoss answers [api.ScreenForLoss].
func (s *Service) screenForLoss(ctx context.Context, _ rpc.Caller, files []api.RootRequest) ([]api.Screening, error) {
	if len(files) > api.MaxScreened {
		return nil, rpc.Errorf(rpc.Usage, "a question about losses names at most %d files", api.MaxScreened)
	}
	isNew := func(f api.RootRequest) bool { return len(s.Catalog.Find(f.CID)) == 0 }
	if slices.ContainsFunc(files, isNew) && !s.CatchUp(ctx) { // Or a file that another keeper has just committed would seem lost.
		return nil, s.Unavailable()
	}
	v, screenings := s.View(), make([]api.Screening, len(files))
	for i, f := range files {
		screenings[i] = s.screen(v, f)
	}
	return screenings, nil
}

func (s *Service) screen(v *view.View, f api.RootRequest) api.Screening {
	inParts := false
	for _, found := range s.Catalog.Find(f.CID) {
		rec, known := s.Catalog.Group(found.Group)
		entry := found.Place.Entry
		switch {
		case !known || entry.Term != f.Term || (copyOf{rec, found.Place}).state(v) == api.FileLost:
		case entry.Kind == slot.PartList:
			inParts = true
		case f.Root == slot.Hash{} || entry.Root == f.Root:
			return api.Screening{}
		}
	}
	return api.Screening{MayBeLost: !inParts, InParts: inParts}
}
