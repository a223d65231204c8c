package shelf

import (
	"bytes"
	"errors"
	"io"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A shelf's file has four parts at fixed positions, so that no write to one can
// reach another:
//
//	head, twice | log of places | two areas for the packing list | slots
//
// The file is sparse, and each part takes only the pages that it uses.
const (
	page = slot.Align

	headCopies = 2
	headSize   = headCopies * page

	logAt     = headSize
	logPages  = 110 // 4,950 places, for a group of at most 4,096
	logCopies = 3

	listsAt   = logAt + logPages*logCopies*page
	listPages = (group.MaxListSize + page - 1) / page

	// SlotsAt is the position in a shelf's file of offset zero.
	SlotsAt = 2 << 20
	_       = uint(SlotsAt - (listsAt + 2*listPages*page)) // The parts before it must fit.

	maxOffset = 1 << 40 // far beyond any shelf, and far from overflowing
)

func validOffset(offset int64) bool { return offset >= 0 && offset <= maxOffset && offset%page == 0 }

func spanOf(p group.Place) int64 { return p.Entry.Layout().Span() }

func overlap(a, b group.Place) bool { return a.Offset < b.End() && b.Offset < a.End() }

// A page of the head or the log ends with the hash of the rest of it.
const digestAt = page - merkle.HashSize

func putDigest(p []byte) {
	digest := merkle.Sum(p[:digestAt])
	copy(p[digestAt:], digest[:])
}

func hasDigest(p []byte) bool {
	return len(p) == page && merkle.Sum(p[:digestAt]) == [merkle.HashSize]byte(p[digestAt:])
}

// isBlank reports whether the pages in a range of a file hold only zeros. Whether
// they are holes depends on the file system, and on how the file was last copied.
// A page that cannot be read is not blank.
func isBlank(f disk.File, at, length int64) (bool, error) {
	var buf []byte
	for end := at + length; ; at += int64(len(buf)) {
		next, err := f.NextData(at)
		if errors.Is(err, io.EOF) || err == nil && next >= end {
			return true, nil
		} else if err != nil {
			return false, err
		}
		// Data mostly shows in its first page. Long reads are for long runs of zeros.
		at = next / page * page
		buf = make([]byte, min(end-at, int64(max(page, min(4*len(buf), 1<<20)))))
		if _, err := f.ReadAt(buf, at); disk.IsBroken(err) {
			return false, nil
		} else if err != nil && err != io.EOF {
			return false, err
		}
		if !isZeros(buf) {
			return false, nil
		}
	}
}

func isZeros(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }
