package judge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// maxOpen bounds the challenges open on a host with an ordinary number of shelves. It is
// generous, so that a few stalled ones cannot shield the host's other shelves.
const maxOpen = 64

// mostOpen raises that bound for a host with so many shelves that it would not get through them
// in a period: to the turns of two beats, since rounds come at least that often.
func (h *Host) mostOpen(shelves int) int {
	return max(maxOpen, int(float64(shelves)*float64(2*h.deadline.Beat())/float64(h.period)))
}

// schedule is when each of a host's shelves is to be challenged.
type schedule struct {
	// shelves has those that the host held at the last round, in the catalog's order, and then any that have left with a challenge
	// open. A worker walks five million of them in each beat, so they lie side by side, and the walk looks none up.
	shelves   []shelf
	byID      []int32 // positions in shelves, by rising ID
	open      int
	listed    time.Duration // real; when shelves was last brought up to date
	through   time.Duration // real; see [Host.ProvedThrough]
	hurry     bool          // every shelf is to be challenged ahead of its turn
	urgent    bool          // and that is for something that the host did, so no keeper is too busy for it
	lastHurry time.Duration // real
	lagged    time.Duration // real; when the host last passed a challenge late
	heldUp    time.Duration // real; when the host was last seen to keep its challenges waiting
	lagging   bool          // and it has passed none promptly since
}

type shelf struct {
	id       group.ID
	asked    time.Duration // real
	due      time.Duration // real; when the challenge last asked fell due
	proved   time.Duration // real; zero if this keeper has not seen it
	covered  *[]int64      // the rising offsets of that proof, if the shelf could still gain files
	sound    time.Duration // real; it passed a proof at this time or later
	next     time.Duration // real; its first turn that no finished challenge covers
	slots    int           // when it was last due
	owed     bool          // it is to be challenged ahead of its turn
	void     bool          // its last challenge came to nothing
	bare     bool          // it had nothing to prove, when last asked
	open     bool
	unqueued bool // few other challenges were open when it was asked
	// inherited means that this keeper has yet to challenge the shelf, whose times come from
	// [Host.Resume].
	inherited bool
}

// shelf returns nil for one that is not known. The pointer holds until the next [Host.Due].
func (h *Host) shelf(id group.ID) *shelf {
	if at, found := h.search(id); found {
		return &h.shelves[h.byID[at]]
	}
	return nil
}

func (h *Host) search(id group.ID) (inByID int, found bool) {
	return slices.BinarySearchFunc(h.byID, id, func(at int32, id group.ID) int { return bytes.Compare(h.shelves[at].id[:], id[:]) })
}

// Resume carries on from another keeper's [Host.ProvedThrough], so that the turns
// which that keeper missed are due, and are seen to be late. It may be called
// again when a later time becomes known.
func (h *Host) Resume(through time.Duration) {
	h.through = max(h.through, through)
	for i := range h.shelves {
		if s := &h.shelves[i]; s.inherited {
			h.inherit(s)
		}
	}
}

// inherit dates a shelf by the last of its turns that is known to have been taken.
func (h *Host) inherit(s *shelf) {
	s.inherited, s.asked = true, h.through-1 // as a turn at that very time was not taken
	s.next = s.asked + h.untilTurn(s.id, s.asked)
	s.sound = s.next - h.period
}

// ProvedThrough returns a real time before which every turn of every shelf has
// been followed by a proof or by a recorded loss. It stands still whenever that
// work does, for whatever reason.
func (h *Host) ProvedThrough() time.Duration { return h.through }

// Hurry has all the host's shelves challenged ahead of their turn.
func (h *Host) Hurry() { h.hurry, h.urgent = true, true }

// HurryIfRoom is [Host.Hurry] for a host that has given no cause, and whose shelves this keeper has only yet to see. Thousands
// of hosts are so at once, and all their challenges together would make those late whose turn has come. See [Link.KeeperFull].
func (h *Host) HurryIfRoom() { h.hurry = true }

// Settled reports whether every shelf has been challenged to an outcome since the last
// [Host.Hurry].
func (h *Host) Settled() bool {
	for _, s := range h.shelves {
		if s.owed {
			return false
		}
	}
	return !h.hurry
}

