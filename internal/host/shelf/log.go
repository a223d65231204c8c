package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	logMagic      = "holdfast log v1"
	placesAt      = len(logMagic) + 1 // after their number
	placesPerPage = (digestAt - placesAt) / group.PlaceSize
)

var errLogFull = fmt.Errorf("%w in the shelf's log of places", ErrFull)

// placeLog records which file's slot is at which place. It identifies a slot whose header is unwritten or
// lost, and saves an inventory from reading headers. Where it disagrees with a header, the header wins: see
// [Shelf.scan]. A place is logged before any byte of its slot is written. The log only grows: a place
// cancels any earlier one that it overlaps.
//
// A place becomes durable with the sync of its slot, so the last page is rewritten while other slots depend
// on it. That is why each page has three copies: one that is synced, one that may be being synced, and one
// to write to. Of a page's intact copies, the longest counts.
type placeLog struct {
	current atomic.Pointer[group.List] // by rising offset; never changed in place
	partial bool                       // a copy of a page could not be read, so a place may have been cancelled

	checking sync.Mutex
	checked  bool // current has been corrected by a scan

	// unsynced means that the file must be synced before a place is logged, for one of two reasons. If bytes
	// have been freed, a power cut could bring back a header that overlaps the new slot. If the log has just
	// been read, a killed host may have left two copies of a page only in the page cache.
	unsynced atomic.Bool

	pages []logPage // guarded by Shelf.order
}

type logPage struct {
	places group.List
	counts [logCopies]int // how many of them each copy has

	written bool   // by this process, and if so:
	copy    int    // which copy last,
	round   uint64 // and after how many syncs had begun
}

func logCopyAt(number, copy int) int64 { return logAt + int64(number*logCopies+copy)*page }

func encodeLogPage(places group.List) []byte {
	p := make([]byte, page)
	copy(p, logMagic)
	p[len(logMagic)] = byte(len(places))
	copy(p[placesAt:], places.Encode())
	putDigest(p)
	return p
}

// countOf returns how many places a copy of a page says that it has.
func countOf(p []byte) int {
	if count := int(p[len(logMagic)]); bytes.HasPrefix(p, []byte(logMagic)) && count <= placesPerPage {
		return count
	}
	return 0
}

// decodeLogPage returns no places unless p is whole.
func decodeLogPage(p []byte) group.List {
	count := countOf(p)
	if count == 0 || !hasDigest(p) {
		return nil
	}
	places := make(group.List, 0, count)
	for encoded := range slices.Chunk(p[placesAt:][:count*group.PlaceSize], group.PlaceSize) {
		place, err := group.DecodePlace(encoded)
		if err != nil || !validOffset(place.Offset) {
			return nil
		}
		places = append(places, place)
	}
	return places
}

// readLogCopies reads the copies of a page into buf. What is lost reads as zeros.
func readLogCopies(r io.ReaderAt, buf *[logCopies][page]byte, number int) (unreadable bool, _ error) {
	for c := range buf {
		clear(buf[c][:])
		if _, err := r.ReadAt(buf[c][:], logCopyAt(number, c)); disk.IsBroken(err) {
			unreadable = true
		} else if err != nil && !IsLoss(err) {
			return false, err
		}
	}
	return unreadable, nil
}

// longestCopy checks no more copies than it must, since every challenge reads the log.
func longestCopy(copies *[logCopies][page]byte) (pg logPage) {
	for c := range copies {
		pg.counts[c] = countOf(copies[c][:])
	}
	for pg.places == nil && slices.Max(pg.counts[:]) > 0 {
		c := slices.Index(pg.counts[:], slices.Max(pg.counts[:]))
		pg.places = decodeLogPage(copies[c][:])
		pg.counts[c] = len(pg.places)
	}
	return pg
}

// readLog needs no head, and passes over pages that have no whole copy.
func readLog(f disk.File) (*placeLog, error) {
	l, copies := new(placeLog), new([logCopies][page]byte)
	for number := 0; ; number++ {
		at, err := f.NextData(logCopyAt(number, 0))
		if errors.Is(err, io.EOF) || err == nil && at >= listsAt {
			break
		} else if err != nil {
			return nil, err
		}
		number = int(at-logAt) / (logCopies * page)
		unreadable, err := readLogCopies(f, copies, number)
		if err != nil {
			return nil, err
		}
		l.partial = l.partial || unreadable
		if pg := longestCopy(copies); len(pg.places) > 0 {
			l.pages = append(append(l.pages, make([]logPage, number-len(l.pages))...), pg)
		}
	}
	l.current.Store(new(l.written()))
	l.unsynced.Store(len(l.pages) > 0)
	return l, nil
}

// written returns the places as the log's pages give them, without a scan's corrections.
func (l *placeLog) written() group.List {
	places := make(group.List, 0, len(l.pages)*placesPerPage)
	for _, pg := range l.pages {
		places = withPlaces(places, pg.places)
	}
	return places
}

// places returns the places that have not been cancelled, by rising offset.
func (l *placeLog) places() group.List { return *l.current.Load() }

// add takes in some rising places. Most lie past all others, and can be appended without
// a copy, since no reader looks beyond the end of the list that it has.
func (l *placeLog) add(places group.List) {
	list := l.places()
	if n := len(list); n > 0 && list[n-1].End() > places[0].Offset {
		list = slices.Clone(list)
	}
	l.current.Store(new(withPlaces(list, places)))
}

