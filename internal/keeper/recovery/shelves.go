package recovery

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// finding is one shelf of an inventory, and what [Reconcile] made of it.
type finding struct {
	Evidence
	seen   *group.Record // the record that the evidence was gathered for
	action Action
}

// reconcileTries bounds how often a shelf is looked at anew because its seat changed meanwhile.
const reconcileTries = 3

// reconcileShelf gathers the evidence on one shelf, and brings its group's record up to date.
func (s *Service) reconcileShelf(ctx context.Context, h catalog.Host, held api.Holding) (f finding, err error) {
	for range reconcileTries {
		if f, err = s.gather(ctx, h, held, false); err == nil && f.seen != nil {
			f.action, err = s.record(ctx, f)
		}
		if !errors.Is(err, catalog.ErrConflict) {
			break
		}
	}
	if err == nil && f.action == Prove {
		s.startProof(ctx, f)
	}
	// The finding waits for the rest of the inventory, and a host may have thousands of lists.
	if f.Holder = nil; f.Shelf != nil {
		f.Shelf = &seats.Shown{Label: f.Shelf.Label, SignerRemoved: f.Shelf.SignerRemoved}
	}
	return f, err
}

// gather asks for as much evidence as the rule can use: for most shelves, none beyond
// the inventory. The finding has no record if there is nothing to reconcile. claiming means that it is for a claim.
func (s *Service) gather(ctx context.Context, h catalog.Host, held api.Holding, claiming bool) (finding, error) {
	v, id, index := s.View(), held.Shelf.Group, held.Shelf.Index
	e := Evidence{Host: h, Held: held, Building: slices.Contains(v.Host(h.Num).Status.Building, held.Shelf), Scanning: v.Phase == view.Scanning}
	rec, known := s.Catalog.Group(id)
	if known && (rec.IndexOf(h.Num) == index || e.isMoving(rec)) {
		return finding{Evidence: e, seen: rec}, nil
	}

	switch shown, err := s.groups.Describe(ctx, h.Peer, held.Shelf); {
	case errors.Is(err, groups.ErrUnsound):
		return finding{Evidence: e, seen: rec}, nil
	case rpc.CodeOf(err) == rpc.NotFound:
		return finding{}, nil
	case err != nil:
		return finding{}, err
	default:
		e.Shelf = &shown
		s.unproven.remove(h.Num)
	}
	if err := s.restoreAge(ctx, h, *e.Shelf); err != nil {
		return finding{}, err
	}
	rec, err := s.recoverGroup(ctx, *e.Shelf)
	if err == nil {
		rec, err = s.restoreChooser(ctx, rec, *e.Shelf)
	}
	if term := e.Shelf.Kept().Term(); err == nil && term.IsTemporary() && rec.Contents.Files == 0 && !s.isOwned(rec) && s.Catalog.Generation().ForgotSince(e.Shelf.Label.Mark) {
		rec, err = s.Catalog.RecoverTerm(ctx, id, term) // Or its slots would be kept for good, as the last of a forgotten file.
	}
	if err != nil {
		return finding{}, err
	}
	// After a lost catalog every keeper lacks every list. It gets them much faster in bulk, from those that made the records.
	if !claiming || e.Shelf.Places.Contents() != rec.Contents {
		s.learnList(ctx, *e.Shelf)
	}

	v = s.View() // The first is not kept through calls that may take a grace.
	holder := seatOf(rec, index).Host
	e.Generation, e.HolderGone = s.Catalog.Generation(), v.Holder(holder).Presence == seats.Gone
	if e.isForgotten() && v.Host(holder).Reachable() {
		if shown, err := s.groups.Describe(ctx, v.Host(holder).Record.Peer, held.Shelf); err == nil {
			e.Holder = &shown
		}
	}
	if holder == group.Vacant && e.Shelf.Label.Assigned {
		e.FailedSample = s.failsSample(ctx, h, rec, *e.Shelf)
	}
	return finding{Evidence: e, seen: rec}, nil
}

// restoreChooser stops a group being shared, if the catalog has forgotten that an operator had a say in its hosts.
func (s *Service) restoreChooser(ctx context.Context, rec *group.Record, shelf seats.Shown) (*group.Record, error) {
	chooser := cmp.Or(shelf.Label.ChosenBy, shelf.SealChosenBy)
	if rec.ChosenBy != nil || chooser == (identity.ID{}) {
		return rec, nil
	}
	return s.Catalog.UpdateGroup(ctx, rec.ID, func(rec *group.Record) error {
		rec.ChosenBy = cmp.Or(rec.ChosenBy, &chooser)
		return nil
	})
}

