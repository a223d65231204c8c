package shelf

import (
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	// shelfFront is both copies of the head, and the log of a shelf of up to 90 slots.
	shelfFront = logAt + 2*logCopies*page
	// slotFront is read when a slot is opened. Under the default code it is the whole slot of a file of one
	// stripe, or all but the body for one of 100 MiB. It takes a hard disk a twentieth of the time of a seek.
	slotFront = 48 << 10
	// maxGap is the most unwanted bytes that are read between two slots, to spare a seek. A proof of a slot so short would take three.
	maxGap = disk.LongRead / 2
)

// Schedule has the shelf's reads wait for turns, and go by a plan, which begins with the fronts of the shelf and of the slots
// at some offsets. Those need not be trusted. Call it before any other use of s.
func (s *Shelf) Schedule(turns disk.Turns, offsets []int64) {
	s.file = disk.NewPlanned(s.file, turns)
	s.Plan(0, shelfFront)
	for len(offsets) > 0 {
		n := 1
		for n < len(offsets) && offsets[n] >= offsets[n-1] && offsets[n]-offsets[n-1] <= slotFront+maxGap {
			n++
		}
		if first, last := offsets[0], offsets[n-1]; validOffset(first) && validOffset(last) {
			s.Plan(SlotsAt+first, SlotsAt+last+slotFront)
		}
		offsets = offsets[n:]
	}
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