// Due returns which of the host's shelves to challenge now. Call it once a beat, and call
// [Host.Close] for each shelf that it returns.
//
// Every shelf has its turn, a fixed point in the period, and those whose turn has come go first.
// Next come shelves that were hurried, starting with those whose turn a failed keeper may have
// missed. Last come shelves that had nothing to prove: a dead keeper's open group seems empty
// until it is sealed, and its files may by then be overdue.
func (h *Host) Due(now Time, held []group.ID) (ids []group.ID) {
	h.update(now, held)
	var due, owed, bare []waitingShelf
	var oldest time.Duration
	fresh := 0 // open, but not for so long that the host seems to be stalling
	from := now.Real - h.deadline.ProofBacklog()
	for i := range held {
		switch s := &h.shelves[i]; {
		case s.open:
			if oldest = max(oldest, now.Real-s.asked); now.Real-s.asked < h.deadline.Recheck() {
				fresh++
			}
		case h.untilTurn(s.id, s.asked) <= now.Real-s.asked:
			if due, s.due = append(due, waitingShelf{s, s.asked}), s.asked+h.untilTurn(s.id, s.asked); s.inherited {
				s.due = now.Real // The delay so far is not this keeper's.
			}
		case s.owed && (s.void || h.urgent || h.doubtAge > 0 || !h.link.KeeperFull):
			owed, s.due = append(owed, waitingShelf{s, h.untilTurn(s.id, from)}), now.Real
		case s.bare && now.Real-s.asked > h.deadline.Recheck():
			bare, s.due = append(bare, waitingShelf{shelf: s}), now.Real
		}
	}
	slices.SortFunc(owed, func(a, b waitingShelf) int { return cmp.Compare(a.rank, b.rank) })
	slices.SortFunc(due, func(a, b waitingShelf) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.next, b.next)) })
	room := min(h.window(now, len(held))-fresh, h.mostOpen(len(held))-h.open)
	pace := 0
	if oldest > h.deadline.Prompt() && !h.queueGrows(oldest) && !h.Silent(now) && !h.link.Storm {
		// The host is only late, which must not slow its challenges. They go a little faster than their turns come.
		pace = 1 + int(float64(len(held))*float64(h.deadline.Beat())/float64(h.period)*3/2)
	}
	// If the keeper is behind, that wait may be in its queue. Its lag must then grow with the missed turns, or it would never give up its work.
	if h.Silent(now) || oldest > h.deadline.Move() && !h.link.KeeperBehind {
		h.heldUp = now.Real
	}
	opened := h.admit(now, slices.Concat(due, owed, bare), room, pace)
	for _, s := range opened {
		ids, s.unqueued = append(ids, s.id), fresh+len(opened) <= narrowWindow(len(held))
	}
	return ids
}

// waitingShelf is one that could be challenged. Among those that wait for the same reason, the lowest rank goes first.
type waitingShelf struct {
	*shelf
	rank time.Duration
}

// admit opens the first of some challenges, while there is room in the window and the link can answer all that are open in a third
// of the grace. Up to pace of those that have been put off need only a free link.
func (h *Host) admit(now Time, waiting []waitingShelf, room, pace int) (opened []*shelf) {
	for _, w := range waiting {
		s, inWindow := w.shelf, len(opened) < room
		if !inWindow && (len(opened) >= pace || !h.putOff(now, s)) {
			continue
		}
		h.weigh(s)
		busy, takes := h.linkBusyFor(now), h.answerTime(s.slots)
		if free := busy < h.deadline.Prompt(); !free && (!inWindow || busy+takes > h.deadline.ChallengeLate()) {
			break
		}
		s.asked, s.open, s.inherited = now.Real, true, false
		h.open, h.openSlots, h.clearAt = h.open+1, h.openSlots+s.slots, now.Real+busy+takes
		opened = append(opened, s)
	}
	return opened
}

// putOff reports whether a shelf's turn came half a grace ago.
func (h *Host) putOff(now Time, s *shelf) bool {
	return now.Real-s.asked-h.untilTurn(s.id, s.asked) >= h.deadline.Recheck()
}

// window returns how many challenges may be open on the host at once, unless they have waited
// for half a grace. That wait counts against nobody.
func (h *Host) window(now Time, shelves int) int {
	// A slow host's answers share its link, so each further challenge makes all of them later.
	if now.Real-h.lagged < h.deadline.SlowFor() {
		return narrowWindow(shelves)
	}
	// A few stalled shelves must not shield the rest. But a host whose pings or last
	// answer have been late too is overloaded, and more would only make it worse.
	loaded := now.Real < h.lateUntil || h.lagging && now.Real-h.lagged < h.deadline.ProofBacklog()
	if now.Real-h.lastStall < h.deadline.Grace() && !loaded {
		return h.mostOpen(shelves)
	}
	return max(4, shelves/12)
}

func narrowWindow(shelves int) int { return max(2, shelves/48) }

// DueSince returns the real time since which an open challenge has been waiting for the keeper, and not for its host.
func (h *Host) DueSince(id group.ID) time.Duration { return max(h.shelf(id).due, h.heldUp) }

// update brings the list of shelves into line with the catalog's.
func (h *Host) update(now Time, held []group.ID) {
	if since := cmp.Or(h.listed, now.Real); len(h.shelves) == 0 || !h.begins(held) {
		h.relist(since, held)
	} else {
		h.extend(since, held[len(h.shelves):])
	}
	h.listed, h.through, h.allSlots, h.urgent = now.Real, now.Real, 0, h.urgent && !h.Settled()
	for i := range held {
		s := &h.shelves[i]
		s.owed, h.through, h.allSlots = s.owed || h.hurry, min(h.through, s.next), h.allSlots+s.slots
	}
	if h.hurry {
		h.hurry, h.lastHurry = false, now.Real
	}
}

// begins reports whether held begins with all the shelves, in their order.
func (h *Host) begins(held []group.ID) bool {
	if len(held) < len(h.shelves) {
		return false
	}
	for i := range h.shelves {
		if h.shelves[i].id != held[i] {
			return false
		}
	}
	return true
}

// extend is [Host.relist] for a host that has only gained shelves, as nearly all do every few beats of a storm.
func (h *Host) extend(since time.Duration, gained []group.ID) {
	if size := len(h.shelves) + len(gained); size > cap(h.shelves) { // Append would leave a quarter unused.
		h.shelves = append(make([]shelf, 0, size+size/64), h.shelves...)
	}
	for _, id := range gained {
		at, _ := h.search(id)
		h.byID, h.shelves = slices.Insert(h.byID, at, int32(len(h.shelves))), append(h.shelves, h.newShelf(id, since))
	}
}

func (h *Host) newShelf(id group.ID, since time.Duration) shelf {
	s := shelf{id: id, asked: since, sound: since, next: since + h.untilTurn(id, since)}
	if h.weigh(&s); h.listed == 0 && h.through != 0 {
		h.inherit(&s)
	}
	return s
}

// relist forgets the shelves that have left, unless a challenge is open. A new shelf has just passed
// its first proof, at the given time or later, and can wait for its turn.
func (h *Host) relist(since time.Duration, held []group.ID) {
	shelves := make([]shelf, len(held))
	for i, id := range held {
		if known := h.shelf(id); known != nil {
			shelves[i], known.open = *known, false // so that only those that have left are open in the old list
		} else {
			shelves[i] = h.newShelf(id, since)
		}
	}
	for _, s := range h.shelves {
		if s.open {
			shelves = append(shelves, s)
		}
	}
	h.shelves, h.byID = shelves, make([]int32, len(shelves))
	for i := range h.byID {
		h.byID[i] = int32(i)
	}
	slices.SortFunc(h.byID, func(a, b int32) int { return bytes.Compare(shelves[a].id[:], shelves[b].id[:]) })
}

// untilTurn returns how long after t the shelf's next turn comes.
func (h *Host) untilTurn(id group.ID, t time.Duration) time.Duration {
	// Group IDs are random already. The odd multiplier spreads one group's hosts.
	turn := time.Duration((binary.LittleEndian.Uint64(id[:]) + uint64(h.num)*0x9e3779b97f4a7c15) % uint64(h.period))
	return h.period - ((t-turn)%h.period+h.period)%h.period
}

