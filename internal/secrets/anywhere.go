package secrets

import (
	"bytes"
	"io"
	"slices"
)

// magicAt is where a tar's header has the letters "ustar".
const magicAt = 257

// Scan goes through the pieces of a file whose writer may yet replace some, or leave them out. It finds what a [Search] might then
// refuse: a key file at the start of a piece, or after a tar's header at any offset. A stranger can put such bytes in a block,
// so they are a reason to store a piece late, and never to refuse it. The zero value is ready for the first piece.
type Scan struct {
	start  *Search // from the start of a piece, while that is undecided
	member *Search // likewise from a header
	tail   []byte  // too short to be a header
	left   int64   // bytes to come of a key that was found

	// A member whose start lies in two pieces may be a key with a stray piece in its middle. So it is trusted only once a header follows it.
	cut      *Search
	cutBytes int  // of it so far
	withNext bool // a stray piece may have put the rest of a key into the next
}

// Undecided is as [Search.Undecided].
func (s *Scan) Undecided() (bytes int) {
	for _, search := range []*Search{s.start, s.member} {
		if search != nil {
			bytes = max(bytes, search.unjudged())
		}
	}
	return max(bytes, s.cutBytes)
}

// Next reports whether the next piece of the file of that name, or the undecided bytes before it, may have some of a key.
func (s *Scan) Next(name string, piece io.Reader) (found bool, _ error) {
	if s.start == nil {
		s.start = NewSearch(name)
	}
	if found, s.withNext = s.withNext, s.left > 0; s.member != nil && s.cut == nil {
		s.cut, s.cutBytes = s.member.Clone(), s.member.unjudged()
	}
	for buffer := make([]byte, blockSize+readSize); ; {
		kept := copy(buffer, s.tail)
		n, err := piece.Read(buffer[kept:])
		found, s.left = found || s.left > 0, max(s.left-int64(n), 0)
		if s.breaksAfterCut(buffer[kept : kept+n]) {
			found, s.withNext = true, true
		}
		_, atStart := s.follow(&s.start, buffer[kept:kept+n])
		if inMember := s.findMembers(buffer[:kept+n]); atStart || inMember {
			found = true
		}
		if err == io.EOF {
			return found, nil
		} else if err != nil {
			return found, err
		}
	}
}

// breaksAfterCut reports whether the next bytes show that the tar does not go on after the cut member. A long member is trusted, as it is no key.
func (s *Scan) breaksAfterCut(b []byte) (breaks bool) {
	for s.cut != nil && len(b) > 0 {
		n, wantsHeader := s.cut.step(len(b)), s.cut.stage == header
		_, _ = s.cut.Write(b[:n]) // A find ends the search.
		b, s.cutBytes = b[n:], s.cutBytes+n
		if breaks = s.cut.stage == over || s.cutBytes > 3*Window; breaks || s.cut.skip > Window || wantsHeader && s.cut.stage != header {
			s.cut, s.cutBytes = nil, 0
		}
	}
	return breaks
}

// step returns how many of some bytes lie before the end of the stretch.
func (s *Search) step(bytes int) int {
	return int(min(s.skip+int64(s.want-len(s.got)), int64(bytes)))
}

// findMembers judges the member after each header in b, which begins with the tail.
func (s *Scan) findMembers(b []byte) (found bool) {
	for {
		rest, isKey := s.follow(&s.member, b)
		if b, found = rest, found || isKey; len(b) < blockSize {
			s.tail = slices.Clone(b)
			return found
		} else if at := bytes.Index(b[magicAt:], []byte("ustar")); at < 0 || len(b)-at < blockSize {
			b = b[len(b)-blockSize+1:]
		} else if b = b[at:]; hasChecksum(b[:blockSize]) {
			s.member = &Search{stage: header, want: blockSize}
		} else {
			b = b[1:]
		}
	}
}

// follow gives a search, if there is one, the bytes that it needs to judge one file or member, and then forgets it.
// It trusts no header's size beyond that, as the rest of the member may be missing.
func (s *Scan) follow(under **Search, b []byte) (rest []byte, found bool) {
	for search := *under; search != nil && len(b) > 0; {
		n := search.step(len(b))
		size := max(search.restOfData()-int64(n), 0)
		if search.stage == fileStart {
			size = Window
		}
		_, err := search.Write(b[:n])
		if b, found = b[n:], err != nil; found {
			s.left = max(s.left, size-int64(len(b)))
		}
		isBetweenMembers := search.stage == header && len(search.got) == 0 && search.tar.nextName == ""
		if search.stage == over || search.skip >= blockSize || isBetweenMembers {
			search, *under = nil, nil
		}
	}
	return b, found
}
