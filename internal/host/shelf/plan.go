package shelf

import (
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	// shortLog is the log of a shelf of up to 90 slots. It is written after the head, so it seldom lies beside that on the disk.
	shortLog = 2 * logCopies * page
	// slotFront is read when a slot is opened. Under the default code it is the whole slot of a file of one
	// stripe, or all but the body for one of 100 MiB. It takes a hard disk a twentieth of the time of a seek.
	slotFront = 48 << 10
	// maxGap is the most unwanted bytes that are read between two slots, to spare a seek. A proof of a slot so short would take three.
	maxGap = disk.LongRead / 2
)

// Schedule has the shelf's reads wait for turns, and go by a plan, which begins with the head and the log. Call it before any other use of s.
func (s *Shelf) Schedule(turns disk.Turns) {
	s.file = disk.NewPlanned(s.file, turns)
	s.Plan(0, headSize)
	s.Plan(logAt, logAt+shortLog)
}

// AllowSweeps is [disk.Planned.AllowSweeps]. It does nothing without [Shelf.Schedule].
func (s *Shelf) AllowSweeps(turns disk.Turns) {
	if f, ok := s.file.(*disk.Planned); ok {
		f.AllowSweeps(turns)
	}
}

// PlanSlots plans to read, in few seeks, the fronts of the slots at some offsets, and short slots whole.
// The offsets need not be trusted. The ranges that more gives for the ith of them, from that slot's start, are read too.
func (s *Shelf) PlanSlots(offsets []int64, more func(i int) []merkle.Range) {
	var wanted []disk.Extent
	for i, offset := range offsets {
		if !validOffset(offset) {
			continue
		}
		at, length := SlotsAt+offset, int64(slotFront)
		if i+1 < len(offsets) && offsets[i+1] > offset && offsets[i+1]-offset <= slotFront+maxGap {
			length = offsets[i+1] - offset
		}
		wanted = append(wanted, disk.Extent{From: at, To: at + length})
		for _, r := range more(i) {
			wanted = append(wanted, disk.Extent{From: at + r.From, To: at + r.To})
		}
	}
	for _, e := range disk.Merge(wanted) {
		s.Plan(e.From, e.To)
	}
}

// PlanProofs is [Shelf.PlanSlots] with the cells that a seed picks, as far as the packing list tells where those lie.
func (s *Shelf) PlanProofs(offsets []int64, seed slot.Seed) {
	_, places, _ := readPlaces(s.file, s.ID) // The proofs will meet any error.
	s.PlanSlots(offsets, func(i int) []merkle.Range {
		if p, ok := places.At(offsets[i]); ok && spanOf(p) > slotFront {
			return slot.ProofExtents(p.Entry, s.ID.Index, seed, p.Offset)
		}
		return nil
	})
}

// Plan is [disk.Planned.Plan], for a range of the shelf's file. It does nothing without [Shelf.Schedule].
func (s *Shelf) Plan(from, to int64) {
	if f, ok := s.file.(*disk.Planned); ok {
		f.Plan(disk.Extent{From: from, To: to})
	}
}

// openPlanned opens a slot, and plans to read its trees together.
func (s *Shelf) openPlanned(ss slots, offset int64) (*slot.Stored, error) {
	stored, err := ss.at(offset)
	if rest := SlotsAt + offset + slotFront; err == nil && stored.BodyAt() > rest {
		s.Plan(rest, stored.BodyAt())
	}
	return stored, err
}
