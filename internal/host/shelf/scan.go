package shelf

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

var errUnreadable = fmt.Errorf("%w, or may be: a page that cannot be read could begin any slot", ErrTaken)

// tolerance says where in a logged place an unreadable page is assumed to belong to that place. The
// assumption has a risk: the error may pass, and the page turn out to begin another slot.
type tolerance bool

const (
	unreadableAtStart  tolerance = false // enough to repair a slot that has lost its header
	unreadableAnywhere tolerance = true  // for what changes no byte
)

// scan returns the shelf's places, by rising offset: those of the headers that this
// host has written, and the logged places that none of those overlaps. So a log that is
// old or lost hides no slot, and only names those that lack a header.
//
// It reads one page of each slot that has a header, and all other data.
func (s *Shelf) scan(t tolerance) (group.List, error) {
	l, err := s.log()
	if err != nil {
		return nil, err
	}
	logged := l.places()
	var found group.List
	for offset := int64(0); ; {
		at, err := s.file.NextData(SlotsAt + offset)
		if errors.Is(err, io.EOF) {
			return withPlaces(slices.Clone(logged), found), nil
		} else if err != nil {
			return nil, err
		}
		offset = (at - SlotsAt) / page * page
		switch stored, err := s.slotsIn(s.file).at(offset); {
		case err == nil:
			found = append(found, group.Place{Offset: offset, Entry: stored.Entry})
			offset = found[len(found)-1].End()
		case !IsLoss(err):
			return nil, err
		case disk.IsBroken(err) && (l.partial || !t.excuses(logged, offset)):
			return nil, errUnreadable
		default:
			offset += page
		}
	}
}

func (t tolerance) excuses(logged group.List, offset int64) bool {
	from, to := overlapRange(logged, offset, offset+page)
	return from < to && (t == unreadableAnywhere || logged[from].Offset == offset)
}

// checkedLog returns the log, corrected by a scan. One is enough for each reading of
// the log, since all that is written afterwards is logged in it.
func (s *Shelf) checkedLog() (*placeLog, error) {
	l, err := s.log()
	if err != nil {
		return nil, err
	}
	l.checking.Lock()
	defer l.checking.Unlock()
	if !l.checked {
		places, err := s.scan(unreadableAtStart)
		if err != nil {
			return nil, err
		}
		l.current.Store(&places)
		l.checked = true
	}
	return l, nil
}

// HidesFiles reports whether an error of the disk keeps [Shelf.Describe] and [Shelf.Unlisted] from naming more places than those that they gave.
func (s *Shelf) HidesFiles(named, unlisted group.List) bool {
	r := &errorRecorder{file: s.file}
	if head, listed, err := readPlaces(r, s.ID); head.Sealed() && err == nil {
		return len(named) < len(listed)
	} else if head.Sealed() {
		kept, err := s.Unlisted()
		return r.broken != nil && (err != nil || len(unlisted) < len(kept))
	} else if err != nil {
		return r.broken != nil
	}
	l, err := s.log()
	return err == nil && slices.ContainsFunc(l.places().Without(named), func(p group.Place) bool {
		return disk.IsBroken(s.slotsIn(s.file).verify(p))
	})
}
