package shelf

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	// maxSlack is kept back from new slots, under the limit and on the disk,
	// so that a full host can still seal and repair. It is a dozen full packing
	// lists, or a thousand short ones.
	maxSlack = 4 << 20

	// fullFor is how long the disk counts as full after a write found no room, whatever its figure for free
	// space. That figure ignores quotas.
	fullFor = 5 * time.Second

	noLimit = math.MaxInt64 / 2
)

// Free returns how many more bytes of slots the store would take. The trash
// counts as free once it has had its first day, unless it is needed. On a shared disk it leaves out
// what the others keep for repairs, but any of them may use that for its own.
func (s *Store) Free() int64 {
	onDisk := s.space.diskFree()
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	trash, keep := s.space.trash.totals(), s.space.keep
	onDisk += trash.reclaimable
	onDisk = max(onDisk-keep.ByOthers, min(onDisk, maxSlack+keep.Bytes)) - trash.reclaimable
	return max(0, s.space.room(onDisk, trash, forSlots)+trash.reclaimable)
}

// FreeOnDisk returns how many more bytes of slots the disk would take, from all the stores on it together.
func (s *Store) FreeOnDisk() int64 { return max(0, s.space.diskFree()-maxSlack) }

// Keep is the room that a store keeps for repairs. It is empty space and never trash, which gives way
// only while the keepers answer. Rebuilds may take all of it.
type Keep struct {
	Bytes    int64 // that uploads must leave empty
	ByOthers int64 // more of the disk, which they must leave for other stores on it
	Extra    int64 // more that old trash gives up, for hosts that lack their own. Uploads may take it
}

// KeepForRepairs takes effect on uploads at once, and on the trash at the next [Store.EmptyTrash].
func (s *Store) KeepForRepairs(k Keep) {
	sane := func(bytes int64) int64 { return min(max(0, bytes), noLimit/4) }
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	s.space.keep = Keep{sane(k.Bytes), sane(k.ByOthers), sane(k.Extra)}
}

// NoHoles reports whether the store takes no new slots because it has a limit, and its disk has
// no sparse files. A write there also fills the gap before it, for which no room was reserved.
func (s *Store) NoHoles() bool {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	return s.space.noHoles
}

// testHoles finds out whether the limit can be kept, unless that is known. A disk that is
// full or failing cannot say, and is tested again before the next shelf is made.
func (s *space) testHoles() {
	s.reserving.Lock()
	defer s.reserving.Unlock()
	if !s.untested {
		return
	}
	if holes, err := disk.HasHoles(s.fs); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.untested, s.noHoles = false, !holes
	}
}

// Used returns the bytes of disk that the shelves take, without the trash.
func (s *Store) Used() int64 {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	return s.space.used
}

// SizeOf returns the bytes of disk that a shelf takes, in the trash if it is nowhere else.
func (s *Store) SizeOf(id group.ShelfID) int64 {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	size, held := s.space.sizes[id]
	for _, f := range s.space.trash.oldestFirst() {
		if !held && f.isShelf(id) {
			size = f.size
		}
	}
	return size
}

// Surplus returns the shelves that must go for the rest, and the slack, to fit a
// lowered limit. The answer stays the same as they go, in whatever order.
func (s *Store) Surplus() (cut group.Cut) {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	excess := s.space.used - (s.space.limit - s.space.slack())
	if s.space.overdraft == 0 || excess <= 0 {
		s.space.overdraft = 0
		return 0
	}
	byCut := func(a, b group.ShelfID) int { return cmp.Compare(group.CutAfter(a.Group), group.CutAfter(b.Group)) }
	for _, id := range slices.SortedFunc(maps.Keys(s.space.sizes), byCut) {
		if cut, excess = group.CutAfter(id.Group), excess-s.space.sizes[id]; excess <= 0 {
			break
		}
	}
	return cut
}

