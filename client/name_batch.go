package client

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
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
	// maxOvertaken is how often a batch with no deadline is made again for other writers' versions.
	maxOvertaken = 64
	// smallFilesAtOnce is how many packs or nodes a batch stores together.
	smallFilesAtOnce = 16
)

// versionBatch makes one version out of some writes.
type versionBatch struct {
	name   *Name
	writer uint64
	writes []*write

	turn    *turn // nil until it needs one
	version uint64
	giveWay time.Duration // for which no further version should be begun, so that another writer gets one in
}

// commit returns nil once each write is either acknowledged or has its condition's error. It builds on the last
// head that it knows, without asking: the commit is conditional on that, so a lone write costs one store.
// A batch that has lost a race, or would pay for its nodes again if it did, first waits for a turn.
func (b *versionBatch) commit(ctx context.Context) (err error) {
	n := b.name
	_, bounded := ctx.Deadline()
	base, raced := n.known(), false
	for tries := 0; bounded || tries < maxOvertaken; base, tries = nil, tries+1 {
		fresh := base == nil
		if fresh {
			if base, err = n.readLatest(ctx, api.NameRequest{Name: n.id, ToWrite: true}); err != nil {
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
		} else if (b.turn == nil || b.turn.ctx.Err() != nil) && (raced || next.hasNodes()) {
			b.turn = n.takeTurn(ctx, b.writer, b.turn)
			defer b.turn.end()
		} else if err := b.store(ctx, next); !errors.Is(err, api.ErrOvertaken) {
			return err
		}
		raced = fresh
	}
	return rpc.Errorf(Busy, "other writers kept changing %q; try again", n.id.Label)
}

// storePacks stores the small files of some changes, unless they fit in the version itself.
func (b *versionBatch) storePacks(ctx context.Context, changes []*Change) error {
	var pieces []*piece
	rowBytes, size := 0, 0
	for _, c := range changes {
		row := c.row()
		rowBytes += row.Weight()
		for i, p := range c.Content.pieces {
			if p.isUnstored() {
				pieces, size = append(pieces, &c.Content.pieces[i]), size+len(p.unstored)
			}
		}
	}
	if size <= packBytes && rowBytes <= maxInlineRows {
		return nil
	}
	var packs [][]byte
	for len(pieces) > 0 {
		var pack []byte
		pack, pieces = nextPack(pieces)
		packs = append(packs, pack)
	}
	if len(packs) > 1 { // The first goes alone, so that a quota with no room for them all and their version is not used up.
		rest := int64(size-len(packs[0])+(len(packs)-1)*packPadding) + 2*int64(rowBytes) + maxInlineRows
		if err := b.name.client.putSmallFiles(ctx, packs[:1], b.turn, func(o *putOptions) { o.following = func() int64 { return rest } }); err != nil {
			return err
		}
		packs = packs[1:]
	}
	return b.name.client.putSmallFiles(ctx, packs, b.turn)
}

// nextPack packs the first of some pieces, points them at the pack, and returns the others.
func nextPack(pieces []*piece) (pack []byte, rest []*piece) {
	count := 0
	for ; count < len(pieces) && (count == 0 || len(pack)+len(pieces[count].unstored) <= packBytes); count++ {
		pieces[count].Offset, pack = int64(len(pack)), append(pack, pieces[count].unstored...)
	}
	cid := merkle.Sum(pack)
	for _, p := range pieces[:count] {
		p.File, p.unstored = cid, nil
	}
	return pack, pieces[count:]
}

// putSmallFiles stores packs or nodes. One that the swarm had already is read back, as the caller may delete what is in it.
func (c *Client) putSmallFiles(ctx context.Context, files [][]byte, t *turn, opts ...PutOption) error {
	opts = append(opts, WithReadBack(), WithProgress(t.noteProgress), WithoutSearch())
	storing, ctx := errgroup.WithContext(ctx)
	storing.SetLimit(smallFilesAtOnce)
	for _, file := range files {
		storing.Go(func() error {
			_, err := c.Put(ctx, bytes.NewReader(file), int64(len(file)), opts...)
			return err
		})
	}
	return storing.Wait()
}

// decide returns the change to each key, from the writes that are still wanted and whose conditions hold.
// It runs after base was read, at every try. The commit is conditional on base, so no write lands
// over a change that began after it was last wanted.
func (b *versionBatch) decide(ctx context.Context, base *Snapshot) (_ map[string]*Change, accepted bool) {
	changes, nodes := map[string]*Change{}, base.client.nodes(ctx)
	for _, w := range b.writes {
		own := overlay{base, nodes, map[string]*Change{}}
		before := w.mayLandIn.Swap(base.Version() + 1) // first, so that a caller who gives up either is left out or sees it
		switch {
		case w.ctx.Err() != nil:
			w.err = interrupted(w.ctx, errVersionPending)
		case w.creates && (accepted || base.Version() > 0):
			w.err = ErrNameExists
		default:
			w.err = own.add(ctx, w.changes)
		}
		if w.err == nil {
			maps.Copy(changes, own.changes)
			accepted = true
		} else {
			w.mayLandIn.Store(before)
		}
	}
	return changes, accepted
}

// overlay is a version with one write's changes on top.
type overlay struct {
	base    *Snapshot
	nodes   listing.Source
	changes map[string]*Change
}

// add decides some changes in order. What it keeps shares their pieces, so that those are packed only once.
func (o overlay) add(ctx context.Context, changes []Change) error {
	for _, c := range changes {
		if err := o.resolve(ctx, &c); err != nil {
			return err
		}
		o.changes[c.Key] = &c
	}
	return nil
}

// resolve fills in what a change takes from the name, and runs its condition.
func (o overlay) resolve(ctx context.Context, c *Change) error {
	var source *Object
	current, err := o.object(ctx, c.Key)
	earlierS := o.latestDateS(c.Key, current)
	if _, inGap := errors.AsType[*Gap](err); inGap && c.If == nil && c.Describe == nil {
		current, earlierS, err = nil, o.base.unknownDateS(), nil
	}
	if err == nil && c.From != "" {
		source, err = o.object(ctx, c.From)
	}
	attributes := c.Attributes
	if err == nil && source != nil {
		if !slices.Equal(source.Content.Pieces(), c.Content.Pieces()) {
			err = o.base.client.proveBorrowed(ctx, []Change{{Object: *source}})
		}
		if source.Content.Sum() != c.Content.Sum() && attributes.Checksum != source.Checksum {
			attributes.Checksum = "" // It may be of what the source had earlier.
		}
		c.Content, attributes.MD5 = source.Content, [16]byte{}
	}
	if err == nil && c.Describe != nil {
		attributes, err = c.Describe(source, current)
	}
	if err == nil && c.While != nil {
		err = c.While()
	}
	if err == nil && c.If != nil {
		err = c.If(current)
	}
	if err != nil {
		return err
	} else if c.From != "" && source == nil {
		return rpc.Errorf(NotFound, "the name has no key %q to copy", c.From)
	} else if current != nil && current.Content.Sum() != c.Content.Sum() {
		attributes.dropSumsOf(current.Attributes)
	}
	err = c.setAttributes(attributes)
	c.noteWritten(earlierS)
	return err
}

// latestDateS returns the latest date that a key may have had.
func (o overlay) latestDateS(key string, current *Object) int64 {
	if c := o.changes[key]; c != nil {
		return c.latestDateS()
	} else if current != nil {
		return current.latestDateS()
	}
	return o.base.record.DeletedS
}

// object returns a copy of what a key has, or nil.
func (o overlay) object(ctx context.Context, key string) (*Object, error) {
	if c := o.changes[key]; c != nil && c.Delete {
		return nil, nil
	} else if c != nil {
		object := c.Object
		object.Meta, object.Content.pieces = maps.Clone(c.Meta), slices.Clone(c.Content.pieces)
		return &object, nil
	}
	object, err := o.base.stat(ctx, o.nodes, key)
	if CodeOf(err) == NotFound {
		return nil, nil
	}
	return &object, err
}

// draft makes the version that follows base, and stores its packs.
func (b *versionBatch) draft(ctx context.Context, base *Snapshot, changes map[string]*Change) (draft, error) {
	next := draft{number: base.Version() + 1, base: base, turn: b.turn, writer: b.writer}
	sorted := slices.SortedFunc(maps.Values(changes), func(a, b *Change) int { return strings.Compare(a.Key, b.Key) })
	if err := b.storePacks(ctx, sorted); err != nil {
		return next, err
	}
	for _, c := range sorted {
		next.add(c)
	}
	return next, nil
}

// store has a version acknowledged.
func (b *versionBatch) store(ctx context.Context, next draft) error {
	began := time.Now()
	commit, err := b.name.publish(ctx, next)
	if b.version = next.number; CodeOf(err) == Denied && !commit.tried {
		b.version = 0 // It cannot take effect, and the empty version that would settle a doubt would be refused too.
	} else if commit.contended {
		// The other writer must read the head and this version, and then offer its own. That takes no more round trips than two stores.
		b.giveWay = min(2*time.Since(began), b.name.client.timing().brief)
	}
	return err
}

// draft is a version that has yet to be stored.
type draft struct {
	abandons slot.VersionRef // see [api.Advance]
	writer   uint64          // likewise

	number uint64
	base   *Snapshot
	rows   []listing.Row // whose bytes are all stored
	inline []listing.Row // that have some in packed
	packed []byte
	turn   *turn

	deletedS int64 // see [listing.Record]
}

// hasNodes reports whether nodes of the tree must be stored before the version.
func (d *draft) hasNodes() bool { return !d.base.record.With(d.rows).IsSettled(listing.DefaultShape) }

// add must be called in the order of the keys.
func (d *draft) add(c *Change) {
	row, before := c.row(), len(d.packed)
	if c.Delete {
		d.deletedS = max(d.deletedS, c.latestDateS())
	}
	for i, p := range c.Content.pieces {
		if p.isUnstored() {
			row.Extents[i].Offset, d.packed = int64(len(d.packed)), append(d.packed, p.unstored...)
		}
	}
	if len(d.packed) > before {
		d.inline = append(d.inline, row)
	} else {
		d.rows = append(d.rows, row)
	}
}
