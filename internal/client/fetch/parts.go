package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/streams"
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
//   - A duplicate is known by its root, and never by its ID (package upload).
//   - A keeper's report is no evidence of content. A file is whole only by roots that were stored or read here.

var (
	errWrongKind = errors.New("the entry is not of the kind that was asked for")
	errPartGone  = rpc.Errorf(rpc.Unavailable, "a temporary list of parts names one that the keepers do not have")
	errIsPart    = rpc.Errorf(rpc.Usage, "that is the ID of one part of a larger file, and no content ID: fetch the file by its own")
)

// PartList is a list of parts that hashes to a content ID. It is that file's only once it has a size.
type PartList struct {
	fetcher *Fetcher
	Entry   slot.Entry
	ids     []byte
	Size    int64   // of the file; zero until [PartList.Prove] has succeeded
	tail    []byte  // the file's last stripe, which proved that
	latest  *search // for the part that was read last
}

// ReadPartList reads the list at a location.
func (r *Fetcher) ReadPartList(ctx context.Context, loc api.Location) (*PartList, error) {
	entry := loc.Place.Entry
	if !entry.FitsPartSize(r.core.PartSize()) {
		return nil, fmt.Errorf("%w: this network has no such list of parts", gather.ErrFalse)
	}
	var ids streams.Appender
	if _, err := r.core.Gatherer.Fetch(ctx, loc, &ids, 0, entry.Size); err != nil {
		return nil, err
	}
	return &PartList{fetcher: r, Entry: entry, ids: ids}, nil
}

