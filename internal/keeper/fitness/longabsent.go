package fitness

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// absentFile has the absences that `status` warns of, so that the warning outlasts this keeper's restart.
const absentFile, maxAbsentFile = "absent-keepers", 1 << 20

var saveAbsentTask = &task.Kind{Name: "save the list of absent keepers", Limit: 1}

// longAbsence is one that has lasted for a grace.
type longAbsence struct {
	Keeper    identity.ID `cbor:"1,keyasint"`
	LastStart int64       `cbor:"2,keyasint"` // if the catalog has another, the keeper has been back
	SinceMS   int64       `cbor:"3,keyasint"`
}

// began returns when an absence that has just been noticed began. The caller holds a.mu.
func (a *absences) began(keeper identity.ID, lastStart int64, now time.Time) time.Time {
	for _, old := range a.saved {
		if old.Keeper == keeper && old.LastStart == lastStart {
			return now.Add(-max(0, now.Sub(time.UnixMilli(old.SinceMS))))
		}
	}
	return now
}

// recallAbsences reads what [Service.rememberAbsences] wrote. If it cannot, the warnings come a grace late.
func (s *Service) recallAbsences() {
	var saved []longAbsence
	if data, err := disk.ReadFile(s.Files(), absentFile, maxAbsentFile); err == nil && codec.Unmarshal(data, &saved) == nil {
		s.absences.saved = saved
	}
}

// rememberAbsences saves the long absences, if they have changed. Only the tick may call it.
func (s *Service) rememberAbsences() {
	var long []longAbsence
	for _, a := range s.AbsentKeepers() {
		long = append(long, longAbsence{a.Keeper.ID, s.Catalog.LastStart(a.Keeper.ID), a.since.UnixMilli()})
	}
	save := func(context.Context) error { return disk.WriteFile(s.Files(), absentFile, codec.MustMarshal(long)) }
	if !slices.Equal(long, s.absences.saved) && s.Tasks.Start(saveAbsentTask, nil, save) {
		s.absences.saved = long
	}
}
