// Package listing is the format of a name's versions. A listing is a map from keys to files, sorted by the bytes of the keys.
//
// A version holds a [Record]: the latest changes, and the ID of a tree that has the rest. Each [Node] of that tree is a
// stored file, and is never changed, so versions share most of their nodes. An inner node keeps changes too, until enough have
// gathered for one child to be worth rewriting (a buffered B-tree). Of the rows with one key, the one nearest the record counts.
// So a version can be read without its predecessors, and finding a key reads one node of each height.
//
// The package does no I/O of its own. Everything that it decodes may be hostile.
package listing

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// The limits of a row, which keep it under 1 MiB.
const (
	MaxKey        = 4096     // bytes
	MaxExtents    = 10_000   // as many as an upload to S3 may have parts
	MaxAttributes = 16 << 10 // bytes of the content type, the checksum and the metadata together
	maxMeta       = 256      // pairs
	maxOffset     = 1 << 46  // the largest file, so that the extents' sum fits 60 bits
)

// ErrInvalid matches the error for bytes that no honest writer makes.
var ErrInvalid = errors.New("invalid listing")

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}

// Key is any bytes. It need not be a path, nor even text.
type Key string

// MarshalBinary makes a key a byte string in CBOR.
func (k Key) MarshalBinary() ([]byte, error) { return []byte(k), nil }

// UnmarshalBinary is the inverse of [Key.MarshalBinary].
func (k *Key) UnmarshalBinary(b []byte) error {
	*k = Key(b)
	return nil
}

// Row is what a listing has under one key.
type Row struct {
	Key Key `cbor:"1,keyasint"`
	// Deleted makes the row a tombstone, which hides the rows below it and has no other field.
	Deleted bool `cbor:"2,keyasint,omitempty"`
	// Extents are the file's bytes, in order. An empty file has none.
	Extents    []Extent `cbor:"3,keyasint,omitempty"`
	ModifiedNS int64    `cbor:"4,keyasint,omitempty"` // Unix time, by the writer's word. Nothing is decided by it
	// MD5 is that of the bytes, or if the file was uploaded in Parts, that of their MD5s end to end.
	MD5         [16]byte          `cbor:"5,keyasint,omitzero"`
	Parts       int               `cbor:"6,keyasint,omitempty"`
	ContentType string            `cbor:"7,keyasint,omitempty"`
	Meta        map[string]string `cbor:"8,keyasint,omitempty"`
	Checksum    string            `cbor:"9,keyasint,omitempty"` // the writer's algorithm, a colon and its value

	// These are Unix times. The second is left out if it is before the row's own date. Old rows may lack both.
	WrittenS int64 `cbor:"10,keyasint,omitempty"` // when the key got the row
	EarlierS int64 `cbor:"11,keyasint,omitempty"` // the latest date that an earlier row of the key may have had

	// Empty is the stored file of no bytes whose term is that of a row with no extents. It is not among those, or earlier releases would refuse the listing.
	Empty *Extent `cbor:"12,keyasint,omitempty"`
}

// Extent is a stretch of a stored file, or of a version of the same name.
type Extent struct {
	File    slot.ContentID `cbor:"1,keyasint,omitzero"`
	Version uint64         `cbor:"2,keyasint,omitempty"`
	// Root is that of the file or version. For a file it is only a hint, which spares a verifier reading it.
	Root   slot.Hash `cbor:"3,keyasint,omitzero"`
	Offset int64     `cbor:"4,keyasint,omitempty"`
	Length int64     `cbor:"5,keyasint"`
	// Packed is the BLAKE3 of these bytes alone, if they lie among others. Without it the extent is all of File.
	Packed slot.ContentID `cbor:"6,keyasint,omitzero"`
	// Term is that for which File was stored, and EndsS the Unix time until which it is then kept, by the writer's clock. They only
	// tell readers what to expect: it is the file's own entry that lets it end. Packs and versions have neither.
	Term  settings.Term `cbor:"-1,keyasint,omitempty"`
	EndsS int64         `cbor:"7,keyasint,omitempty"`
}

// IsPacked reports whether e lies among other bytes, in a file or version of at most [MaxSize].
func (e Extent) IsPacked() bool { return e.Packed != slot.ContentID{} }

// Sum returns the BLAKE3 of e's bytes.
func (e Extent) Sum() slot.ContentID { return cmp.Or(e.Packed, e.File) }

// isLocal reports whether e lies in the version that is being encoded, which cannot name its own root.
func (e Extent) isLocal() bool {
	return e == Extent{Offset: e.Offset, Length: e.Length, Packed: e.Packed}
}

func (e Extent) isValid() bool {
	inFile := e.File != slot.ContentID{} && e.Version == 0
	inVersion := e.File == slot.ContentID{} && e.Version != 0 && e.Root != slot.Hash{}
	inBounds := e.Offset >= 0 && e.Length > 0 && e.Offset <= maxOffset && e.Length <= maxOffset-e.Offset
	if e.Term.Validate() != nil || e.Term.IsTemporary() != (e.EndsS != 0) || e.Term.IsTemporary() && e.IsPacked() {
		return false
	} else if e.IsPacked() {
		return inBounds && e.Offset+e.Length <= MaxSize && (inFile || inVersion || e.isLocal())
	}
	return inBounds && inFile && e.Offset == 0
}

