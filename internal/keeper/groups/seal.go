package groups

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// SealTask ends a group's open stage.
	SealTask = &task.Kind{Name: "seal an open group", Limit: 32}
	// ListTask puts a packing list on one shelf.
	ListTask = &task.Kind{Name: "send a packing list", Limit: 1024}

	markIndexedTask = &task.Kind{Name: "mark a group as indexed", Limit: 32}
	indexTask       = &task.Kind{Name: "fetch packing lists", Limit: 1}
)

// Tick moves our groups along: from open to sealed to indexed. inUse
// reports whether one of our open groups is taking stores.
func (s *Service) Tick(v *view.View, inUse func(group.ID) bool) {
	// Reads need the lists, and go on without a quorum. But a keeper that is starting first learns which hosts answer.
	if !s.Catalog.HasAllLists() && (v.Session != 0 || !s.Starting()) {
		s.Tasks.Start(indexTask, nil, s.fetchLists)
	}
	if v.Session == 0 {
		return
	}
	for id, p := range s.index.toAdvance(v) {
		rec, ok := s.Catalog.Group(id)
		switch {
		case !ok:
		case rec.Stage == group.Open && rec.Owner == v.Session && !inUse(id):
			// Its record was written after the store that wanted it gave up.
			s.Tasks.Start(SealTask, id, func(ctx context.Context) error { return s.Catalog.Seal(ctx, id) })
		case Orphaned(rec, v.Keepers) && Orphaned(rec, s.Catalog.Keepers()): // its keeper may be newer than v
			// Its keeper has died, and the catalog may have lost its last commits. Those files
			// are listed from the shelves, and mostly have been by the time that repairs begin.
			if !s.RepairsWait(v) && v.Ours(id) && !s.awaitsFiles(v, rec) {
				s.Tasks.Start(SealTask, id, func(ctx context.Context) error { return s.Catalog.Seal(ctx, id) })
			}
		case v.CatchingUp():
			// The list may be an old one, and its seal would replace the longer one that a shelf has yet to show.
		case rec.Stage == group.Sealed && v.Ours(id) && p.contents == rec.Contents:
			s.sendLists(v, rec, p)
		}
	}
}

// awaitsFiles reports whether an empty group may be about to get files from its shelves. Those that few shelves keep are listed
// only after a recovery's first grace, and to seal it before that would take its seats from hosts that are silent just then.
// That they keep anything is only the hosts' word, so the wait ends after a second grace.
func (s *Service) awaitsFiles(v *view.View, rec *group.Record) bool {
	return v.ScanAge <= 2*s.Deadline.Grace() && s.ContentsOf(rec).Files == 0 && len(s.Catalog.UnlistedIn(rec.ID)) >= rec.Code.K
}

// Orphaned reports whether a group is open, and its keeper's session is over.
func Orphaned(rec *group.Record, keepers []catalog.Keeper) bool {
	return rec.Stage == group.Open && !slices.ContainsFunc(keepers, func(k catalog.Keeper) bool { return k.Session == rec.Owner })
}

// sendLists puts a sealed group's packing list on its shelves. Once all n have
// proved it, its entries can leave etcd.
func (s *Service) sendLists(v *view.View, rec *group.Record, p *progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	empty, waiting := rec.Contents.Files == 0, false
	order := sync.OnceValues(func() (api.SealOrder, error) { return s.SealOrder(rec) })
	for index, seat := range rec.Seats {
		host := v.Host(seat.Host)
		held, ok := HoldingOf(rec, seat.Host)
		switch {
		case p.listed[held]:
		case !ok || !host.Reachable():
			delete(p.failing, held)
			waiting = waiting || seats.OwesAny(rec, index) // a shelf that owes nothing can turn up as a stray
		default:
			waiting = true
			// A few lanes to each host, so that one that stalls holds up only its own.
			lane := [2]uint32{uint32(seat.Host), uint32(rec.ID[0] % 8)}
			peer := host.Record.Peer
			s.Tasks.Start(ListTask, lane, func(ctx context.Context) error {
				return s.noteList(ctx, p, held, s.sendList(ctx, order, rec, held.Shelf.Index, peer), empty)
			})
		}
	}
	if !waiting {
		s.Tasks.Start(markIndexedTask, rec.ID, func(ctx context.Context) error { return s.Catalog.MarkIndexed(ctx, rec.ID, rec.Contents) })
	}
}

