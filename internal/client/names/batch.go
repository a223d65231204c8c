package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// packBytes of small files are stored together. That is within one stripe, the least that a fetch reads,
	// and with its head it fills slots of 40 KiB under the default code.
	packBytes = 237 << 10
	// packPadding is about what a quota counts for a pack beyond its bytes.
	packPadding = 20 << 10
	// maxInlineRows is the bytes of rows that may have their files in the version itself. Those rows cannot enter the tree until the next one.
	maxInlineRows = 64 << 10
	// maxRemovalRows is the bytes of rows in a version that is stored beyond the quota. With 35 or more for each, they fit [listing.MaxSize] and [codec.MaxElements].
	maxRemovalRows = 3 << 20
	// maxAtRisk is the most changes whose nodes are stored without a turn.
	maxAtRisk = 256
	// maxOvertaken is how often a batch with no deadline is made again for other writers' versions.
	maxOvertaken = 64
	// smallFilesAtOnce is how many packs or nodes a batch stores together.
	smallFilesAtOnce = 16
)

// versionBatch makes one version out of some writes.
type versionBatch struct {
	name     *Name
	writer   uint64
	writes   []*write
	removes  bool // see [api.Advance]
	packsAll bool // no small file is to lie in the version itself

	turn      *turn // nil until it needs one
	unopposed bool  // its queue has just made a version, and met no other writer
	opposed   bool  // this one has met another
	version   uint64
	giveWay   time.Duration // for which no further version should be begun, so that another writer gets one in
}

// commit returns nil once each write is either acknowledged or has its condition's error. It builds on the last
// head that it knows, without asking: the commit is conditional on that, so a lone write costs one store.
// A batch that has lost a race, or would pay for its nodes again if it did, first waits for a turn. A small one that
// has no reason to expect a race takes that risk once, as a turn takes two round trips.
func (b *versionBatch) commit(ctx context.Context) (err error) {
	n := b.name
	_, bounded := ctx.Deadline()
	base, raced, staged := n.known(), false, b.writes[0].Staged
	if staged != nil && base != nil && base.Ref.Number < staged.base.Ref.Number {
		base = nil // What the older version lacks would pass for another writer's changes.
	}
	for tries := 0; bounded || tries < maxOvertaken; base, tries = nil, tries+1 {
		fresh := base == nil
		if fresh {
			if base, err = n.readLatest(ctx, api.NameRequest{Name: n.ID, ToWrite: true}); err != nil {
				return err
			}
		}
		if staged != nil {
			if base, err = staged.rebase(ctx, base); err != nil {
				return err
			}
		}
		changes, accepted := b.decide(ctx, base)
		switch {
		case !accepted && fresh:
			return nil
		case !accepted:
			continue
		}
		next, err := b.draft(ctx, base, changes)
		if err != nil {
			return err
		} else if (b.turn == nil || b.turn.ctx.Err() != nil) && (raced || next.hasNodes() && !(b.unopposed && !b.opposed && len(changes) <= maxAtRisk)) {
			b.turn = n.takeTurn(ctx, b.writer, b.turn)
			defer b.turn.end()
		} else if err := b.store(ctx, next); !errors.Is(err, api.ErrOvertaken) {
			return err
		} else {
			b.opposed = true
		}
		raced = fresh
	}
	return rpc.Errorf(rpc.Busy, "other writers kept changing %q; try again", n.ID.Label)
}

// storePacks stores the small files of some changes, unless they fit in the version itself.
func (b *versionBatch) storePacks(ctx context.Context, changes []Edit) error {
	var pieces []*Piece
	rowBytes, size := 0, 0
	for _, c := range changes {
		row := c.row()
		rowBytes += row.Weight()
		for i, p := range c.Pieces {
			if p.IsUnstored() {
				pieces, size = append(pieces, &c.Pieces[i]), size+len(p.Unstored)
			}
		}
	}
	if !b.packsAll && size <= packBytes && rowBytes <= maxInlineRows {
		return nil
	}
	var packs [][]byte
	var members [][]*Piece
	for len(pieces) > 0 {
		pack, count := nextPack(pieces)
		packs, members, pieces = append(packs, pack), append(members, pieces[:count]), pieces[count:]
	}
	store := func(from, to int, following int64) error {
		stored, err := b.name.names.putSmallFiles(ctx, packs[from:to], b.turn, following)
		for i := 0; i < len(stored) && err == nil; i++ {
			pointAt(stored[i], members[from+i])
		}
		return err
	}
	if len(packs) < 2 {
		return store(0, len(packs), 0)
	}
	// The first goes alone, so that a quota with no room for them all and their version is not used up.
	if err := store(0, 1, int64(size-len(packs[0])+(len(packs)-1)*packPadding)+2*int64(rowBytes)+maxInlineRows); err != nil {
		return err
	}
	return store(1, len(packs), 0)
}

// nextPack packs the first count of some pieces.
func nextPack(pieces []*Piece) (pack []byte, count int) {
	for ; count < len(pieces) && (count == 0 || len(pack)+len(pieces[count].Unstored) <= packBytes); count++ {
		pack = append(pack, pieces[count].Unstored...)
	}
	return pack, count
}

