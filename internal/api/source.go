package api

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Source is a host that is thought to have one of a group's shelves.
type Source struct {
	Index int      `cbor:"1,keyasint"`
	Peer  rpc.Peer `cbor:"2,keyasint"`
	// Doubtful sources are silent, slow or being replaced: ask them last.
	Doubtful bool `cbor:"3,keyasint,omitempty"`
	// Silent ones do not even answer their keeper, or are banned: they are a last resort.
	Silent bool `cbor:"4,keyasint,omitempty"`

	elsewhere *Elsewhere // set by [Pool], and never sent
}

// Elsewhere is a group that has some files with the same roots as those wanted, and so the same slots.
type Elsewhere struct {
	Group   group.ID   `cbor:"1,keyasint"`
	Offsets [][2]int64 `cbor:"2,keyasint"` // a wanted file's own, and that of its copy; the first ones rise
}

// OtherCopies are the copies that one group has of some wanted files, and that group's sources.
type OtherCopies struct {
	At      Elsewhere `cbor:"1,keyasint"`
	Sources []Source  `cbor:"2,keyasint"`
}

// Pool returns some sources, and after them those of other copies, which are doubtful. Any k
// different slots of a root give its file, whichever copies they belong to.
func Pool(own []Source, others []OtherCopies) []Source {
	pooled := slices.Clone(own)
	for _, other := range others {
		for _, source := range other.Sources {
			source.elsewhere, source.Doubtful = &other.At, true
			pooled = append(pooled, source)
		}
	}
	return pooled
}

// Pooled reports whether a source's shelf is of another copy than the one that is wanted.
func (s Source) Pooled() bool { return s.elsewhere != nil }

// ShelfOf returns the shelf to ask a source for, when files of a group are wanted.
func (s Source) ShelfOf(wanted group.ID) group.ShelfID {
	if s.elsewhere != nil {
		wanted = s.elsewhere.Group
	}
	return group.ShelfID{Group: wanted, Index: s.Index}
}

// OffsetOf returns where a source has the slot of the file that is wanted at an offset, unless it is of copies that omit that file.
func (s Source) OffsetOf(wanted int64) (_ int64, ok bool) {
	if s.elsewhere == nil {
		return wanted, true
	}
	pairs := s.elsewhere.Offsets
	if i, ok := slices.BinarySearchFunc(pairs, wanted, func(pair [2]int64, offset int64) int { return cmp.Compare(pair[0], offset) }); ok {
		return pairs[i][1], true
	}
	return 0, false
}

// Sources are most of a look-up's answer, and were two fifths of its cost until
// they were encoded by hand.
type Sources []Source

// MarshalCBOR gives the bytes of a []Source.
func (sources Sources) MarshalCBOR() ([]byte, error) {
	const usualSize = 64
	b := codec.AppendArray(make([]byte, 0, usualSize*len(sources)), len(sources))
	for _, s := range sources {
		b = s.appendCBOR(b)
	}
	return b, nil
}

func (s Source) appendCBOR(b []byte) []byte {
	fields := 2
	if s.Doubtful {
		fields++
	}
	if s.Silent {
		fields++
	}
	b = codec.AppendMap(b, fields)
	b = codec.AppendInt(codec.AppendInt(b, 1), s.Index)
	b = appendPeer(codec.AppendInt(b, 2), s.Peer)
	if s.Doubtful {
		b = codec.AppendBool(codec.AppendInt(b, 3), true)
	}
	if s.Silent {
		b = codec.AppendBool(codec.AppendInt(b, 4), true)
	}
	return b
}

func appendPeer(b []byte, p rpc.Peer) []byte {
	fields := 2
	if p.Alt != "" {
		fields++
	}
	if p.MinScope != rpc.NoScope {
		fields++
	}
	b = codec.AppendMap(b, fields)
	b = codec.AppendBytes(codec.AppendInt(b, 1), p.ID[:])
	b = codec.AppendString(codec.AppendInt(b, 2), p.Addr)
	if p.Alt != "" {
		b = codec.AppendString(codec.AppendInt(b, 3), p.Alt)
	}
	if p.MinScope != rpc.NoScope {
		b = codec.AppendInt(codec.AppendInt(b, 4), int(p.MinScope))
	}
	return b
}
