package secrets

import (
	"io"
	"math"
	"slices"
)

// Window is how many of a file's first bytes are judged. No more than that are ever undecided.
const Window = 64 << 10

// readSize bytes are read at a time from a file that is searched throughout. They are still in the core's cache when they are searched.
const readSize = 256 << 10

// Search follows one file through its bytes, in order. It is a run of *stretches*: the file's start, and then, if that is a
// tar's header, each header and each member's start. A stretch is collected and judged, and what lies between two is passed over.
//
// The zero value is the search of a file that may be anything: it is over, and has found nothing.
type Search struct {
	stage stage
	name  string  // of the file, or of the member at hand
	want  int     // the length of the stretch
	got   []byte  // of the stretch
	skip  int64   // bytes before the stretch
	at    int64   // bytes that have been passed over or collected
	ends  []int64 // of the members that are tars themselves, and that the stretch is in
	tar   tarState
	found *Found

	own  *Own   // nil if there are none to look for, or the file has ended
	tail []byte // the last [Seam] bytes, in which one of those may begin
}

// stage is what the next stretch is.
type stage int

const (
	over stage = iota
	fileStart
	header
	sparseMap
	longName
	paxRecords
	memberStart
)

// NewSearch begins a search. The name has slashes, and is empty if the file has none.
func NewSearch(name string) *Search { return &Search{stage: fileStart, name: name, want: blockSize} }

// With has a new search also look through all of the file for a client's own secrets, unless those are nil. It returns s.
func (s *Search) With(own *Own) *Search {
	s.own = own
	return s
}

// Clone returns a search that goes on from the same place.
func (s *Search) Clone() *Search {
	clone := *s
	clone.got, clone.ends, clone.tail = slices.Clone(s.got), slices.Clone(s.ends), slices.Clone(s.tail)
	return &clone
}

// IsClear reports whether the file is no secret, whatever bytes follow.
func (s *Search) IsClear() bool { return s.NeedsOnlySeams() && s.own == nil }

// NeedsOnlySeams reports whether the file's kind is no secret, whatever bytes follow. A piece that some search
// has been through may then be written as just its first and last [Seam] bytes.
func (s *Search) NeedsOnlySeams() bool { return s.stage == over && s.found == nil }

// Undecided returns how many of the last bytes written may yet prove to be a secret's. Those before them may be published,
// unless there has been an error.
func (s *Search) Undecided() int { return max(s.unjudged(), len(s.tail)) }

// unjudged returns how many bytes have been collected of the start of a file or member.
func (s *Search) unjudged() int {
	if s.stage == fileStart || s.stage == memberStart {
		return len(s.got)
	}
	return 0
}

// Write searches the file's next bytes. Its only error is a [*Found].
func (s *Search) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && s.stage != over; {
		skipped := min(s.skip, int64(len(rest)))
		s.skip, rest = s.skip-skipped, rest[skipped:]
		taken := min(s.want-len(s.got), len(rest))
		s.at += skipped + int64(taken)
		if s.got, rest = append(s.got, rest[:taken]...), rest[taken:]; len(s.got) == s.want {
			s.judgeStretch()
		}
	}
	if s.own != nil && s.found == nil {
		s.lookForOwn(p)
	}
	return len(p), s.err()
}

// WriteFrom is [Search.Write] for the first size bytes of r. It reads only those that are to be judged, unless it looks for [Own] secrets.
func (s *Search) WriteFrom(r io.ReaderAt, size int64) error {
	var buffer []byte
	for at := int64(0); s.found == nil && !s.IsClear(); {
		skipped := min(s.skip, size-at)
		if s.own != nil {
			skipped = 0
		}
		if s.skip, s.at, at = s.skip-skipped, s.at+skipped, at+skipped; at == size {
			break
		}
		length := int64(s.want - len(s.got))
		if s.own != nil {
			length = readSize
		} else if s.stage != fileStart {
			length = max(length, 16*blockSize) // One read then has a header and its member's start, or several small members.
		}
		length = min(length, size-at)
		buffer = slices.Grow(buffer[:0], int(length))[:length]
		if n, err := r.ReadAt(buffer, at); n < len(buffer) {
			return err
		}
		_, _ = s.Write(buffer) // A find ends the loop.
		at += length
	}
	return s.err()
}

// End judges what is undecided, now that the file has no more bytes. Its only error is a [*Found].
func (s *Search) End() error {
	if s.unjudged() > 0 {
		s.judgeStart()
	}
	s.own, s.tail = nil, nil
	s.expect(over, 0, 0)
	return s.err()
}

func (s *Search) err() error {
	if s.found == nil {
		return nil
	}
	return s.found
}

// expect sets the next stretch. One that does not fit in the member that it is in gives way to the header after that member.
func (s *Search) expect(next stage, after int64, length int) {
	for next != over && after+int64(length) > s.room() {
		next, after, length = header, s.room(), blockSize
		s.ends, s.tar = s.ends[:len(s.ends)-1], tarState{}
	}
	s.stage, s.skip, s.want, s.got = next, after, length, s.got[:0]
	if next == over {
		s.got = nil
	}
}

// room returns how many bytes are left of the innermost member that is a tar.
func (s *Search) room() int64 {
	if len(s.ends) == 0 {
		return math.MaxInt64
	}
	return s.ends[len(s.ends)-1] - s.at
}

func (s *Search) judgeStretch() {
	switch {
	case s.stage != fileStart && s.stage != memberStart:
		s.readTar()
	case s.stage == fileStart && s.want == blockSize && beginsTar(s.got):
		s.readHeader()
	case s.want == blockSize && s.beginsInnerTar():
		s.ends = append(s.ends, s.at+min(s.restOfData(), s.room()))
		s.readHeader()
	case s.want == blockSize && s.startLength() > blockSize && needsWindow(s.got):
		s.want = s.startLength()
	default:
		s.judgeStart()
	}
}

// startLength returns the most bytes that may be judged of the file or member at hand.
func (s *Search) startLength() int {
	if s.stage == memberStart {
		return len(s.got) + int(min(min(s.tar.size, Window)-int64(len(s.got)), s.room()))
	}
	return Window
}

func (s *Search) judgeStart() {
	switch kind := kindOf(s.name, s.got); {
	case kind != "":
		if s.found = (&Found{Kind: kind}); s.stage == memberStart {
			s.found.Member = s.name
		}
		s.expect(over, 0, 0)
	case s.stage == memberStart:
		s.expectHeader()
	default:
		s.expect(over, 0, 0)
	}
}