// LastLimit returns the limit to give as [Options.LastLimit] at the next start. A
// lowered one counts only once the trash has given way to it.
func (s *Store) LastLimit() int64 {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	if s.space.loweredBy > 0 {
		return s.space.loweredFrom
	}
	return s.space.limit
}

// OverLoweredLimit reports whether the trash has yet to give way to a lowered limit.
func (s *Store) OverLoweredLimit() bool { return s.LastLimit() != s.space.limit }

// noteExcess handles a store that is over its limit when it is opened. That alone takes nothing from the
// trash, since a keeper's orders can overshoot a limit. The trash gives way only if the volunteer has
// lowered the limit, and by no more than the difference.
func (s *space) noteExcess(lastLimit int64) {
	if over := s.used - s.limit; over > 0 {
		s.overdraft = over + maxSlack
	}
	if over := s.total() - s.limit; over > 0 && s.limit < lastLimit {
		s.loweredFrom, s.loweredBy = lastLimit, min(over, lastLimit-s.limit)+s.slack()
	}
}

// total returns what the whole folder takes.
func (s *space) total() int64 { return s.used + s.inSidecars + s.trash.totals().bytes + s.others }

// yieldToLoweredLimit removes the oldest file of the trash, whatever its age, if a
// lowered limit still wants room.
func (s *space) yieldToLoweredLimit() (removed bool) {
	s.reserving.Lock()
	defer s.reserving.Unlock()
	s.mu.Lock()
	if s.total() <= s.limit {
		s.loweredBy = 0
	}
	wanted := s.loweredBy > 0
	s.mu.Unlock()
	if !wanted {
		return false
	}
	size, removed := s.trash.giveWay(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loweredBy -= size
	return removed
}

// yieldToRepairs removes the oldest file of the trash that is past its day and of no use, if the room that is kept for repairs is not all empty.
func (s *space) yieldToRepairs() (removed bool) {
	s.reserving.Lock()
	defer s.reserving.Unlock()
	onDisk := s.diskFree()
	s.mu.Lock()
	wanted := !s.noHoles && s.room(onDisk, s.trash.totals(), forUploads) < s.keep.Extra
	s.mu.Unlock()
	if wanted {
		if _, removed = s.trash.removeOldest(1, false); removed {
			s.forgetFull()
		}
	}
	return removed
}

// need is what room is wanted for.
type need uint8

const (
	forSlots   need = iota
	forUploads      // as for slots, but leaves what is kept for repairs
	forUpkeep       // may use the slack
)

// space accounts for the disk. It counts what the file system says that each file takes, so sparse ranges
// are free and whatever a crash left behind is not.
type space struct {
	fs    disk.FS
	limit int64
	trash *trash

	hasReserve bool // see [Options.Reserve]

	// reserving is held while the trash is emptied, which is too slow for mu.
	reserving sync.Mutex
	untested  bool // for holes, though there is a limit

	mu         sync.Mutex
	sizes      map[group.ShelfID]int64
	used       int64 // the sum of sizes
	others     int64 // the host's own files, as they were at the start
	sidecars   map[group.ShelfID]int64
	inSidecars int64 // the sum of those
	reserved   int64 // for writes under way
	keep       Keep
	fullUntil  time.Time
	noHoles    bool
	// overdraft is how far upkeep may go over a lowered limit, until the surplus
	// has moved. Without it no shelf could be sealed, and all would have to move.
	overdraft int64
	// loweredBy is how many more bytes the trash must give up early, because the limit
	// was lowered from loweredFrom. Nothing adds to it, so what is stored meanwhile
	// cannot push more shelves out of the trash.
	loweredBy, loweredFrom int64
}

func newSpace(fsys disk.FS, opts Options) *space {
	t := &trash{fs: fsys, deadline: opts.Deadline, needed: opts.Needed, useful: opts.Useful, recheck: opts.Recheck}
	none := func(group.ShelfID) bool { return false }
	if t.needed == nil {
		t.needed = none
	}
	if t.useful == nil {
		t.useful = none
	}
	if t.deadline == nil {
		t.deadline = func() settings.Deadline { return settings.DefaultDeadline }
	}
	return &space{fs: fsys, limit: cmp.Or(opts.Space, noLimit), untested: opts.Space > 0, trash: t, hasReserve: opts.Reserve, sizes: map[group.ShelfID]int64{}, sidecars: map[group.ShelfID]int64{}}
}

// reserve sets n bytes aside, removing old trash if it must. The caller records what it has written, and
// then calls release.
func (s *space) reserve(n int64, need need) (release func(), err error) {
	s.reserving.Lock()
	defer s.reserving.Unlock()
	for {
		taken, hopeless := s.take(n, need)
		if taken {
			return func() { s.release(n) }, nil
		} else if hopeless {
			return nil, ErrFull
		} else if _, removed := s.trash.giveWay(1); !removed {
			return nil, ErrFull
		}
		s.forgetFull()
	}
}

// reserveAfresh is [space.reserve], but finds out again what is needed before any trash goes.
// That may take seconds, so the caller must hold no lock.
func (s *space) reserveAfresh(n int64, need need) (release func(), err error) {
	if taken, hopeless := s.take(n, need); taken {
		return func() { s.release(n) }, nil
	} else if !hopeless && s.trash.recheck != nil {
		s.trash.recheck()
	}
	return s.reserve(n, need)
}

// take reserves n bytes if they are free. If not, it says whether there would be
// too few even without the trash that may give way.
func (s *space) take(n int64, need need) (taken, hopeless bool) {
	if n == 0 {
		return true, false
	}
	onDisk := s.diskFree()
	s.mu.Lock()
	defer s.mu.Unlock()
	trash := s.trash.totals()
	if room := s.room(onDisk, trash, need); room < n {
		return false, room+trash.reclaimable < n
	}
	s.reserved += n
	return true, false
}

func (s *space) release(n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserved -= n
}

// room returns the bytes that a need could take without emptying the trash.
func (s *space) room(onDisk int64, trash trashTotals, need need) int64 {
	if need != forUpkeep && s.noHoles {
		return -trash.reclaimable // Emptying it would not help.
	}
	underLimit := s.limit - s.used - s.inSidecars - trash.bytes
	if need != forUpkeep {
		underLimit -= s.slack()
		onDisk -= maxSlack
		if time.Now().Before(s.fullUntil) {
			onDisk = min(onDisk, 0)
		}
	} else if underLimit += s.overdraft; s.hasReserve {
		underLimit -= batchRoom(minBatchPages)
	}
	if need == forUploads {
		underLimit, onDisk = underLimit-s.keep.Bytes, onDisk-s.keep.Bytes-s.keep.ByOthers
	}
	return min(underLimit, onDisk) - s.reserved
}

// forUpkeep returns the bytes that upkeep could take now, without emptying the trash.
func (s *space) forUpkeep() int64 {
	onDisk := s.diskFree()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.room(onDisk, s.trash.totals(), forUpkeep)
}

func (s *space) slack() int64 { return min(maxSlack, s.limit/8) }

// diskFree returns the disk's free bytes, or zero if the disk cannot say.
func (s *space) diskFree() int64 {
	free, err := s.fs.Free()
	if err != nil {
		return 0
	}
	return free
}

// noticeFull takes note if err says that the disk is full, and returns it.
func (s *space) noticeFull(err error) error {
	if disk.IsFull(err) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.fullUntil = time.Now().Add(fullFor)
	}
	return err
}

func (s *space) forgetFull() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fullUntil = time.Time{}
}

func (s *space) set(id group.ShelfID, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used += size - s.sizes[id]
	s.sizes[id] = size
}

func (s *space) remove(id group.ShelfID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used -= s.sizes[id]
	delete(s.sizes, id)
}

func (s *space) shelves() []group.ShelfID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.sizes))
}

func (s *space) shelvesOf(id group.ID) (held []group.ShelfID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shelf := range s.sizes {
		if shelf.Group == id {
			held = append(held, shelf)
		}
	}
	return held
}