// noteList records whether a shelf took its list. A shelf that goes on failing to is
// repaired in place, and moved if that fails too. But a shelf on a full disk has lost
// nothing. Its group is indexed without it, once most of the others have the list, and it
// is sent the list again after each challenge.
func (s *Service) noteList(ctx context.Context, p *progress, held Holding, err error, optional bool) error {
	if errors.Is(err, node.ErrTooSoon) {
		return err
	}
	if s.listOverdue(p, held, err, optional) {
		return errors.Join(err, s.Doubt(ctx, held))
	}
	return err
}

// listOverdue is the part of [Service.noteList] that needs the lock. It reports whether the shelf is to be repaired.
func (s *Service) listOverdue(p *progress, held Holding, err error, optional bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listed[held] = err == nil || optional
	if p.failing[held].IsZero() {
		p.failing[held] = time.Now()
	}
	overdue := !p.listed[held] && time.Since(p.failing[held]) > s.Deadline.SealLimit()
	if rec, ok := s.Catalog.Group(held.Shelf.Group); ok && overdue && rpc.CodeOf(err) == rpc.Busy {
		p.listed[held], overdue = 2*p.countListed() > rec.Code.N, false
	}
	return overdue
}

// countListed returns how many shelves indexing no longer waits for. The caller holds p.mu.
func (p *progress) countListed() (n int) {
	for _, listed := range p.listed {
		if listed {
			n++
		}
	}
	return n
}

// SealOrder signs a sealed group's packing list, for any index.
func (s *Service) SealOrder(rec *group.Record) (api.SealOrder, error) {
	// The mark is read first, so that a longer list always has a later one.
	seal := group.Seal{Mark: s.Catalog.Mark(), Group: rec.ID, Contents: rec.Contents, ChosenBy: rec.Chooser()}
	list, ok := s.Catalog.Places(rec.ID)
	if !ok || list.Contents() != rec.Contents {
		return api.SealOrder{}, node.ErrNoList
	}
	return api.SealOrder{Seal: identity.Sign(s.Self, seal), List: list.Encode()}, nil
}

// SealShelf signs a group's packing list, puts it on one shelf, and has it proved.
func (s *Service) SealShelf(ctx context.Context, rec *group.Record, index int, host rpc.Peer) error {
	return s.sendList(ctx, func() (api.SealOrder, error) { return s.SealOrder(rec) }, rec, index, host)
}

// sendList puts the packing list on one shelf, and has it proved. A failure is
// [node.ErrTooSoon], and not the host's, if there is a later list than the one in rec.
func (s *Service) sendList(ctx context.Context, signed func() (api.SealOrder, error), rec *group.Record, index int, host rpc.Peer) error {
	err := s.putList(ctx, signed, rec, index, host)
	if rpc.CodeOf(err) == rpc.Conflict && s.rivals.Overtaken(ctx, host) || err != nil && s.HasGrown(rec.ID, rec.Contents) {
		return node.ErrTooSoon
	}
	return err
}

// HasGrown reports whether a sealed group's list is no longer the one that contents sums up.
func (s *Service) HasGrown(id group.ID, contents group.Contents) bool {
	rec, ok := s.Catalog.Group(id)
	return ok && rec.Contents != contents
}

func (s *Service) putList(ctx context.Context, signed func() (api.SealOrder, error), rec *group.Record, index int, host rpc.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.SealLimit())
	defer cancel()
	order, err := signed()
	if err != nil {
		return err
	}
	order.Index = index
	if _, err := api.SealShelf.Do(ctx, s.Client, host, order); err != nil || rec.Contents.Files == 0 {
		return err
	}
	q := challenge.NewQuestion(host, group.ShelfID{Group: rec.ID, Index: index}, nil)
	q.List = &rec.Contents
	a, err := s.Challenger.Ask(ctx, s.Client, q)
	if err == nil && a.List != judge.Passed {
		err = errors.New("the packing list failed its proof")
	}
	return err
}

// Damaged reports whether any of a group's shelves is known to lack a slot, or is overdue with its proof.
func Damaged(rec *group.Record) bool {
	return slices.ContainsFunc(rec.Faults, func(t group.Fault) bool { return t.Kind != group.Late || t.Overdue != 0 })
}
