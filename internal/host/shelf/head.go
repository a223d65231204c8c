package shelf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A shelf begins with two copies of its head, a page each. They are written
// one at a time, so a torn write leaves one whole, and so does a rotten page.
const (
	magicStem = "holdfast shelf " // Every version begins so.
	magic     = magicStem + "1"
	bodyAt    = len(magic) + 2 // after the body's length
)

// record is a head as it is written down.
type record struct {
	Serial uint64                       `cbor:"1,keyasint"` // rises with each change, to tell the newer copy
	Label  identity.Signed[group.Label] `cbor:"2,keyasint"`
	Seal   *identity.Signed[group.Seal] `cbor:"3,keyasint"`
	List   int                          `cbor:"4,keyasint"` // which of the two areas has the packing list, once sealed
	Clean  bool                         `cbor:"5,keyasint"` // no slot can be torn; see [wholeness]
	// OtherKinds is set before the shelf takes an entry that is no [slot.File]. Release 0f04413 would
	// take such a slot for garbage, and might free it. The negative key makes it leave the shelf alone.
	OtherKinds bool `cbor:"-1,keyasint,omitempty"`
}

func (r record) encode() ([]byte, error) {
	body, err := codec.Marshal(r)
	if err != nil || len(body) > digestAt-bodyAt {
		return nil, fmt.Errorf("a head of %d bytes %w", len(body), ErrInvalid)
	}
	p := make([]byte, page)
	copy(p, magic)
	binary.LittleEndian.PutUint16(p[len(magic):], uint16(len(body)))
	copy(p[bodyAt:], body)
	putDigest(p)
	return p, nil
}

// Head is what a shelf says of itself.
type Head struct {
	Label       group.Label
	Seal        group.Seal // zero until sealed
	SignedLabel identity.Signed[group.Label]
	SignedSeal  *identity.Signed[group.Seal]
	// UnknownRows counts the rows of the packing list that are of a later version.
	// It is set only where the list is read too.
	UnknownRows int

	serial      uint64
	list        int // its area
	clean       bool
	otherKinds  bool
	copy        int  // the one that this was read from
	copiesMatch bool // the other copy is the same
}

// Sealed reports whether the shelf has been given its packing list.
func (h Head) Sealed() bool { return h.SignedSeal != nil }

// next returns a record to follow h.
func (h Head) next() record {
	return record{Serial: h.serial + 1, Label: h.SignedLabel, Seal: h.SignedSeal, List: h.list, Clean: h.clean, OtherKinds: h.otherKinds}
}

// decodeHead reads one copy of a head.
func decodeHead(p []byte) (h Head, ok bool) {
	if !bytes.HasPrefix(p, []byte(magic)) || !hasDigest(p) {
		return Head{}, false
	}
	var r record
	end := bodyAt + int(binary.LittleEndian.Uint16(p[len(magic):]))
	if end > digestAt || codec.Unmarshal(p[bodyAt:end], &r) != nil {
		return Head{}, false
	}
	h = Head{SignedLabel: r.Label, SignedSeal: r.Seal, serial: r.Serial, list: r.List, clean: r.Clean, otherKinds: r.OtherKinds}
	var err error
	if h.Label, err = r.Label.Peek(); err == nil && h.Sealed() {
		h.Seal, err = r.Seal.Peek()
	}
	return h, err == nil && (r.List == 0 || r.List == 1) && h.Label.Layout == group.SlotsInOrder && h.Seal.Contents.Fits()
}

// knownHeads are some pages that have lately been decoded, by a byte of their digests. Every call on a shelf reads its
// head, and to hash and decode it again was a twentieth of a host's work for a small file.
var knownHeads [16]atomic.Pointer[knownHead]

type knownHead struct {
	page [page]byte
	head Head
}

// decodeKnownHead is [decodeHead]. It compares the whole page, so it finds rot just as well.
func decodeKnownHead(p *[page]byte) (Head, bool) {
	place := &knownHeads[int(p[digestAt])%len(knownHeads)]
	if known := place.Load(); known != nil && known.page == *p {
		return known.head, true
	}
	h, ok := decodeHead(p[:])
	if ok {
		place.Store(&knownHead{*p, h})
	}
	return h, ok
}

// ofLaterVersion reports whether a copy of a head that does not decode was written
// by another program. If its hash is wrong it has rotted, and its version means nothing.
func ofLaterVersion(p []byte) bool { return bytes.HasPrefix(p, []byte(magicStem)) && hasDigest(p) }

var headBuffers = sync.Pool{New: func() any { return new([headCopies][page]byte) }}

// readHead returns the newest whole copy of the head of shelf id.
func readHead(r io.ReaderAt, id group.ShelfID) (Head, error) {
	var best Head
	pages := headBuffers.Get().(*[headCopies][page]byte)
	defer headBuffers.Put(pages)
	clear(pages[:]) // A read may be cut short.
	found := false
	var undecoded [][]byte
	for i := range pages {
		if _, err := r.ReadAt(pages[i][:], int64(i)*page); err != nil && !IsLoss(err) {
			return Head{}, err
		}
		if found && pages[i] == pages[best.copy] {
			best.copiesMatch = true
		} else if h, ok := decodeKnownHead(&pages[i]); !ok {
			undecoded = append(undecoded, pages[i][:])
		} else if h.Label.Shelf == id && (!found || h.serial > best.serial) {
			best, best.copy, found = h, i, true
		}
	}
	if slices.ContainsFunc(undecoded, ofLaterVersion) {
		return Head{}, ErrUnknownVersion
	} else if !found {
		return Head{}, fmt.Errorf("%w: neither copy of its head is whole", ErrDamaged)
	}
	return best, nil
}

func (s *Shelf) readHead() (Head, error) {
	if err := s.linked(); err != nil {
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
	defer s.store.summaries.forget(s.ID)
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
func (s *Shelf) relabel(signed identity.Signed[group.Label], label group.Label) error {
	head, err := s.readHead()
	// A void label may bear the highest mark there is, and must not hold the shelf for ever.
	later := label.Compare(head.Label) > 0 || head.SignedLabel.Void(s.store.trust)
	switch {
	case errors.Is(err, ErrDamaged) && !errors.Is(err, ErrUnknownVersion):
		head.otherKinds = true // The head that was lost may have said so.
	case err != nil:
		return err
	case label.Code != head.Label.Code:
		return fmt.Errorf("a label of another code %w", ErrInvalid)
	case !later && label.Compare(head.Label) < 0:
		return fmt.Errorf("%w: the shelf has a later label", ErrStale)
	}
	if !later && label == head.Label && head.copiesMatch {
		err = s.sync()
	} else {
		r := head.next()
		r.Label = signed
		err = s.writeHead(head, r)
	}
	s.measure()
	return err
}
