package names

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// skippedVersions returns the listed versions that lie between a resume and its parent, the latest first. The
// signed versions alone say which those are, so the answer outlasts any further loss.
func (s *Service) skippedVersions(ctx context.Context, name slot.Name, head uint32) (skipped []api.VersionRange) {
	claims := slices.DeleteFunc(s.survey.claimsOf(name.ID()), func(c claim) bool { return !c.listed })
	for head >= slot.ResumeStep {
		resume, ok := s.statementOf(ctx, name.Version(head-head%slot.ResumeStep).ID())
		if !ok {
			break
		}
		head = resume.Parent.Number
		below := resume.Number
		for _, c := range claims {
			if c.number <= head || c.number >= below {
				continue
			} else if _, signed := s.statementOf(ctx, c.id); signed {
				below = max(head+1, c.step()*slot.ResumeStep)
				skipped = append(skipped, api.VersionRange{First: below, Last: c.number})
			}
		}
	}
	return skipped
}

// skippedNames is the latest count of the names that have skipped versions.
type skippedNames struct {
	mu      sync.Mutex
	counted time.Time
	names   []slot.Name
}

var countTask = &task.Kind{Name: "look for skipped versions of names", Limit: 1}

// Tick looks now and then for skipped versions, if the catalog has been lost.
func (s *Service) Tick(v *view.View) {
	s.skipped.mu.Lock()
	defer s.skipped.mu.Unlock()
	due := time.Since(s.skipped.counted) > s.Deadline.NewsInterval()
	if due && v.Generation.History.Lost() && v.Phase == view.Complete && s.Tasks.Start(countTask, nil, s.countSkipped) {
		s.skipped.counted = time.Now()
	}
}

func (s *Service) countSkipped(ctx context.Context) error {
	resumed := s.Catalog.NamesFrom(slot.ResumeStep)
	if len(resumed) > 0 {
		s.survey.refresh(s.Catalog)
	}
	names := slices.DeleteFunc(resumed, func(name slot.Name) bool {
		return len(s.skippedVersions(ctx, name, s.Catalog.NameHead(name).Version.Number)) == 0
	})
	s.skipped.mu.Lock()
	defer s.skipped.mu.Unlock()
	if ctx.Err() == nil {
		s.skipped.names = names
	}
	return ctx.Err()
}

// Report adds the names that have skipped versions to a report.
func (s *Service) Report(r *api.SwarmReport) {
	s.skipped.mu.Lock()
	defer s.skipped.mu.Unlock()
	if r.NamesSkipping = len(s.skipped.names); r.NamesSkipping > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d names, such as %v, were resumed without forgotten versions that hosts do have, so they may lack acknowledged files. "+
			"`holdfast ls NAME` says which versions, and they can still be read", r.NamesSkipping, s.skipped.names[0]))
	}
}