// pointAt notes that some pieces lie end to end in a pack. With its root in their rows, any machine can have it proved without reading it.
func pointAt(pack Stored, pieces []*Piece) {
	offset := int64(0)
	for _, p := range pieces {
		p.File, p.Root, p.Offset, p.Unstored = pack.CID, pack.Root, offset, nil
		offset += p.Length
	}
}

// putSmallFiles stores packs or nodes. One that the swarm had already is read back, as the caller may delete what is in it.
// The quota must have room for the bytes that are following too.
func (ns *Names) putSmallFiles(ctx context.Context, files [][]byte, t *turn, following int64) ([]Stored, error) {
	stored := make([]Stored, len(files))
	storing, ctx := errgroup.WithContext(ctx)
	storing.SetLimit(smallFilesAtOnce)
	for i, file := range files {
		storing.Go(func() (err error) {
			o := upload.NewOptions()
			o.ReadBack, o.Searched, o.Progress, o.Following = true, true, t.noteProgress, func() int64 { return following }
			o.Root = &stored[i].Root
			stored[i].CID, err = ns.uploader.Put(ctx, bytes.NewReader(file), int64(len(file)), o)
			return err
		})
	}
	return stored, storing.Wait()
}

// decide returns the change to each key, from the writes that are still wanted and whose conditions hold.
// It runs after base was read, at every try. The commit is conditional on base, so no write lands
// over a change that began after it was last wanted.
func (b *versionBatch) decide(ctx context.Context, base *Version) (_ map[string]Edit, accepted bool) {
	changes, nodes := map[string]Edit{}, base.names.Nodes(ctx)
	for _, w := range b.writes {
		var own map[string]Edit
		before := w.mayLandIn.Swap(base.Ref.Number + 1) // first, so that a caller who gives up either is left out or sees it
		switch {
		case w.ctx.Err() != nil:
			w.err = errs.Interrupted(w.ctx, errVersionPending)
		case w.Creates && (accepted || base.Ref.Number > 0):
			w.err = ErrNameExists
		default:
			own, w.err = w.Decide(ctx, base, nodes)
		}
		if w.err == nil {
			maps.Copy(changes, own)
			accepted = true
		} else {
			w.mayLandIn.Store(before)
		}
	}
	return changes, accepted
}

// draft makes the version that follows base, and stores its packs.
func (b *versionBatch) draft(ctx context.Context, base *Version, changes map[string]Edit) (draft, error) {
	next := draft{number: base.Ref.Number + 1, base: base, turn: b.turn, writer: b.writer, removes: b.removes}
	sorted := slices.SortedFunc(maps.Values(changes), func(a, b Edit) int { return cmp.Compare(a.Row.Key, b.Row.Key) })
	if err := b.storePacks(ctx, sorted); err != nil {
		return next, err
	}
	for _, c := range sorted {
		next.add(c)
	}
	if b.removes && !base.Record.With(next.rows).IsSettled(listing.Shape{RecordBytes: maxRemovalRows}) {
		return next, rpc.Errorf(rpc.Denied, "over quota, and too many paths have been removed for one version to list; ask the network's admin for more")
	}
	return next, nil
}

// store has a version acknowledged.
func (b *versionBatch) store(ctx context.Context, next draft) error {
	began := time.Now()
	commit, err := b.name.publish(ctx, next)
	if b.version = next.number; isRefusal(err) && !commit.tried {
		b.version = 0 // It cannot take effect, and the empty version that would settle a doubt would be refused too.
	} else if commit.contended {
		b.opposed = true
		// The other writer must read the head and this version, and then offer its own. That takes no more round trips than two stores.
		b.giveWay = min(2*time.Since(began), b.name.names.core.Timing().Brief)
	}
	return err
}

// draft is a version that has yet to be stored.
type draft struct {
	abandons slot.VersionRef // see [api.Advance]
	writer   uint64          // likewise
	removes  bool            // likewise

	number uint64
	base   *Version
	rows   []listing.Row // whose bytes are all stored
	inline []listing.Row // that have some in packed
	packed []byte
	turn   *turn

	deletedS int64 // see [listing.Record]
}

// hasNodes reports whether nodes of the tree must be stored before the version. Beyond the quota none can be, so the rows wait in the record.
func (d *draft) hasNodes() bool {
	return !d.removes && !d.base.Record.With(d.rows).IsSettled(listing.DefaultShape)
}

// add must be called in the order of the keys.
func (d *draft) add(c Edit) {
	row, before := c.row(), len(d.packed)
	if row.Deleted {
		d.deletedS = max(d.deletedS, c.LatestS)
	}
	for i, p := range c.Pieces {
		if p.IsUnstored() {
			row.Extents[i].Offset, d.packed = int64(len(d.packed)), append(d.packed, p.Unstored...)
		}
	}
	if len(d.packed) > before {
		d.inline = append(d.inline, row)
	} else {
		d.rows = append(d.rows, row)
	}
}
