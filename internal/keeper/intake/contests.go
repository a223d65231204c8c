package intake

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Any operator can store other bytes under a content ID, and only reading an entry shows whether it is
// false. So once an ID is contested, a keeper reads its copies until it finds the genuine root, and writes
// that in the group's record. Readers are then sent to that root, however many false entries there are.
//
//   - A file that is stored under a contested ID is read at once, in a queue for its operator alone. That is so even
//     if another root is marked, since a stolen key can mark any.
//   - The other copies are read oldest first, when an offer or a look-up meets the ID. So a file that
//     came before the false copies is among the first few.
//
// Nothing is refused or removed, and a root that is wrongly called genuine costs a reader only time.

const (
	// maxUncontested is how many copies of a file a reader may have to try for itself.
	maxUncontested = 8
	// contestReadRate is the bytes a second of one read: the largest file in twelve minutes.
	contestReadRate = 50e6 / 8
	// maxQueued copies wait for each operator. More are left to the search.
	maxQueued = 1 << 12
)

var (
	storedContestTask = &task.Kind{Name: "read an operator's contested files", Limit: 8}
	contestSearchTask = &task.Kind{Name: "search a contested ID", Limit: 4}
)

// contests is what a keeper remembers of contested IDs.
type contests struct {
	gatherer *gather.Gatherer
	refuted  recent.Times[slot.Entry]
	verified recent.Times[slot.Entry] // so that a mark that the catalog refuses costs no second read
	searched recent.Times[group.Spot]

	mu     sync.Mutex
	queues map[identity.ID][]catalog.Found // by operator; none is empty
}

func contested(copies []catalog.Found) bool {
	return len(copies) > maxUncontested && slices.ContainsFunc(copies, func(c catalog.Found) bool { return c.Place.Entry != copies[0].Place.Entry })
}

// genuineAmong returns the entries that a keeper has found genuine.
func (s *Service) genuineAmong(copies []catalog.Found) (entries []slot.Entry) {
	for _, c := range copies {
		if s.isMarked(c) && !slices.Contains(entries, c.Place.Entry) {
			entries = append(entries, c.Place.Entry)
		}
	}
	return entries
}

// inContest reports whether two entries under one ID must be the same to be both genuine.
func inContest(a, b slot.Entry) bool { return a.Code == b.Code && a.Kind == b.Kind && a.Term == b.Term }

// settled reports whether an entry is known to be genuine or false.
func (s *Service) settled(e slot.Entry, genuine []slot.Entry) bool {
	return slices.ContainsFunc(genuine, func(g slot.Entry) bool { return inContest(g, e) }) || !s.contests.refuted.Get(e).IsZero()
}

// wasRead reports whether an entry itself is marked as genuine, or has been found false.
func (s *Service) wasRead(e slot.Entry) bool {
	return !s.contests.refuted.Get(e).IsZero() || slices.Contains(s.genuineAmong(s.Catalog.Find(e.CID)), e)
}

// GenuineRoots returns the roots that readers should try first, given all the listed copies
// under a content ID, oldest first. If the ID is contested, it has the unsettled copies read.
func (s *Service) GenuineRoots(copies []catalog.Found) (roots []slot.Hash) {
	if !contested(copies) {
		return nil
	}
	genuine := s.genuineAmong(copies)
	for _, e := range genuine {
		roots = append(roots, e.Root)
	}
	unread := slices.DeleteFunc(slices.Clone(copies), func(c catalog.Found) bool {
		return s.settled(c.Place.Entry, genuine) || time.Since(s.contests.searched.Get(c.Spot())) < s.Deadline.FileCheckLife()
	})
	if len(unread) > 0 {
		s.Tasks.Start(contestSearchTask, unread[0].Place.Entry.CID, func(ctx context.Context) error {
			for _, c := range unread {
				if found, err := s.readContested(ctx, c); found || err != nil {
					return err
				}
				s.contests.searched.Set(c.Spot())
			}
			return nil
		})
	}
	return roots
}

// noteStored queues a file that an operator has stored, or stored again, if its content ID is contested.
func (s *Service) noteStored(operator identity.ID, entry slot.Entry) {
	if !contested(s.Catalog.Find(entry.CID)) || s.wasRead(entry) {
		return
	}
	s.queueToRead(operator, s.CopiesOf(entry, operator)...)
}

