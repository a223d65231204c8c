package slot

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

var (
	// ErrTooLarge means that a file has more than [MaxFileSize] bytes.
	ErrTooLarge = errors.New("file is larger than 4 GiB: split it")
	// ErrAbsent means that no slot has been completed at some position.
	ErrAbsent = errors.New("no slot there")
	// ErrDamaged means that bytes from a disk or a peer are not the ones that
	// were stored. Any other error from a read says nothing about them.
	ErrDamaged = errors.New("bytes do not match their hash")
)

// MaxFileSize is the size of the largest file that one entry holds, in bytes.
const MaxFileSize = 4 << 30

// Hash is a BLAKE3 digest.
type Hash [32]byte

// UnmarshalCBOR refuses bytes of another length.
func (h *Hash) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, h[:]) }

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error {
	b, err := hex.DecodeString(string(text))
	if err != nil || len(b) != len(h) {
		return fmt.Errorf("hash %.80q: want 64 hexadecimal digits", text)
	}
	*h = Hash(b)
	return nil
}

// Seed is the secret randomness of a challenge. It picks the cells.
type Seed [16]byte

// UnmarshalCBOR refuses bytes of another length.
func (s *Seed) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, s[:]) }

// Entry is what the catalog knows of a file, or of anything else that is stored as one.
type Entry struct {
	Kind Kind
	// Term is how long the file is kept. The root commits to it, so a temporary copy of some bytes is another entry
	// than a permanent one, though their slots have the same bodies. A version has none.
	Term settings.Term
	// Param is a part's start or a list's part size, both in stripes, or a version's number. A file has zero.
	Param uint64
	CID   ContentID
	Size  int64
	Code  erasure.Code
	Root  Hash // commits to the fields above, the file's tree and the n slot roots
}

const (
	// EntrySize is the length of an encoded entry.
	EntrySize = claimSize + merkle.HashSize
	// claimSize is the length of all but the root: the entry's kind, the code's kind, k, n and d, then
	// symbol, size and content ID. In all but a file, the upper half of the size's eight bytes is the parameter.
	claimSize = 5 + 4 + 8 + merkle.HashSize

	// fileByte begins the entry of a [File]. Any other kind is written as it is.
	fileByte    = 1
	rootPurpose = "holdfast root v1"

	// longVersionByte begins the entry of a [Version] whose number is above [MaxShortNumber]. The number's low 40 bits
	// then lie above the size, and its other 13 above the symbol, so that the entry is as long as any other.
	longVersionByte = 'W'
	longSizeBits    = 24
	// longSymbolBits is also where any other entry has its term.
	longSymbolBits = 32 - settings.TermBits
)

// Validate reports whether e could describe a file. Entries from peers must
// pass it before their layout is used.
func (e Entry) Validate() error {
	if e.Size < 0 {
		return fmt.Errorf("file of %d bytes", e.Size)
	}
	if e.Size > MaxFileSize {
		return ErrTooLarge
	}
	if e.Kind == Version && e.Term.IsTemporary() {
		return errors.New("a version of a name has no term")
	}
	return cmp.Or(e.validateKind(), e.Code.Validate(), e.Term.Validate())
}

// Append appends the [EntrySize] bytes that encode a valid entry.
func (e Entry) Append(dst []byte) []byte { return append(e.appendClaim(dst), e.Root[:]...) }

func (e Entry) appendClaim(dst []byte) []byte {
	c := e.Code
	kind, symbol, size := cmp.Or(byte(e.Kind), fileByte), uint32(c.Symbol)|uint32(e.Term)<<longSymbolBits, uint64(e.Size)|e.Param<<32
	if e.Kind == Version && e.Param > MaxShortNumber {
		kind, size = longVersionByte, uint64(e.Size)|e.Param<<longSizeBits
		symbol |= uint32(e.Param>>(64-longSizeBits)) << longSymbolBits
	}
	dst = append(dst, kind, byte(c.Kind), byte(c.K), byte(c.N), byte(c.D))
	dst = binary.LittleEndian.AppendUint32(dst, symbol)
	dst = binary.LittleEndian.AppendUint64(dst, size)
	return append(dst, e.CID[:]...)
}

// DecodeEntry is the inverse of [Entry.Append]. It returns only valid entries.
func DecodeEntry(b []byte) (Entry, error) {
	if len(b) != EntrySize {
		return Entry{}, fmt.Errorf("entry of %d bytes, not %d", len(b), EntrySize)
	}
	if !isKnownKind(b[0]) {
		return Entry{}, fmt.Errorf("entry of kind %d, which this version does not know", b[0])
	}
	e := entryOf(b)
	if err := e.Validate(); err != nil {
		return Entry{}, err
	}
	return e, nil
}

func isKnownKind(b byte) bool {
	return b == fileByte || Kind(b) == Part || Kind(b) == PartList || Kind(b) == Version || b == longVersionByte
}

func entryOf(b []byte) Entry {
	symbol := binary.LittleEndian.Uint32(b[5:])
	e := Entry{
		Term: settings.Term(symbol >> longSymbolBits),
		Code: erasure.Code{
			Kind: erasure.Kind(b[1]), K: int(b[2]), N: int(b[3]), D: int(b[4]),
			Symbol: int(symbol & (1<<longSymbolBits - 1)),
		},
		Size: int64(binary.LittleEndian.Uint64(b[9:])),
		CID:  ContentID(b[17:]),
		Root: Hash(b[claimSize:]),
	}
	switch b[0] {
	case fileByte:
	case longVersionByte:
		e.Kind, e.Param = Version, uint64(e.Size)>>longSizeBits|uint64(e.Term)<<(64-longSizeBits)
		e.Size, e.Term = e.Size&(1<<longSizeBits-1), settings.Permanent
		if e.Param <= MaxShortNumber { // It would be a second encoding of a short one.
			return Entry{}
		}
	default:
		e.Kind, e.Param, e.Size = Kind(b[0]), uint64(e.Size)>>32, int64(uint32(e.Size))
	}
	return e
}

// MarshalCBOR gives the bytes of [Entry.Append] as a byte string, so that an entry has
// one encoding, and its kind is in every message.
func (e Entry) MarshalCBOR() ([]byte, error) {
	var encoded [EntrySize]byte
	return codec.AppendBytes(make([]byte, 0, 2+EntrySize), e.Append(encoded[:0])), nil
}

// UnmarshalCBOR leaves an entry of an unknown kind zero, which fails [Entry.Validate].
// It returns no error for that, since the rest of the message may be of use.
func (e *Entry) UnmarshalCBOR(item []byte) error {
	var b codec.Borrowed
	err := b.UnmarshalCBOR(item)
	if *e = (Entry{}); len(b) == EntrySize && isKnownKind(b[0]) {
		*e = entryOf(b)
	}
	return err
}

// rootOver returns the root that e must have, given its slot roots end to end
// and the hash of the file's tree.
func (e Entry) rootOver(roots []byte, tree Hash) Hash {
	var buf [len(rootPurpose) + claimSize + 2*merkle.HashSize]byte
	rootsHash := merkle.Sum(roots)
	b := e.appendClaim(append(buf[:0], rootPurpose...))
	return merkle.Sum(append(append(b, rootsHash[:]...), tree[:]...))
}

func (e Entry) checkIndex(index int) error {
	if index < 0 || index >= e.Code.N {
		return fmt.Errorf("a file of %d slots has no slot %d", e.Code.N, index)
	}
	return nil
}