// LastProof returns the real time at which the shelf last passed, or zero.
func (h *Host) LastProof(id group.ID) time.Duration {
	if s := h.shelf(id); s != nil {
		return s.proved
	}
	return 0
}

// Covers records which slots the proof that a shelf has just passed was of. Nil means all that it will ever have.
func (h *Host) Covers(id group.ID, offsets *[]int64) { h.shelf(id).covered = offsets }

// LastProofOf is [Host.LastProof] for one slot, which may have come later.
func (h *Host) LastProofOf(id group.ID, offset int64) time.Duration {
	if s := h.shelf(id); s != nil && s.covered != nil {
		if _, ok := slices.BinarySearch(*s.covered, offset); !ok {
			return 0
		}
	}
	return h.LastProof(id)
}

// LastSound returns the earliest real time at which the shelf can have been lost, or zero for an
// unknown shelf. Unlike [Host.LastProof], it counts other keepers' proofs.
func (h *Host) LastSound(id group.ID) time.Duration {
	if s := h.shelf(id); s != nil {
		return max(s.proved, s.sound)
	}
	return 0
}

// Challenge is the timer of one open challenge.
type Challenge struct {
	opened  Time
	absence time.Duration
}

// Open starts the timer of a challenge.
func (h *Host) Open(now Time) Challenge { return Challenge{now, h.Absence(now)} }

// Again reports whether to ask a challenge once more, beside an attempt that has
// hung since the given real time. After a silence its connection may be dead.
// Otherwise it is more likely queued, and a second would only queue behind it.
func (h *Host) Again(now Time, c Challenge, since time.Duration) bool {
	wait := h.deadline.ChallengeRepeat()
	if h.Absence(now) > c.absence && now.Real >= h.lateUntil {
		wait /= 2
	}
	return now.Real-since > wait
}

// Late reports whether a challenge has been open for so long that its seed should go into the
// catalog, so that another keeper would use the same seed.
func (h *Host) Late(now Time, c Challenge) bool { return h.overdue(now, c, h.deadline.ChallengeLate()) }

// Unanswered returns for how long a challenge has been waited for, in whole steps, and what follows for
// its seat. Earlier keepers had waited for some time before. Nothing that a host does or says
// stops this timer: its excuses bear only on [Host.Expired].
//
// Until it is past the grace, one keeper's wait counts only as far as the host has answered pings that were sent
// later. The next keeper must ask again, so keepers that never stay for a slow host's
// answer would otherwise add their waits up to its loss.
func (h *Host) Unanswered(now Time, c Challenge, before time.Duration) (time.Duration, group.Overdue) {
	opened := max(c.opened.Fair, h.excused)
	until := max(opened, h.answered)
	// A silence that no prober could test may be the keeper's own.
	tested := !h.Silent(now) || h.probed()
	if tested && now.Fair-opened >= h.deadline.AnswerLimit() {
		until = now.Fair
	}
	step := h.deadline.UnansweredStep()
	if before > 0 {
		step /= 3 // Keepers have changed, and each change loses what is left over.
	}
	switch wait := before + (until - opened).Truncate(step); {
	case wait+step/2 < h.deadline.ChallengeLate() && !h.NewToKeeper(now):
		return before, 0 // It is not worth a write yet.
	case wait+step/2 >= h.deadline.ReplaceAfter(): // A step may not divide it exactly.
		return wait, group.Replace
	case wait+step/2 >= h.deadline.Grace():
		return wait, group.Rebuild
	default:
		return wait, 0
	}
}

// Expired reports whether the host has had its grace to answer a challenge, and so is to blame.
func (h *Host) Expired(now Time, c Challenge) bool {
	return h.overdue(now, c, h.deadline.AnswerLimit())
}

// overdue holds only against a host that answers pings. Time in which the host was silent is
// forgiven, but only up to one grace, or it could avoid answering by coming and going.
func (h *Host) overdue(now Time, c Challenge, limit time.Duration) bool {
	forgiven := min(h.Absence(now)-c.absence, h.deadline.Grace())
	return !h.Silent(now) && now.Fair-max(c.opened.Fair, h.excused) >= limit+forgiven
}