// restoreAge gives a host the age that a current keeper has signed on its shelf, if the catalog has forgotten it.
func (s *Service) restoreAge(ctx context.Context, h catalog.Host, shelf seats.Shown) error {
	joined := s.joinedBy(shelf.Label)
	if known, _ := s.Catalog.Host(h.Num); shelf.SignerRemoved || joined == 0 || known.Joined <= joined {
		return nil
	}
	_, err := s.Catalog.UpdateHost(ctx, h.Num, func(known *catalog.Host) error {
		if known.Peer.ID != h.Peer.ID || known.Joined <= joined {
			return errAgeKnown
		}
		known.Joined = joined
		return nil
	})
	if errors.Is(err, errAgeKnown) {
		return nil
	}
	return err
}

// joinedBy returns the earliest reading of this catalog's clock at which a label shows that its host had joined, or zero.
// The label's own may be by the clock of a lost catalog, but then it is only too late.
func (s *Service) joinedBy(label group.Label) group.Instant {
	g, joined := s.Catalog.Generation(), label.Joined
	age := g.AgeBy(label)
	if label.JoinedMS != 0 && g.WasLost() { // A catalog that was not has converted that date itself.
		age, joined = time.Since(time.UnixMilli(label.JoinedMS)), math.MaxInt64
	}
	// A day makes a host old. With this bound its other labels seldom need a write.
	if age = min(age, 2*s.Deadline.Day()); age > 0 {
		return min(joined, s.Catalog.Clock().Add(-age))
	}
	return label.Joined
}

var errAgeKnown = errors.New("another of the host's shelves has given its age")

// sampleSize is how many slots a shelf is challenged for before it takes a vacant seat. After a lost catalog every
// seat is vacant. To challenge every slot takes the keepers a period, and repairs wait for only a grace.
const sampleSize = 2

// failsSample reports whether a shelf proves none of a few of the listed slots that it names. One that
// names none has nothing to prove: its seat would be all holes, and be repaired at once.
func (s *Service) failsSample(ctx context.Context, h catalog.Host, rec *group.Record, shelf seats.Shown) bool {
	id := shelf.Label.Shelf
	list, _ := s.listFor(rec, shelf)
	named := slices.DeleteFunc(list.Without(shelf.Lacking(list)), func(p group.Place) bool { return seats.WrittenOff(rec, id.Index, p.Offset) })
	node.Rand.Shuffle(len(named), func(i, j int) { named[i], named[j] = named[j], named[i] })
	sample := slices.SortedFunc(slices.Values(named[:min(len(named), sampleSize)]), group.ByOffset)
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.SlowCallTimeout())
	defer cancel()
	passed, _ := s.Challenger.Passed(ctx, s.Client, challenge.NewQuestion(h.Peer, id, sample))
	return len(passed) == 0 && len(sample) > 0
}

// listFor returns a record's packing list. That is the shelf's own if it matches, which spares a read of the index.
func (s *Service) listFor(rec *group.Record, shelf seats.Shown) (group.List, bool) {
	if rec.Stage != group.Open && shelf.Places.Contents() == rec.Contents {
		return shelf.Places, true
	}
	return s.Catalog.Places(rec.ID)
}

// seatOf returns a vacant seat for an index that the record lacks.
func seatOf(rec *group.Record, index int) group.Seat {
	if index < 0 || index >= len(rec.Seats) {
		return group.Seat{}
	}
	return rec.Seats[index]
}

// recoverGroup returns the record of a shelf's group. If the catalog has none, it writes one
// with vacant seats. If the shelf has no sound list, the group is open and has no owner, and
// its files are listed as k shelves prove them.
func (s *Service) recoverGroup(ctx context.Context, shelf seats.Shown) (*group.Record, error) {
	if rec, known := s.Catalog.Group(shelf.Label.Shelf.Group); known {
		if rec.Code != shelf.Label.Code && !shelf.SignerRemoved && rec.Contents.Files == 0 && !s.isOwned(rec) {
			return s.correctCode(ctx, rec.ID, shelf.Label.Code)
		}
		return rec, nil
	}
	rec := &group.Record{ID: shelf.Label.Shelf.Group, Code: shelf.Label.Code, Seats: make([]group.Seat, shelf.Label.Code.N)}
	rec.RecoveredMS = time.Now().UnixMilli()
	var list group.List
	if ended := s.deletedRecord(ctx, shelf); ended != nil {
		return ended, s.Catalog.CreateGroup(ctx, ended, nil)
	} else if shelf.ListStands() {
		rec.Stage, rec.Contents, list = group.Indexed, shelf.Places.Contents(), shelf.Places
	}
	if err := s.Catalog.CreateGroup(ctx, rec, list); err != nil {
		return nil, err
	}
	s.Log.Info("group recovered from its shelves", "group", rec.ID, "files", len(list))
	return rec, nil
}

