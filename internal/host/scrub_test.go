package host

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestAKeeperCanHaveAShelfScrubbedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour) // The host's own scrub is ten minutes off.
		sealed, open := r.stock(1<<20), r.open(1<<20+1)
		r.want("", r.put(open, open.Slots[0]))
		r.rot(sealed, 0)
		r.rot(open, 0)
		r.want(rpc.Denied, errOf(api.ScrubShelf.Do(t.Context(), r.asOperator, r.peer, sealed.ID)))
		must(order(r, api.ScrubShelf, open.ID))
		must(order(r, api.ScrubShelf, sealed.ID))
		r.awaitDamage(sealed)
		r.want("", r.seal(open, 2, 0))
		r.awaitDamage(open)
	})
}

func TestAHostKnowsOnlyOfScrubsThatFoundASlotWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.open(5000, 6000, 7000, 8000)
		since := func(i int) (time.Duration, error) {
			return api.SinceScrub.Do(t.Context(), r.asOperator, r.peer, api.SlotOnShelf{Shelf: s.ID, Offset: s.Slots[i].Offset})
		}
		want := func(when string, known ...int) {
			t.Helper()
			for i := range s.Slots {
				age, err := since(i)
				if (err == nil) != slices.Contains(known, i) || err == nil && (age-time.Minute).Abs() > time.Second {
					t.Errorf("%s, slot %d was read %v ago: %v", when, i, age, err)
				}
			}
		}
		for _, i := range []int{0, 2, 3} {
			r.want("", r.put(s, s.Slots[i]))
		}
		want("before any scrub")
		r.rot(s, 2)
		// The host's own first round comes at a random time, and its next ten minutes later.
		for end := time.Now().Add(time.Hour); time.Now().Before(end); time.Sleep(10 * time.Second) {
			if _, err := since(0); err == nil {
				break
			}
		}
		time.Sleep(time.Minute)
		must(order(r, api.ScrubShelf, s.ID))
		time.Sleep(time.Minute)
		r.want("", r.put(s, s.Slots[1]))
		want("a minute after one", 0, 3)
	})
}

// rotUnread has a slot lose a byte just after its scrub, and nobody reads it. It fails if a deadline passes before that is found.
func rotUnread(t *testing.T, deadline settings.Deadline, size int64, after time.Duration) error {
	r := newRig(t, time.Duration(deadline))
	s := r.stock(size)
	time.Sleep(deadline.Grace() + after)
	r.rot(s, 0)

	missed := errors.New("a deadline of challenges has passed, and the host reports no damage")
	for seed := range byte(2) { // A period is two thirds of a deadline.
		answer := must(order(r, api.Prove, api.Challenge{Shelf: s.ID, Seed: slot.Seed{seed}, Offsets: []int64{0}}))
		time.Sleep(time.Duration(deadline) / 2)
		if len(answer.Proofs[0]) == 0 || slices.Contains(r.reply().Damaged, s.ID) {
			missed = nil
		}
	}
	return missed
}

func TestOneRottenByteIsFoundWithinADeadline(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := rotUnread(t, settings.Deadline(time.Minute), 8<<20, 5*time.Second); err != nil {
			t.Error(err)
		}
	})
}

// This host holds more than it can read in a deadline, as one with over 3 GB does by default.
func TestOneRottenByteOnALargeHostIsFoundWithinADeadline(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		knownbug.Shows(t, "B18", rotUnread(t, settings.Deadline(3*time.Second), 24<<20, time.Second))
	})
}

func TestAHostAtTheTargetScrubsDailyAndAnyHostWeekly(t *testing.T) {
	const d, day = settings.Deadline(30 * time.Minute), 24 * time.Hour
	for used, want := range map[int64]time.Duration{0: 15 * time.Minute, 1.5e9: 15 * time.Minute, 150e9: day, 1e18: 7 * day} {
		if got := scrubPass(d, used).Round(time.Second); got != want {
			t.Errorf("%d bytes take %v, want %v", used, got, want)
		}
	}
}

// crash is [rig.restart] without the state that a host saves as it stops.
func (r *rig) crash() {
	fsys := disk.Dir(r.cfg.DataDir)
	saved, _ := disk.ReadFile(fsys, stateFile, maxStateSize)
	r.stop()
	r.want("", disk.WriteFile(fsys, stateFile, saved))
	r.start(fsys)
}

// lastOf stocks some shelves, and returns the one that a scrub reads last.
func (r *rig) lastOf(shelves int, size int64) *shelftest.Shelf {
	var all []*shelftest.Shelf
	for range shelves {
		all = append(all, r.stock(size))
	}
	return slices.MaxFunc(all, func(a, b *shelftest.Shelf) int { return a.ID.Compare(b.ID) })
}

func TestAHostThatNeverRunsForAGraceStillScrubsEveryShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.lastOf(12, 5000)
		r.rot(s, 0)
		for range 3 { // which is less than a pass
			r.crash()
			time.Sleep(9 * time.Minute)
		}
		if !slices.Contains(r.reply().Damaged, s.ID) {
			t.Error("the host reports no damage")
		}
	})
}

func TestAnOrderedScrubOutlastsARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.lastOf(4, 4<<20) // It takes an eighth of a second to scrub, and is not due as the host starts.
		r.rot(s, 0)
		must(order(r, api.ScrubShelf, s.ID))
		time.Sleep(time.Millisecond)
		r.crash()
		r.awaitDamage(s)
		time.Sleep(time.Second)
		if left := r.host.state.get().Ordered; len(left) > 0 {
			t.Errorf("%v are still to be scrubbed", left)
		}
	})
}
