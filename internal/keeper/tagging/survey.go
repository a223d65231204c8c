package tagging

import (
	"context"
	"maps"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

var surveyTask = &task.Kind{Name: "count the tagged groups", Limit: 1}

const (
	// mostWaiting is more groups than a keeper tags between two surveys.
	mostWaiting = 1024
	// surveyRest is how many times its own length a survey waits before the next. A million groups take a tenth of a second.
	surveyRest = 100
)

// survey is what one walk through the catalog found.
type survey struct {
	epoch identity.EpochID
	next  time.Time

	all, done  int64 // files of sealed groups, and those in groups that need no more reading in this epoch
	falseFiles int
	example    group.Spot // of those
}

func (s *survey) share(files int64) float64 { return min(float64(s.done)/float64(max(files, 1)), 1) }

// needsTags reports whether a group that takes no more files has yet to be read in an epoch, and could gain by it.
func needsTags(rec *group.Record, epoch identity.EpochID) bool {
	return rec.Contents.Files >= sums.FewestFiles && !rec.IsTagged(epoch) && sums.Supports(rec.Code)
}

func (s *Service) startSurvey(epoch identity.EpochID) {
	if last := s.surveyed.Load(); last == nil || last.epoch != epoch || time.Now().After(last.next) {
		s.Tasks.Start(surveyTask, nil, func(context.Context) error { s.survey(epoch); return nil })
	}
}

func (s *Service) survey(epoch identity.EpochID) {
	v, began, found := s.View(), time.Now(), survey{epoch: epoch}
	s.mu.Lock()
	maps.DeleteFunc(s.retries, func(_ group.ID, r retry) bool { return began.Sub(r.at) > s.Deadline.Day() })
	retries := maps.Clone(s.retries)
	s.mu.Unlock()
	var waiting []group.ID
	for rec := range s.Catalog.Groups() {
		if t := rec.Tagging; t != nil && len(t.False) > 0 && t.List == rec.Contents.Prefix() {
			found.falseFiles, found.example = found.falseFiles+len(t.False), group.Spot{Group: rec.ID, Offset: t.False[0]}
		}
		switch found.all += int64(rec.Contents.Files); {
		case rec.Stage == group.Open:
		case !needsTags(rec, epoch):
			found.done += int64(rec.Contents.Files)
		case rec.Stage == group.Indexed && len(waiting) < mostWaiting && !retries[rec.ID].at.After(began) && v.Ours(rec.ID):
			waiting = append(waiting, rec.ID)
		}
	}
	found.next = time.Now().Add(max(s.Deadline.Beat(), min(surveyRest*time.Since(began), s.Deadline.Move())))
	s.surveyed.Store(&found)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = waiting
}
