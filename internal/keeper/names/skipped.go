package names

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// skippedVersions returns the listed versions that lie between a resume and its parent, or follow a forgotten resume above the head,
// the highest first. The signed versions alone say which those are, so the answer outlasts any further loss.
func (s *Service) skippedVersions(ctx context.Context, name slot.Name, head uint64) (skipped []api.VersionRange) {
	if head < slot.ResumeStep {
		return nil
	}
	s.survey.refresh(s.Catalog)
	claims := slices.DeleteFunc(s.survey.claimsOf(name.ID()), func(c claim) bool { return !c.listed })
	addBetween := func(after, below uint64) {
		for _, c := range claims {
			if c.number <= after || c.number >= below {
				continue
			} else if _, signed := s.statementOf(ctx, c); signed {
				below = max(after+1, c.step()*slot.ResumeStep)
				skipped = append(skipped, api.VersionRange{First: below, Last: c.number})
			}
		}
	}
	addBetween(slot.LeastResume(head)-1, slot.MaxNumber)
	for head >= slot.ResumeStep {
		resume, ok := s.statementOf(ctx, claimTo(name, head-head%slot.ResumeStep))
		if !ok {
			break
		}
		head = resume.Parent.Number
		addBetween(head, resume.Number)
	}
	return skipped
}

// skippedNames is the latest count of the names that have skipped versions.
type skippedNames struct {
	mu      sync.Mutex
	counted time.Time
	names   []slot.Name
	behind  []slot.Name // that need a resume although the catalog does not count as lost
}

var countTask = &task.Kind{Name: "look for skipped versions of names", Limit: 1}

// Tick looks now and then for skipped versions.
func (s *Service) Tick(v *view.View) {
	s.skipped.mu.Lock()
	defer s.skipped.mu.Unlock()
	due := time.Since(s.skipped.counted) > s.Deadline.NewsInterval()
	if due && v.Phase == view.Complete && s.Tasks.Start(countTask, nil, s.countSkipped) {
		s.skipped.counted = time.Now()
	}
}

func (s *Service) countSkipped(ctx context.Context) error {
	resumed := s.Catalog.NamesWith(func(h catalog.NameHead) bool { return h.Version.Number >= slot.ResumeStep })
	lost := s.Catalog.Generation().WasLost()
	behind := s.Catalog.NamesWith(func(h catalog.NameHead) bool { return h.Shown > 0 && !lost })
	names := slices.DeleteFunc(resumed, func(name slot.Name) bool {
		return len(s.skippedVersions(ctx, name, s.Catalog.NameHead(name).Version.Number)) == 0
	})
	s.skipped.mu.Lock()
	defer s.skipped.mu.Unlock()
	if ctx.Err() == nil {
		s.skipped.names, s.skipped.behind = names, behind
	}
	return ctx.Err()
}

// Report adds the names that have skipped versions to a report.
func (s *Service) Report(r *api.SwarmReport) {
	s.skipped.mu.Lock()
	defer s.skipped.mu.Unlock()
	if behind := s.skipped.behind; len(behind) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("hosts have later versions of %d names than the catalog has, such as %v, so the keepers' disks may have gone back. "+
			"Their operators must run `holdfast name resume`", len(behind), behind[0]))
	}
	if r.NamesSkipping = len(s.skipped.names); r.NamesSkipping > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d names, such as %v, were resumed without forgotten versions that hosts do have, so they may lack acknowledged files. "+
			"`holdfast ls NAME` says which versions, and they can still be read", r.NamesSkipping, s.skipped.names[0]))
	}
}