// overlapping returns the places of a sorted list that p overlaps.
func overlapping(list group.List, p group.Place) group.List {
	from, to := overlapRange(list, p.Offset, p.End())
	return list[from:to]
}

func overlapRange(list group.List, start, end int64) (from, to int) {
	from = sort.Search(len(list), func(i int) bool { return list[i].End() > start })
	return from, sort.Search(len(list), func(i int) bool { return list[i].Offset >= end })
}

// withPlaces adds places to a sorted list, each instead of any that it overlaps.
func withPlaces(list, places group.List) group.List {
	for _, p := range places {
		if n := len(list); n == 0 || list[n-1].End() <= p.Offset {
			list = append(list, p) // as most are
		} else {
			from, to := overlapRange(list, p.Offset, p.End())
			list = slices.Replace(list, from, to, p)
		}
	}
	return list
}

// log returns the shelf's log, which is read once for all who have it open.
func (s *Shelf) log() (*placeLog, error) {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	if s.placeLog == nil {
		l, err := readLog(s.file)
		if err != nil {
			return nil, err
		} else if err := s.linked(); err != nil {
			return nil, err // The others may have another file of this name open.
		}
		s.placeLog = l
	}
	return s.placeLog, nil
}

func (sh *shared) forgetLog() {
	sh.logMu.Lock()
	defer sh.logMu.Unlock()
	sh.placeLog = nil
}

// logPlaces appends to the log, and leaves the sync to the caller, who holds s.order.
func (s *Shelf) logPlaces(l *placeLog, places group.List) error {
	if len(places) > 0 && l.unsynced.Swap(false) {
		if err := s.sync(); err != nil {
			return err
		}
	}
	for len(places) > 0 {
		if n := len(l.pages); n == 0 || len(l.pages[n-1].places) == placesPerPage {
			if err := s.addLogPage(l); err != nil {
				return err
			}
		}
		number := len(l.pages) - 1
		pg := &l.pages[number]
		added := places[:min(len(places), placesPerPage-len(pg.places))]
		if err := s.writeLogPage(pg, number, slices.Concat(pg.places, added)); err != nil {
			return err
		}
		l.add(added)
		s.store.index.forget(s.ID)
		s.store.summaries.forget(s.ID)
		places = places[len(added):]
	}
	return nil
}

// addLogPage begins a page of the log. It also takes a page of disk for the packing
// list, which has room for as many places. So a shelf can be sealed even if
// something else has filled the disk by then.
func (s *Shelf) addLogPage(l *placeLog) error {
	number := len(l.pages)
	if number == logPages {
		return errLogFull
	}
	release, err := s.store.space.reserve((logCopies+1)*page, forUpkeep)
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()
	if number < listPages {
		at := listAt(0) + int64(number)*page
		blank, err := isBlank(s.file, at, page)
		if blank { // Not with zeros, which a copy of the file might turn into a hole.
			_, err = s.file.WriteAt(bytes.Repeat([]byte{0xff}, page), at)
		}
		if err != nil {
			return s.store.space.noticeFull(err)
		}
	}
	l.pages = append(l.pages, logPage{})
	return nil
}

// writeLogPage writes a page of the log. It reuses the copy that it last wrote, unless a sync has begun
// since. Then it takes the oldest copy.
func (s *Shelf) writeLogPage(pg *logPage, number int, places group.List) error {
	encoded := encodeLogPage(places)
	return s.syncer.between(func(round uint64) error {
		if !pg.written || pg.round != round {
			pg.written, pg.round = true, round
			pg.copy = slices.Index(pg.counts[:], slices.Min(pg.counts[:]))
		}
		if _, err := s.file.WriteAt(encoded, logCopyAt(number, pg.copy)); err != nil {
			pg.counts[pg.copy] = 0
			return s.store.space.noticeFull(err)
		}
		pg.places, pg.counts[pg.copy] = places, len(places)
		return nil
	})
}

// repairLog logs any slots that a scan has found it to lack, and sees that each page has
// two whole copies. On a full disk that waits for the next scrub. The caller holds
// s.order.
func (s *Shelf) repairLog() error {
	l, err := s.log()
	if err != nil {
		return err
	}
	holding(&l.checking, func() { err = s.logPlaces(l, l.places().Without(l.written())) })
	for range 2 { // A page that has lost every copy needs two.
		if err == nil {
			err = s.copyLogPages(l)
		}
	}
	if errors.Is(err, ErrFull) || disk.IsFull(err) {
		return nil
	}
	return err
}

// copyLogPages writes one more copy of each page that has fewer than two, and syncs.
func (s *Shelf) copyLogPages(l *placeLog) error {
	var short []int
	copies := new([logCopies][page]byte)
	for number := range l.pages {
		if _, err := readLogCopies(s.file, copies, number); err != nil {
			return err
		}
		pg, whole := &l.pages[number], 0
		for c := range copies {
			if pg.counts[c] = len(decodeLogPage(copies[c][:])); pg.counts[c] == len(pg.places) {
				whole++
			}
		}
		if whole < 2 && len(pg.places) > 0 {
			short = append(short, number)
		}
	}
	if len(short) == 0 {
		return nil
	}
	defer s.measure()
	if err := s.sync(); err != nil {
		return err
	}
	for _, number := range short {
		pg := &l.pages[number]
		if err := s.writeLogPage(pg, number, pg.places); err != nil {
			return err
		}
	}
	return s.sync()
}
