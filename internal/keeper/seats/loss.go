package seats

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// maxTried bounds what hosts that fail a rebuild can add to a record, and so the writes that they can cause.
const maxTried = 16

func lossAt(rec *group.Record, index int) group.Loss {
	if i := slices.IndexFunc(rec.Losses, func(l group.Loss) bool { return l.Index == index }); i >= 0 {
		return rec.Losses[i]
	}
	return group.Loss{}
}

func endLoss(rec *group.Record, index int) {
	rec.Losses = slices.DeleteFunc(rec.Losses, func(l group.Loss) bool { return l.Index == index })
}

// Tried returns the hosts that the record says have failed to meet a need.
func Tried(rec *group.Record, need Need) []group.HostNum {
	if l := lossAt(rec, need.Shelf.Index); need.Reason == Lost && l.UnixMS == need.SinceMS {
		return l.Tried
	}
	return nil
}

// Untold returns those of some hosts that [AddTried] would add.
func Untold(rec *group.Record, need Need, hosts []group.HostNum) (untold []group.HostNum) {
	if need.Reason != Lost || need.Shelf.Index >= len(rec.Seats) || rec.Seats[need.Shelf.Index].Host != need.Holder {
		return nil
	}
	told := Tried(rec, need)
	for _, host := range hosts {
		if len(told)+len(untold) < maxTried && !slices.Contains(told, host) {
			untold = append(untold, host)
		}
	}
	return untold
}

// AddTried records that some hosts have failed to meet a need, and reports whether that is news.
func AddTried(rec *group.Record, need Need, hosts []group.HostNum) bool {
	index, untold := need.Shelf.Index, Untold(rec, need, hosts)
	if len(untold) == 0 {
		return false
	}
	l := lossAt(rec, index)
	if l.UnixMS != need.SinceMS {
		l = group.Loss{UnixMS: need.SinceMS}
	}
	l.Index, l.Tried = index, slices.Concat(l.Tried, untold)
	endLoss(rec, index)
	rec.Losses = append(rec.Losses, l)
	return true
}

// KeepDate has a loss keep its date, unless the host that has just taken the seat stays up. It forgets the dates
// that other seats have kept for a deadline: a holder that has been away since then is an old loss by its own date.
func KeepDate(rec *group.Record, need Need, d settings.Deadline, now time.Time) {
	rec.Losses = slices.DeleteFunc(rec.Losses, func(l group.Loss) bool {
		return len(l.Tried) == 0 && now.Sub(time.UnixMilli(l.EndsMS)) > time.Duration(d)
	})
	if need.Reason == Lost && need.SinceMS != 0 {
		endLoss(rec, need.Shelf.Index)
		rec.Losses = append(rec.Losses, group.Loss{Index: need.Shelf.Index, UnixMS: need.SinceMS, EndsMS: now.Add(d.Unobserved()).UnixMilli()})
	}
}

// dateOfAbsence returns the date of a loss whose holder has been away, on and off, since some time. The seat's holes
// may be older. So may the loss that it had before, if it went to this holder during that absence or just before it.
func dateOfAbsence(rec *group.Record, t group.Fault, sinceMS int64) int64 {
	if l := lossAt(rec, t.Index); sinceMS < l.EndsMS {
		sinceMS = l.UnixMS
	}
	if len(t.Holes) > 0 {
		return min(t.UnixMS, sinceMS)
	}
	return sinceMS
}
