// Package tags keeps a host's slots of its groups' tag files, with which it answers a challenge with one sum: see package sums.
//
// Each lies in a sidecar beside its shelf: a checksum of 32 bytes, the length of the manifest as a u32, the manifest in
// CBOR, and at the next multiple of [slot.Align] an ordinary slot. Everything that is read from it is checked, so a sidecar that is
// damaged or deleted costs only Merkle proofs, until the keeper has it fetched again.
package tags

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const manifestAt = merkle.HashSize + 4

var errDamaged = errors.New("the sidecar is damaged")

// Sidecar is an open sidecar.
type Sidecar struct {
	sums.Manifest
	Slot *slot.Stored
	file *disk.Planned
}

// Close ends the use of the slot.
func (s *Sidecar) Close() error { return s.file.Close() }

// PlanAll has the slot read in one seek. A sum needs a few symbols of it for each of the shelf's slots.
func (s *Sidecar) PlanAll() {
	s.file.Plan(disk.Extent{From: s.Slot.BodyAt(), To: s.Slot.BodyAt() + s.Entry.Layout().Body()})
}

// encodeFront returns all that comes before the slot.
func encodeFront(m sums.Manifest) []byte {
	encoded := codec.MustMarshal(m)
	sum, front := merkle.Sum(encoded), make([]byte, slotAt(int64(len(encoded))))
	copy(front, binary.LittleEndian.AppendUint32(sum[:], uint32(len(encoded))))
	copy(front[manifestAt:], encoded)
	return front
}

func slotAt(manifestSize int64) int64 {
	return (manifestAt + manifestSize + slot.Align - 1) / slot.Align * slot.Align
}

func read(f *disk.Planned, id group.ShelfID) (*Sidecar, error) {
	f.Plan(disk.Extent{To: disk.LongRead})
	var start [manifestAt]byte
	if err := merkle.ReadAt(f, start[:], 0); err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(start[merkle.HashSize:]))
	if size > sums.MaxManifestSize {
		return nil, errDamaged
	}
	s, encoded := &Sidecar{file: f}, make([]byte, size)
	err := merkle.ReadAt(f, encoded, manifestAt)
	if err != nil {
		return nil, err
	} else if merkle.Sum(encoded) != slot.Hash(start[:]) || codec.Unmarshal(encoded, &s.Manifest) != nil {
		return nil, errDamaged
	} else if s.Slot, err = slot.Open(f, slotAt(size)); err != nil {
		return nil, err
	} else if s.Group != id.Group || s.Slot.Index != id.Index || s.Slot.Entry != s.Entry {
		return nil, errDamaged
	}
	return s, nil
}

// writer fills a new sidecar. It is a [gather.Shelf] of one slot.
type writer struct {
	api.Tags
	file disk.File
	at   int64 // of the slot
}

func (writer) Slot(int64) (*slot.Stored, error) { return nil, slot.ErrAbsent }

func (w writer) Restore(_ group.Place, head slot.Head, write func(body io.Writer) error) error {
	body, err := slot.Key{}.NewWriter(w.file, w.at, head, w.Index)
	if err != nil {
		return err
	} else if err := write(body); err != nil {
		return err
	}
	return body.Close()
}

// receive takes the slot's head and then its blocks, and checks them against the manifest.
func (w writer) receive(r io.Reader) error {
	head, err := slot.ReadHead(r, w.Manifest.Entry)
	if err != nil {
		return fmt.Errorf("tag file: %w", err)
	}
	return slot.Write(w.file, w.at, head, w.Index, r)
}
