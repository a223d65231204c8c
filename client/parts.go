package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A file that is larger than the network's part size is stored as parts, and a list of their IDs that has
// the file's own content ID. Any operator can store false lists and false parts, so four rules hold:
//
//   - What was asked for decides which entries may serve. An entry's kind never does ([search.sizeAt]).
//   - A store offers every part, even if the list exists. Anyone may have stored the true list alone.
//   - A duplicate is known by its root, and never by its ID ([Client.putIfStoredWhole]).
//   - A keeper's report is no evidence of content. A file is whole only by roots that were stored or read here.

var (
	errWrongKind = errors.New("the entry is not of the kind that was asked for")
	errIsPart    = rpc.Errorf(Usage, "that is the ID of one part of a larger file, and no content ID: fetch the file by its own")
)

// partList is a list of parts that hashes to a content ID. It is that file's only once it has a size.
type partList struct {
	client *Client
	entry  slot.Entry
	ids    []byte
	size   int64   // of the file; zero until [partList.prove] has succeeded
	tail   []byte  // the file's last stripe, which proved that
	latest *search // for the part that was read last
}

// readPartList reads the list at a location.
func (c *Client) readPartList(ctx context.Context, loc api.Location) (*partList, error) {
	entry := loc.Place.Entry
	if !entry.FitsPartSize(c.partSize()) {
		return nil, fmt.Errorf("%w: this network has no such list of parts", gather.ErrFalse)
	}
	var ids appender
	if _, err := c.gatherer.Fetch(ctx, loc, &ids, 0, entry.Size); err != nil {
		return nil, err
	}
	return &partList{client: c, entry: entry, ids: ids}, nil
}