// queueToRead has some copies read, after those that an operator has waiting.
func (s *Service) queueToRead(operator identity.ID, copies ...catalog.Found) {
	r := &s.contests
	r.mu.Lock()
	for _, c := range copies {
		if queue := r.queues[operator]; len(queue) < maxQueued && !slices.Contains(queue, c) {
			r.queues[operator] = append(queue, c)
		}
	}
	r.mu.Unlock()
	s.startReadingContested()
}

// startReadingContested works off the operators' queues.
func (s *Service) startReadingContested() {
	s.contests.mu.Lock()
	defer s.contests.mu.Unlock()
	for operator := range s.contests.queues {
		s.Tasks.Start(storedContestTask, operator, func(ctx context.Context) error {
			for c, ok := s.contests.first(operator); ok; c, ok = s.contests.first(operator) {
				if !s.wasRead(c.Place.Entry) {
					if _, err := s.readContested(ctx, c); err != nil {
						return err
					}
				}
				s.contests.dropFirst(operator)
			}
			return nil
		})
	}
}

func (r *contests) first(operator identity.ID) (_ catalog.Found, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if queue := r.queues[operator]; len(queue) > 0 {
		return queue[0], true
	}
	return catalog.Found{}, false
}

func (r *contests) dropFirst(operator identity.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queues[operator] = r.queues[operator][1:]; len(r.queues[operator]) == 0 {
		delete(r.queues, operator)
	}
}

// readContested reads a copy, and marks it if it is genuine. An error is the keeper's own, so the copy is worth another try.
func (s *Service) readContested(ctx context.Context, c catalog.Found) (genuine bool, _ error) {
	entry := c.Place.Entry
	rec, ok := s.Catalog.Group(c.Group)
	if !ok || s.contests.verified.Get(entry).IsZero() && !s.authenticate(ctx, rec, c) {
		return false, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	// False marks go first: once the true one is written, nothing brings a keeper back to them.
	for _, other := range s.Catalog.Find(entry.CID) {
		if e := other.Place.Entry; inContest(e, entry) && e != entry && s.isMarked(other) {
			if err := s.mark(ctx, other, false); err != nil {
				return true, err
			}
		}
	}
	return true, s.mark(ctx, c, true)
}

// authenticate reads a copy in full, and reports whether it is genuine.
func (s *Service) authenticate(ctx context.Context, rec *group.Record, c catalog.Found) bool {
	// Half a deadline at most, so that a task's first read ends before the task does.
	limit := min(s.Deadline.CallTimeout()+2*readingTime(c.Place.Entry.Size), time.Duration(s.Deadline)/2)
	ctx, cancel := context.WithTimeout(rpc.WithClass(ctx, rpc.Repair), limit)
	defer cancel()
	loc := api.Location{Group: c.Group, Place: c.Place, Sources: s.groups.RepairSources(s.View(), rec)}
	err := s.contests.gatherer.Authenticate(ctx, loc, &pacer{ctx, time.Now()})
	if err == nil && c.Place.Entry.Kind == slot.PartList {
		err = s.proveList(ctx, loc)
	}
	if err == nil {
		s.contests.verified.Set(c.Place.Entry)
	} else if errors.Is(err, gather.ErrFalse) {
		s.contests.refuted.Set(c.Place.Entry)
	}
	return err == nil
}

func (s *Service) isMarked(c catalog.Found) bool {
	rec, ok := s.Catalog.Group(c.Group)
	return ok && slices.Contains(rec.Genuine, c.Place.Offset)
}

// mark writes in a copy's group's record whether it is genuine.
func (s *Service) mark(ctx context.Context, c catalog.Found, genuine bool) error {
	_, err := s.Catalog.UpdateGroup(ctx, c.Group, func(rec *group.Record) error {
		if rec.Genuine = slices.DeleteFunc(rec.Genuine, func(offset int64) bool { return offset == c.Place.Offset }); genuine {
			rec.Genuine = append(rec.Genuine, c.Place.Offset)
		}
		return nil
	})
	return err
}

func readingTime(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / contestReadRate * float64(time.Second))
}

// pacer discards what it is given, at [contestReadRate].
type pacer struct {
	ctx context.Context
	due time.Time
}

func (p *pacer) Write(b []byte) (int, error) {
	pause.For(p.ctx, time.Until(p.due))
	p.due = p.due.Add(readingTime(int64(len(b))))
	return len(b), p.ctx.Err()
}
