package host

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func overwrite(file string, at, n int64) error {
	f := must(os.OpenFile(file, os.O_RDWR, 0))
	defer f.Close()
	old := make([]byte, n)
	must(f.ReadAt(old, at))
	for i := range old {
		old[i] ^= 0xff
	}
	return errOf(f.WriteAt(old, at))
}

func (r *rig) awaitDamage(s *shelftest.Shelf) {
	r.t.Helper()
	r.await("a report of damage", func() bool { return slices.Contains(r.reply().Damaged, s.ID) })
}

func TestHarmDoneBehindTheHostsBackIsAdmitted(t *testing.T) {
	r := newRig(t, time.Hour)
	for _, c := range []struct {
		want string
		harm func(middle shelf.Report) error
	}{
		{"+-++", func(m shelf.Report) error { return overwrite(m.File, m.Offset, m.Length) }},
		{"+--+", func(m shelf.Report) error { return os.Truncate(m.File, m.Offset) }},
		{"+++-", func(m shelf.Report) error { return overwrite(m.File, 0, 8192) }},
		{"----", func(m shelf.Report) error { return os.WriteFile(m.File, bytes.Repeat([]byte{1}, 1<<20), 0) }},
		{"not_found", func(m shelf.Report) error { return os.Remove(m.File) }},
	} {
		s := r.stock(5000, 300_000, 7000)
		r.wantProofs(s, "++++")
		held := must(r.host.store.Get(s.ID)) // as a slow reader would
		if err := c.harm(r.locate(s, 1)); err != nil {
			t.Fatal(err)
		}
		r.wantProofs(s, c.want)
		held.Close()
		if c.want != "not_found" {
			r.awaitDamage(s)
		}
	}
	r.restart()
	if got := must(order(r, api.Inventory, api.InventoryRequest{})); len(got) != 2 {
		t.Errorf("want the two shelves that have heads, got %v", got)
	}
}

func TestAPassingProblemAdmitsNothing(t *testing.T) {
	r, fsys := newRig(t, time.Hour), disktest.New()
	r.restartOn(fsys)
	s := r.stock(5000)
	fail := func(which disktest.Op, err error) {
		fsys.SetHook(func(op disktest.Op) error {
			if op == which {
				return err
			}
			return nil
		})
	}
	for op, err := range map[disktest.Op]error{disktest.Open: syscall.EMFILE, disktest.Read: syscall.ENOMEM} {
		fail(op, err)
		r.wantProofs(s, "unavailable")
		r.want(rpc.Unavailable, errOf(order(r, api.Inventory, api.InventoryRequest{})))
	}
	fsys.SetHook(nil)
	r.wantProofs(s, "++")
	if damaged := r.reply().Damaged; len(damaged) > 0 {
		t.Errorf("damaged: %v", damaged)
	}
}

func TestAnOversizedChallengeIsRefused(t *testing.T) {
	r := newRig(t, time.Hour)
	c := api.Challenge{Shelf: r.open().ID, Offsets: make([]int64, api.MaxChallenge+1)}
	r.want(rpc.Usage, errOf(order(r, api.Prove, c)))
}

func TestAChallengeIsAnsweredInTheFormThatItAsksFor(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(600_000)
	place := s.Slots[0].Place
	c := api.Challenge{Shelf: s.ID, Seed: slot.Seed{1}, Offsets: []int64{place.Offset}, List: true, ListDigest: true}
	for _, c.Form = range []slot.Form{slot.BodyOnly, slot.WithHead} {
		answer := must(order(r, api.Prove, c))
		roots, err := slot.AbridgedRoots(c.Form, s.ID.Index, c.Seed, []slot.Abridged{{Entry: &place.Entry, Offset: place.Offset, Proof: answer.Proofs[0]}})
		if err != nil || roots[0] != s.Slots[0].Head.Roots[s.ID.Index] || !bytes.Equal(answer.List, group.DigestList(group.List{place}.Encode(), c.Seed)) {
			t.Errorf("a wrong answer in form %d: %v", c.Form, err)
		}
	}
	c.Form++
	r.want(rpc.Usage, errOf(order(r, api.Prove, c)))
}

func TestTheScrubFindsOneRottenByteOnEveryShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 3*time.Millisecond) // A pass takes a second.
		var want []group.ShelfID
		for range 5 {
			s := r.stock(5000, 300_000)
			at := r.locate(s, 1)
			if err := overwrite(at.File, at.Offset+at.Length/2, 1); err != nil {
				t.Fatal(err)
			}
			want = append(want, s.ID)
		}
		r.stock(300_000)
		slices.SortFunc(want, group.ShelfID.Compare)
		r.await("the scrub", func() bool { return slices.Equal(r.reply().Damaged, want) })
	})
}

func TestTheScrubAndItsFindingsOutliveARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		var all []group.ShelfID
		for range 5 {
			s := r.stock(5000)
			at := r.locate(s, 0)
			if err := overwrite(at.File, at.Offset, 1); err != nil {
				t.Fatal(err)
			}
			all = append(all, s.ID)
		}
		slices.SortFunc(all, group.ShelfID.Compare)
		for _, scrubbed := range []int{2, 4, 5} { // A host that starts reads one shelf, and a third of them all.
			r.restart()
			time.Sleep(time.Second)
			if got := r.reply().Damaged; !slices.Equal(got, all[:scrubbed]) {
				t.Fatalf("the host reports %v, want %v", got, all[:scrubbed])
			}
		}
	})
}
