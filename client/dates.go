package client

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// A row is dated before its version is committed, which in a mirror may be hours before, and a resume brings back rows with their old dates.
// So no date in a row shows since when a key has had it. What does is that a client has seen it in a version.

// UnchangedSince reports whether it is certain that the key has had no other object since a date, taken to the second. It is so for a date
// that only this object has had as its Modified or [Object.Written], which a reader can have learned only from it.
// It is so too for any date after this client first saw the object, by [Snapshot.Stat].
func (o Object) UnchangedSince(date time.Time) bool {
	if isOwn := date.Unix() == o.Modified.Unix() || date.Unix() == o.Written().Unix(); isOwn && !o.SharesDate(date) {
		return true
	} else if o.seenS == 0 {
		return date.Unix() > time.Now().Unix()
	}
	return date.Unix() > o.seenS
}

// maxSightings is how many rows a client remembers at least. Twice as many take about 5 MB.
const maxSightings = 1 << 16

// sightings has when a client first saw each of the rows that it has looked up lately. To forget one only makes it less sure. The zero value is empty.
type sightings struct {
	mu            sync.Mutex
	recent, older map[sightingID]int64 // Unix times
}

// sightingID tells a row from any other that its key has had, and from the same row after a resume.
type sightingID [16]byte

func sightingOf(v *names.Version, o Object) sightingID {
	text := fmt.Appendf(nil, "%v %d %q %d %d %d %x", v.Name, v.Ref.Number/slot.ResumeStep, o.Key, o.Modified.UnixNano(), o.writtenS, o.earlierS, o.MD5)
	sum := sha256.Sum256(text)
	return sightingID(sum[:len(sightingID{})])
}

// first returns when a row was first seen, or zero.
func (s *sightings) first(id sightingID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.recent[id], s.older[id])
}

// note records that a row is in a committed version now, and returns when it was first seen.
func (s *sightings) note(id sightingID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	seenS := max(s.recent[id], s.older[id])
	if seenS == 0 {
		seenS = time.Now().Unix()
	}
	if s.recent == nil || len(s.recent) >= maxSightings {
		s.recent, s.older = map[sightingID]int64{}, s.recent
	}
	s.recent[id] = seenS
	return seenS
}