// deletedRecord returns an ended record for a group that has none, if it must have ended and been deleted while a shelf's host was away.
// A record is written before any label. So a catalog that has lost nothing since the label, and lacks the record, has deleted it.
// The date must agree, since a stolen key can delete any. Otherwise the group is recovered, and ends a term later.
func (s *Service) deletedRecord(ctx context.Context, shelf seats.Shown) *group.Record {
	label := shelf.Label
	rec := &group.Record{
		ID: label.Shelf.Group, Code: label.Code, Stage: group.Indexed, Contents: group.List{}.Contents(), Term: shelf.Kept().Term(), Ended: s.Catalog.Ending(),
	}
	if rec.IsPastTerm(time.Now().Add(-rec.Term.Duration())) && s.IsSettled(ctx) && !s.Catalog.Generation().ForgotSince(label.Mark) {
		return rec
	}
	return nil
}

// correctCode gives a group that has no files the code of a current keeper's label. A removed key's
// label may have been shown first, and its code would keep the true files out of the list. The group
// is first sealed empty, which gives up its seats. The true shelves get them as their files are listed.
func (s *Service) correctCode(ctx context.Context, id group.ID, code erasure.Code) (*group.Record, error) {
	if err := s.Catalog.Seal(ctx, id); err != nil {
		return nil, err
	}
	if err := s.Catalog.MarkIndexed(ctx, id, group.List{}.Contents()); err != nil {
		return nil, err
	}
	return s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error {
		if rec.Contents.Files > 0 {
			return catalog.ErrConflict
		}
		rec.Code = code
		return nil
	})
}

// learnList gets a group's packing list if this keeper lacks it, from the shelf at hand if
// it can. That shelf may be the last with the list, and have no seat. If nobody has the list that
// the record names, as when it has grown since a backup, the shelf's signed one takes its place.
func (s *Service) learnList(ctx context.Context, shelf seats.Shown) {
	id := shelf.Label.Shelf.Group
	rec, known := s.Catalog.Group(id)
	if !known || !s.Catalog.Lacks(id) || s.Catalog.AddList(id, shelf.Places) == nil || s.groups.FetchList(ctx, id) {
		return
	}
	if shelf.ListStands() && shelf.Places.Contents() != rec.Contents && s.Catalog.ReplaceList(ctx, id, rec.Contents, shelf.Places) == nil {
		s.Log.Warn("nobody has the packing list that the catalog named; took a shelf's", "group", id, "files", len(shelf.Places))
	}
}

// record applies the rule, and writes what it changes. It is a [catalog.ErrConflict] if the
// seat has changed since the evidence was gathered.
func (s *Service) record(ctx context.Context, f finding) (Action, error) {
	if f.Shelf != nil { // The rule has no use for the list otherwise, and most shelves have their seats.
		f.List, _ = s.Catalog.Places(f.seen.ID)
	}
	next, action := Reconcile(f.seen, f.Evidence)
	if next == f.seen {
		return action, nil
	}
	index := f.Held.Shelf.Index
	written, err := s.Catalog.UpdateGroup(ctx, f.seen.ID, func(rec *group.Record) error {
		if seatOf(rec, index) != seatOf(f.seen, index) {
			return catalog.ErrConflict
		}
		f.List, _ = s.Catalog.Places(rec.ID) // Without it, a challenge finds what the shelf lacks.
		f.UnixMS = time.Now().UnixMilli()
		next, action = Reconcile(rec, f.Evidence)
		*rec = *next
		return nil
	})
	if err == nil && written.IndexOf(f.Host.Num) == index {
		s.members.MonitorOf(f.Host.Num).ProveSoon() // Or its first challenge could be a period away.
	}
	return action, err
}