// openPartList reads the list at a location, and proves that it is the file's.
func (c *Client) openPartList(ctx context.Context, loc api.Location) (*partList, error) {
	list, err := c.readPartList(ctx, loc)
	if err == nil {
		err = list.prove(ctx)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

func (c *Client) partSize() int64 { return slot.PartSizeOf(c.trust().Set()) }

// prove reads the file's last stripe, which gives its size. See [slot.Entry.HasPart].
func (l *partList) prove(ctx context.Context) error {
	last := l.entry.Parts() - 1
	defer l.expect(0, l.start(min(last, api.MaxLookup)))() // which are likely to be read next
	return l.failure(last, l.search(last).read(ctx, func(ctx context.Context, loc api.Location, size int64) (bool, error) {
		var tail appender
		_, err := l.client.gatherer.Fetch(ctx, loc, &tail, lastStripe(size), size)
		if err == nil {
			l.size, l.tail = l.start(last)+size, tail
		}
		return false, err
	}))
}

func (l *partList) id(i int64) ContentID { return ContentID(l.ids[i*merkle.HashSize:]) }
func (l *partList) start(i int64) int64  { return i * l.entry.PartSize() }

// expect is [Client.Expect] for the parts that have a range of the file.
func (l *partList) expect(from, to int64) (done func()) {
	var ids []ContentID
	for i := from / l.entry.PartSize(); l.start(i) < to; i++ {
		ids = append(ids, l.id(i))
	}
	return l.client.Expect(ids)
}

// sizeOf returns the size of part i. That of the last is zero while the list is unproved.
func (l *partList) sizeOf(i int64) int64 {
	if i < l.entry.Parts()-1 {
		return l.entry.PartSize()
	}
	return max(l.size-l.start(i), 0)
}

// search returns the search for part i. A run of reads within one part shares a look-up.
func (l *partList) search(i int64) *search {
	if l.latest == nil || l.latest.cid != l.id(i) {
		l.latest = l.newSearch(i)
	}
	return l.latest
}

func (l *partList) newSearch(i int64) *search {
	s := l.client.newSearch(l.id(i))
	s.isPart = func(e slot.Entry) bool { return l.entry.HasPart(i, e) }
	return s
}

// copy writes a range of the file to out, and returns how many bytes it wrote. The list must be proved.
func (l *partList) copy(ctx context.Context, out *sink, from, to int64) (written int64, _ error) {
	if tailAt := l.size - int64(len(l.tail)); from >= tailAt {
		n, err := out.Write(l.tail[from-tailAt : to-tailAt])
		return int64(n), err
	}
	defer l.expect(from, to)()
	first := from / l.entry.PartSize()
	fetch := func(ctx context.Context, part *search, w io.Writer, i, skip int64) (int64, error) {
		start, size := l.start(i), l.sizeOf(i)
		return part.copy(ctx, newSink(ctx, w), max(from-start, 0)+skip, min(to-start, size), size)
	}
	ahead := partsAhead{reserve: l.client.spoolAhead, draw: rand.IntN, fetch: func(ctx context.Context, w io.Writer, i int64) {
		_, _ = fetch(ctx, l.newSearch(i), w, i, 0) // Whatever it fails to bring is tried again below.
	}}
	if end := (to-1)/l.entry.PartSize() + 1; l.client.partsAhead && first+1 < end {
		defer ahead.start(ctx, first+1, end)()
	}
	for i := first; from+written < to; i++ {
		early := ahead.take(out, i)
		err := out.err
		if written += early; err == nil && from+written < min(to, l.start(i+1)) {
			var n int64
			n, err = fetch(ctx, l.search(i), out, i, early)
			written += n
		}
		if err != nil {
			return written, l.failure(i, err)
		}
	}
	return written, nil
}

// failure makes a part's error the file's. A file that lacks a part is unavailable, and not unknown.
func (l *partList) failure(i int64, err error) error {
	if err == nil {
		return nil
	}
	return because(err, Unavailable, "part %d of %d", i+1, l.entry.Parts())
}

// rootOfParts returns the [Root] by which callers know a file in parts. No entry has it: the list's
// own root says nothing of how the parts were encoded, so it could not spare [Client.Verify] reading them.
func rootOfParts(roots []Root) Root {
	all := []byte("holdfast root of parts v1")
	for _, root := range roots {
		all = append(all, root[:]...)
	}
	return merkle.Sum(all)
}

// read is [search.run] for a reader that is given only locations of what was asked for, and the size that they claim for it.
func (s *search) read(ctx context.Context, read func(_ context.Context, _ api.Location, size int64) (advanced bool, _ error)) error {
	var refusal error
	err := s.run(ctx, func(ctx context.Context, loc api.Location) (bool, error) {
		size, err := s.sizeAt(ctx, loc)
		if err == errIsPart {
			refusal = err
			return false, nil // No other location would help.
		} else if err != nil {
			return false, err
		}
		return read(ctx, loc, size)
	})
	return cmp.Or(refusal, err)
}

// sizeAt returns the size that a location claims for what is searched for, or why it cannot serve.
func (s *search) sizeAt(ctx context.Context, loc api.Location) (_ int64, err error) {
	switch entry := loc.Place.Entry; {
	case s.isPart != nil:
		if s.isPart(entry) {
			return entry.Size, nil
		}
	case entry.Kind == slot.File:
		return entry.Size, nil
	case entry.Kind == slot.PartList:
		if s.parts == nil {
			if s.parts, err = s.client.openPartList(ctx, loc); err != nil {
				return 0, err
			}
		}
		if entry == s.parts.entry {
			return s.parts.size, nil
		}
	case entry.Kind == slot.Part: // If it passes, the ID is a node inside some tree, and no file can have it.
		return 0, cmp.Or(s.client.readLastByte(ctx, loc), error(errIsPart))
	}
	return 0, errWrongKind
}

// fetch is [gather.Gatherer.Fetch] for a location that [search.sizeAt] has accepted.
func (s *search) fetch(ctx context.Context, loc api.Location, w io.Writer, from, to int64) (written int64, _ error) {
	if loc.Place.Entry.Kind == slot.PartList {
		return s.parts.copy(ctx, newSink(ctx, w), from, to)
	}
	return s.client.gatherer.Fetch(ctx, loc, w, from, to)
}

// readLastByte checks the last stripe of the entry at a location, which proves its size.
func (c *Client) readLastByte(ctx context.Context, loc api.Location) error {
	size := loc.Place.Entry.Size
	_, err := c.gatherer.Fetch(ctx, loc, io.Discard, max(size-1, 0), size)
	return err
}