func (e Extent) isEmptyFile() bool {
	return e == Extent{File: merkle.Sum(nil), Root: e.Root, Term: e.Term, EndsS: e.EndsS} && e.Term.Validate() == nil && e.Term.IsTemporary() && e.EndsS != 0
}

// Stored returns the row's extents, or its [Row.Empty].
func (r Row) Stored() []Extent {
	if r.Empty != nil {
		return []Extent{*r.Empty}
	}
	return r.Extents
}

// Size returns the bytes in the row's file.
func (r Row) Size() (size int64) {
	for _, e := range r.Extents {
		size += e.Length
	}
	return size
}

// Validate returns why no listing may have the row, or nil.
func (r Row) Validate() error {
	switch {
	case len(r.Key) == 0 || len(r.Key) > MaxKey:
		return fmt.Errorf("a key has 1 to %d bytes, and not %d", MaxKey, len(r.Key))
	case r.Deleted && !r.equal(Row{Key: r.Key, Deleted: true}):
		return fmt.Errorf("key %.80q is deleted, and yet has content", r.Key)
	case len(r.Extents) > MaxExtents || r.Parts < 0 || r.Parts > MaxExtents:
		return fmt.Errorf("key %.80q has over %d parts", r.Key, MaxExtents)
	case slices.ContainsFunc(r.Extents, func(e Extent) bool { return !e.isValid() }), r.Empty != nil && (len(r.Extents) > 0 || !r.Empty.isEmptyFile()):
		return fmt.Errorf("key %.80q points at bytes that no file has", r.Key)
	case r.attributeBytes() > MaxAttributes || len(r.Meta) > maxMeta:
		return fmt.Errorf("key %.80q has over %d bytes of attributes, or over %d of them", r.Key, MaxAttributes, maxMeta)
	case !r.attributesAreText():
		return fmt.Errorf("key %.80q has an attribute that is not UTF-8", r.Key)
	}
	return nil
}

func (r Row) attributeBytes() int {
	size := len(r.ContentType) + len(r.Checksum)
	for name, value := range r.Meta {
		size += len(name) + len(value)
	}
	return size
}

func (r Row) attributesAreText() bool {
	for name, value := range r.Meta {
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			return false
		}
	}
	return utf8.ValidString(r.ContentType) && utf8.ValidString(r.Checksum)
}

func (r Row) equal(o Row) bool {
	return r.Key == o.Key && r.Deleted == o.Deleted && slices.Equal(r.Stored(), o.Stored()) && r.ModifiedNS == o.ModifiedNS &&
		r.MD5 == o.MD5 && r.Parts == o.Parts && r.ContentType == o.ContentType && maps.Equal(r.Meta, o.Meta) && r.Checksum == o.Checksum &&
		r.WrittenS == o.WrittenS && r.EarlierS == o.EarlierS
}

// Weight estimates the bytes that a row takes when encoded. Only writers use it, to decide where to cut.
func (r Row) Weight() int {
	const perRow, perExtent, perThirdHash, perTerm, perPair = 34, 82, 35, 10, 4
	weight := perRow + len(r.Key) + perExtent*len(r.Stored()) + r.attributeBytes() + perPair*len(r.Meta)
	for _, e := range r.Stored() {
		if e.IsPacked() && e.File != (slot.ContentID{}) && e.Root != (slot.Hash{}) {
			weight += perThirdHash
		} else if e.Term.IsTemporary() {
			weight += perTerm
		}
	}
	return weight
}

func weightOf(rows []Row) (weight int) {
	for _, r := range rows {
		weight += r.Weight()
	}
	return weight
}

// validateRows checks rows that have been decoded. None of their extents may still be local.
func validateRows(rows []Row) error {
	for i, r := range rows {
		if err := r.Validate(); err != nil {
			return invalid("%w", err)
		} else if i > 0 && rows[i-1].Key >= r.Key {
			return invalid("key %.80q is out of order", r.Key)
		} else if slices.ContainsFunc(r.Extents, Extent.isLocal) {
			return invalid("key %.80q does not say where its bytes are", r.Key)
		}
	}
	return nil
}

// search returns the index of the first row whose key is not below the given one.
func search(rows []Row, key Key) (i int, found bool) {
	return slices.BinarySearchFunc(rows, key, func(r Row, key Key) int { return strings.Compare(string(r.Key), string(key)) })
}

// overlay merges two sorted slices into a new one. Where both have a key, the newer row counts.
func overlay(older, newer []Row) []Row {
	merged := make([]Row, 0, len(older)+len(newer))
	for _, r := range newer {
		i, replaces := search(older, r.Key)
		merged, older = append(append(merged, older[:i]...), r), older[i:]
		if replaces {
			older = older[1:]
		}
	}
	return append(merged, older...)
}