// OpenPartList reads the list at a location, and proves that it is the file's.
func (r *Fetcher) OpenPartList(ctx context.Context, loc api.Location) (*PartList, error) {
	list, err := r.ReadPartList(ctx, loc)
	if err == nil {
		err = list.Prove(ctx)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

// Prove reads the file's last stripe, which gives its size. See [slot.Entry.HasPart].
func (l *PartList) Prove(ctx context.Context) error {
	last := l.Entry.Parts() - 1
	defer l.expect(0, l.Start(min(last, api.MaxLookup)))() // which are likely to be read next
	return l.failure(last, l.search(last).read(ctx, func(ctx context.Context, loc api.Location, size int64) (bool, error) {
		var tail streams.Appender
		_, err := l.fetcher.core.Gatherer.Fetch(ctx, loc, &tail, LastStripe(size), size)
		if err == nil {
			l.Size, l.tail = l.Start(last)+size, tail
		}
		return false, err
	}))
}

// ID returns that of part i.
func (l *PartList) ID(i int64) slot.ContentID { return slot.ContentID(l.ids[i*merkle.HashSize:]) }

// Start returns the offset of part i in the file.
func (l *PartList) Start(i int64) int64 { return i * l.Entry.PartSize() }

// expect is [locate.Finder.Expect] for the parts that have a range of the file.
func (l *PartList) expect(from, to int64) (done func()) {
	var ids []slot.ContentID
	for i := from / l.Entry.PartSize(); l.Start(i) < to; i++ {
		ids = append(ids, l.ID(i))
	}
	return l.fetcher.finder.Expect(ids)
}

// SizeOf returns the size of part i. That of the last is zero while the list is unproved.
func (l *PartList) SizeOf(i int64) int64 {
	if i < l.Entry.Parts()-1 {
		return l.Entry.PartSize()
	}
	return max(l.Size-l.Start(i), 0)
}

// search returns the search for part i. A run of reads within one part shares a look-up.
func (l *PartList) search(i int64) *search {
	if l.latest == nil || l.latest.cid != l.ID(i) {
		l.latest = l.newSearch(i)
	}
	return l.latest
}

func (l *PartList) newSearch(i int64) *search {
	s := l.fetcher.newSearch(l.ID(i), slot.Hash{})
	s.isPart = func(e slot.Entry) bool { return l.Entry.HasPart(i, e) }
	return s
}

// copy writes a range of the file to out, and returns how many bytes it wrote. The list must be proved.
func (l *PartList) copy(ctx context.Context, out *streams.Sink, from, to int64) (written int64, _ error) {
	if tailAt := l.Size - int64(len(l.tail)); from >= tailAt {
		n, err := out.Write(l.tail[from-tailAt : to-tailAt])
		return int64(n), err
	}
	defer l.expect(from, to)()
	first := from / l.Entry.PartSize()
	fetch := func(ctx context.Context, part *search, w io.Writer, i, skip int64) (int64, error) {
		start, size := l.Start(i), l.SizeOf(i)
		return part.copy(ctx, streams.NewSink(ctx, w), max(from-start, 0)+skip, min(to-start, size), size)
	}
	ahead := partsAhead{reserve: l.fetcher.spoolAhead, draw: rand.IntN, fetch: func(ctx context.Context, w io.Writer, i int64) {
		_, _ = fetch(ctx, l.newSearch(i), w, i, 0) // Whatever it fails to bring is tried again below.
	}}
	if end := (to-1)/l.Entry.PartSize() + 1; l.fetcher.spareSpools != nil && first+1 < end {
		defer ahead.start(ctx, first+1, end)()
	}
	for i := first; from+written < to; i++ {
		early := ahead.take(out, i)
		err := out.Err()
		if written += early; err == nil && from+written < min(to, l.Start(i+1)) {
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
func (l *PartList) failure(i int64, err error) error {
	if err == nil {
		return nil
	} else if l.Entry.Term.IsTemporary() && errs.CodeOf(err) == rpc.NotFound {
		return errPartGone
	}
	return errs.Because(err, rpc.Unavailable, "part %d of %d", i+1, l.Entry.Parts())
}

// read is [locate.Search.Run] for a reader that is given only locations of what was asked for, and the size that they claim for it.
func (s *search) read(ctx context.Context, read func(_ context.Context, _ api.Location, size int64) (advanced bool, _ error)) error {
	var refusal error
	var gone, others bool // Anyone can store a list whose parts are gone, so that counts only if there is nothing else.
	err := s.Run(ctx, func(ctx context.Context, loc api.Location) (_ bool, err error) {
		defer func() { gone, others = gone || IsPartGone(err), others || !IsPartGone(err) }()
		size, err := s.sizeAt(ctx, loc)
		if err == errIsPart {
			refusal = err
			return false, nil // No other location would help.
		} else if err != nil {
			return false, err
		}
		return read(ctx, loc, size)
	})
	if err != nil && gone && !others && ctx.Err() == nil {
		return api.ErrPartExpired
	}
	return cmp.Or(refusal, err)
}

// IsPartGone reports whether a read of one temporary list failed for a part that the keepers are sure not to have.
func IsPartGone(err error) bool { return errors.Is(err, errPartGone) }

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
			if s.parts, err = s.fetcher.OpenPartList(ctx, loc); err != nil {
				return 0, err
			}
		}
		if entry == s.parts.Entry {
			return s.parts.Size, nil
		}
	case entry.Kind == slot.Part: // If it passes, the ID is a node inside some tree, and no file can have it.
		return 0, cmp.Or(s.fetcher.readLastByte(ctx, loc), error(errIsPart))
	}
	return 0, errWrongKind
}

// fetch is [gather.Gatherer.Fetch] for a location that [search.sizeAt] has accepted.
func (s *search) fetch(ctx context.Context, loc api.Location, w io.Writer, from, to int64) (written int64, _ error) {
	if loc.Place.Entry.Kind == slot.PartList {
		return s.parts.copy(ctx, streams.NewSink(ctx, w), from, to)
	}
	return s.fetcher.core.Gatherer.Fetch(ctx, loc, w, from, to)
}

// readLastByte checks the last stripe of the entry at a location, which proves its size.
func (r *Fetcher) readLastByte(ctx context.Context, loc api.Location) error {
	size := loc.Place.Entry.Size
	_, err := r.core.Gatherer.Fetch(ctx, loc, io.Discard, max(size-1, 0), size)
	return err
}
