package sums

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	// Offset is where a read of a shelf finds its slot of the tag file. No shelf is that long.
	Offset = 1 << 47
	// MaxManifestSize has room for the longest packing list.
	MaxManifestSize = 1 << 20
	// FewestFiles is how many a sum must stand for to save bytes. It is as long as one slot's proof, and one of the slots gets that too.
	FewestFiles = 3
)

// Manifest describes a group's tag file. Each host keeps it with its slot of that file.
type Manifest struct {
	Group group.ID         `cbor:"1,keyasint"`
	Epoch identity.EpochID `cbor:"2,keyasint"`
	List  group.ListPrefix `cbor:"3,keyasint"` // of the packing list that the rows were taken from
	Entry slot.Entry       `cbor:"4,keyasint"` // of the tag file
	Rows  group.List       `cbor:"5,keyasint"` // see [Tagger.Rows]
}

// Validate reports whether the tag file could be that of the rows.
func (m Manifest) Validate() error {
	if m.Epoch == 0 || m.Entry.Kind != slot.File {
		return errors.New("tags need an epoch, and are a plain file")
	} else if err := m.Entry.Validate(); err != nil {
		return err
	} else if err := validateRows(m.Entry.Code, m.Rows); err != nil {
		return err
	}
	var stripes int64
	for _, row := range m.Rows {
		stripes += row.Entry.Layout().Stripes()
	}
	return checkTagFile(m.Entry, stripes)
}

func checkTagFile(tags slot.Entry, stripes int64) error {
	if want := (tagFile{tags.Code}).size(stripes); tags.Size != want {
		return fmt.Errorf("the tags of %d stripes have %d bytes, not %d", stripes, want, tags.Size)
	}
	return nil
}

// Tagging returns what the catalog records of the manifest.
func (m Manifest) Tagging() group.Tagging {
	sum := merkle.Sum(codec.MustMarshal(m))
	return group.Tagging{Epoch: m.Epoch, List: m.List, Files: len(m.Rows), Digest: group.TagsDigest(sum[:])}
}

// Saves reports whether a shelf's proofs are shorter with a sum of so many of its files. The others' proofs then always
// cover their heads, which makes each a third longer.
func Saves(summed, others int) bool { return summed >= FewestFiles+others/3 }
