package shelf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/slot"
)

// A shelf begins with two copies of its head, a page each. They are written
// one at a time, so a torn write leaves one whole, and so does a rotten page.
const (
	page       = slot.Align
	headCopies = 2
	headSize   = headCopies * page // and so where the slots begin

	magic    = "holdfast shelf 1"
	bodyAt   = len(magic) + 2 // after the body's length
	digestAt = page - 32      // BLAKE3 of all before it

	maxOffset = 1 << 40 // far beyond any shelf, and far from overflowing
)

// record is a head as it is written down.
type record struct {
	_      struct{} `cbor:",toarray"`
	Serial uint64   // rises with each change, to tell the newer copy
	Label  identity.Signed[group.Label]
	Seal   *identity.Signed[group.Seal]
	List   extent // where the packing list lies, once sealed
}

// extent is a range of a shelf, counted like a slot's offset.
type extent struct {
	_      struct{} `cbor:",toarray"`
	Offset int64
	Length int64
}

func extentOf(p group.Place) extent { return extent{Offset: p.Offset, Length: p.Entry.Layout().Span()} }

// end returns the first aligned offset past e.
func (e extent) end() int64 { return e.Offset + (e.Length+page-1)/page*page }

func (e extent) overlaps(o extent) bool { return e.Offset < o.end() && o.Offset < e.end() }

func validOffset(offset int64) bool { return offset >= 0 && offset <= maxOffset && offset%page == 0 }

func (r record) encode() ([]byte, error) {
	body, err := codec.Marshal(r)
	if err != nil || len(body) > digestAt-bodyAt {
		return nil, fmt.Errorf("a head of %d bytes %w", len(body), ErrInvalid)
	}
	p := make([]byte, page)
	copy(p, magic)
	binary.LittleEndian.PutUint16(p[len(magic):], uint16(len(body)))
	copy(p[bodyAt:], body)
	digest := merkle.Sum(p[:digestAt])
	copy(p[digestAt:], digest[:])
	return p, nil
}

// Head is what a shelf says of itself.
type Head struct {
	Label       group.Label
	Seal        group.Seal // zero until sealed
	SignedLabel identity.Signed[group.Label]
	SignedSeal  *identity.Signed[group.Seal]

	serial uint64
	list   extent
	copy   int  // the one that this was read from
	twin   bool // the other copy is the same
}

// Sealed reports whether the shelf has been given its packing list.
func (h Head) Sealed() bool { return h.SignedSeal != nil }

// next returns a record to follow h.
func (h Head) next() record {
	return record{Serial: h.serial + 1, Label: h.SignedLabel, Seal: h.SignedSeal, List: h.list}
}

// decodeHead reads one copy of a head.
func decodeHead(p []byte) (h Head, ok bool) {
	if len(p) != page || !bytes.HasPrefix(p, []byte(magic)) || merkle.Sum(p[:digestAt]) != [merkle.HashSize]byte(p[digestAt:]) {
		return Head{}, false
	}
	var r record
	end := bodyAt + int(binary.LittleEndian.Uint16(p[len(magic):]))
	if end > digestAt || codec.Unmarshal(p[bodyAt:end], &r) != nil {
		return Head{}, false
	}
	h = Head{SignedLabel: r.Label, SignedSeal: r.Seal, serial: r.Serial, list: r.List}
	var err error
	if h.Label, err = r.Label.Peek(); err == nil && h.Sealed() {
		h.Seal, err = r.Seal.Peek()
	}
	return h, err == nil && validOffset(r.List.Offset) && r.List.Length >= 0 && r.List.Length <= group.MaxListSize
}

var headBuffers = sync.Pool{New: func() any { return new([headCopies][page]byte) }}

// readHead returns the newest whole copy of the head of shelf id.
func readHead(r io.ReaderAt, id group.ShelfID) (Head, error) {
	var best Head
	pages := headBuffers.Get().(*[headCopies][page]byte)
	defer headBuffers.Put(pages)
	clear(pages[:]) // A read may be cut short.
	found := false
	for i := range pages {
		if _, err := r.ReadAt(pages[i][:], int64(i)*page); err != nil && !IsLoss(err) {
			return Head{}, err
		}
		if found && pages[i] == pages[best.copy] {
			best.twin = true
		} else if h, ok := decodeHead(pages[i][:]); ok && h.Label.Shelf == id && (!found || h.serial > best.serial) {
			best, best.copy, found = h, i, true
		}
	}
	if !found {
		return Head{}, fmt.Errorf("%w: neither copy of its head is whole", ErrDamaged)
	}
	return best, nil
}

func (s *Shelf) readHead() (Head, error) {
	if err := s.file.Linked(); err != nil {
		return Head{}, explain(s.ID, err)
	}
	return readHead(s.file, s.ID)
}

// writeHead replaces both copies of the head, the one that old came from last.
// It syncs first, which makes sure of that copy and of all that r speaks of.
func (s *Shelf) writeHead(old Head, r record) error {
	p, err := r.encode()
	if err != nil {
		return err
	}
	for _, i := range []int{1 - old.copy, old.copy} {
		if err := s.sync(); err != nil {
			return err
		}
		if _, err := s.file.WriteAt(p, int64(i)*page); err != nil {
			return err
		}
	}
	if err := s.sync(); err != nil {
		return err
	}
	s.note(headSpot, nil)
	return nil
}

// relabel puts a label on a shelf that exists, even one that has lost its head.
func (s *Shelf) relabel(signed identity.Signed[group.Label], label group.Label, unseal bool) error {
	head, err := s.readHead()
	switch {
	case errors.Is(err, ErrDamaged):
	case err != nil:
		return err
	case label.Code != head.Label.Code:
		return fmt.Errorf("a label of another code %w", ErrInvalid)
	case label.Compare(head.Label) < 0:
		return fmt.Errorf("%w: the shelf has a later label", ErrStale)
	}
	if label == head.Label && head.twin {
		err = s.sync()
	} else {
		r := head.next()
		if r.Label = signed; unseal && label.Compare(head.Label) > 0 {
			r.Seal, r.List = nil, extent{}
		}
		err = s.writeHead(head, r)
	}
	if err != nil {
		return err
	}
	s.measure()
	// The process that made the file may have been killed before it did this.
	return s.syncer.fail(s.store.fs.Sync())
}
