package lookup

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// terms answers [api.Terms]. To call a term past denies that there is a later copy, so it needs all that a miss does.
func (s *Service) terms(ctx context.Context, _ rpc.Caller, files []api.TemporaryFile) ([]api.TermReport, error) {
	if len(files) > api.MaxTerms {
		return nil, rpc.Errorf(rpc.Usage, "a question about terms names at most %d files", api.MaxTerms)
	}
	judged := s.judgeMiss(ctx)
	if !judged().KnowsAll && !s.CatchUp(ctx) {
		return nil, s.Unavailable()
	}
	v, evidence := s.View(), make([]termEvidence, len(files))
	for i, f := range files {
		evidence[i] = s.evidenceOn(v, f)
	}
	miss, reports := judged(), make([]api.TermReport, len(files))
	if !s.IsSure(v) {
		miss = node.Miss{}
	}
	for i, e := range evidence {
		reports[i] = api.TermReport{State: e.state(miss), InParts: e.inParts}
	}
	return reports, nil
}

// termEvidence is what the catalog has on one temporary file.
type termEvidence struct {
	datePast bool // this keeper's date is past the end that the writer was promised

	// These are of the file's own copies.
	running bool // some copy's term is not over
	inParts bool // every such copy is a list of parts
	unheard bool // some copy would be running, if it could be read
}

// state lets the date decide for a file that a lost catalog cannot find. No other clock is left for that one:
// a copy that has run out may be an earlier store's.
func (e termEvidence) state(miss node.Miss) api.TermState {
	switch {
	case e.running && e.datePast:
		return api.TermOverdue
	case e.running:
		return api.TermRunning
	case e.unheard:
	case miss.Never, miss.Loss != "" && e.datePast:
		return api.TermPast
	}
	return api.TermUnknown
}

func (s *Service) evidenceOn(v *view.View, f api.TemporaryFile) termEvidence {
	ends, clock := time.Unix(f.EndsS, 0), s.Catalog.WrittenClock()
	listed, unlisted := s.Catalog.Find(f.CID), s.Catalog.FindUnlisted(f.CID, 1)
	e := termEvidence{datePast: f.EndsS != 0 && time.Now().After(ends), inParts: true}
	isOwn := func(found catalog.Found) bool {
		entry := found.Place.Entry
		isLater := e.datePast && f.StoredByS != 0 && found.Group.Made().After(time.Unix(f.StoredByS, 0).Add(group.OpenFor(f.Term)))
		return entry.Term == f.Term && !isLater && (f.Root == slot.Hash{} || entry.Root == f.Root || entry.Kind == slot.PartList)
	}
	runs := func(found catalog.Found) {
		e.running, e.inParts = true, e.inParts && found.Place.Entry.Kind == slot.PartList
	}
	for _, found := range listed {
		rec, known := s.Catalog.Group(found.Group)
		if !known || !isOwn(found) || rec.HasRunOut(clock, ends) {
			continue
		} else if !e.datePast {
			runs(found)
		} else if state := (copyOf{rec, found.Place}).state(v); v.Phase != view.Complete || state == api.FileUnavailable {
			e.unheard = true // A backup, or one late host, brings back the record of a group whose slots are gone.
		} else if state != api.FileLost {
			runs(found)
		}
	}
	// A copy that is in no list has no clock. It is being rescued, or its hosts are to drop it.
	if i := slices.IndexFunc(unlisted, isOwn); i >= 0 && !e.running && !e.datePast {
		e.unheard = true
		if enough := s.Catalog.FindUnlisted(f.CID, unlisted[i].Place.Entry.Code.K); slices.ContainsFunc(enough, isOwn) {
			runs(unlisted[i])
		}
	}
	e.inParts = e.inParts && e.running
	return e
}
