package host

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// rebuildFrom has the host rebuild a shelf from a second host that holds it.
func (r *rig) rebuildFrom(s *shelftest.Shelf) error {
	source := r.neighbour()
	source.operator, source.asOperator = r.operator, r.asOperator
	copied := *s
	copied.Host = source.peer.ID
	source.want("", errOf(order(source, api.OpenShelf, copied.SignedLabel(1))))
	for _, sl := range s.Slots {
		source.want("", source.put(&copied, sl))
	}
	o := r.rebuildOrder(copied, source.peer)
	r.want("", errOf(order(r, api.Rebuild, o)))
	return errOf(order(r, api.AwaitRebuild, api.RebuildWait{Shelf: s.ID, Wait: time.Minute}))
}

// otherFiles returns other files for the same shelf, from offset zero on.
func otherFiles(s *shelftest.Shelf, sizes ...int64) *shelftest.Shelf {
	other := shelftest.New(s.Keeper, s.Host, sizes...)
	other.ID = s.ID
	return other
}

// Whatever a keeper's key signs and an operator sends, every proved slot can
// still be proved, also after a restart.
func TestNoOrderOrUploadHarmsAProvedSlot(t *testing.T) {
	for name, attack := range map[string]func(*rig, *shelftest.Shelf){
		"a short list":  func(r *rig, s *shelftest.Shelf) { r.want("", r.seal(s, 9, 0)) },
		"an empty list": func(r *rig, s *shelftest.Shelf) { r.want("", r.seal(s, 9)) },
		"a list of one empty file": func(r *rig, s *shelftest.Shelf) {
			r.want("", r.seal(otherFiles(s, 0), 9, 0))
		},
		"a rebuild of other files": func(r *rig, s *shelftest.Shelf) {
			r.rebuildFrom(otherFiles(s, 100_001, 200_001))
		},
		"an overlapping upload of no bytes": func(r *rig, s *shelftest.Shelf) {
			wide := otherFiles(s, 1_000_000).Slots[0]
			wide.Offset = slot.Align
			req := api.SlotUpload{Ticket: identity.Sign(r.keeper, r.ticket(s, wide)), Index: shelftest.Index}
			r.want(rpc.Conflict, errOf(api.PutSlot.Do(r.t.Context(), r.asOperator, r.peer, req, bytes.NewReader(nil), 0)))
		},
		"a discard": func(r *rig, s *shelftest.Shelf) { r.want("", r.discard(s, s.Slots[1])) },
		"the same upload again, and a discard": func(r *rig, s *shelftest.Shelf) {
			r.restart()
			r.put(s, s.Slots[1])
			r.want("", r.discard(s, s.Slots[1]))
		},
		"a whole upload inside a slot": func(r *rig, s *shelftest.Shelf) {
			inner := otherFiles(s, 10).Slots[0]
			inner.Offset = 2 * slot.Align
			r.want(rpc.Conflict, r.put(s, inner))
		},
	} {
		for _, state := range []string{"open", "sealed"} {
			t.Run(name+"/"+state, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, time.Hour)
				s := r.open(100_000, 100_000, 100_000)
				for _, sl := range s.Slots {
					r.want("", r.put(s, sl))
				}
				r.wantProofs(s, "+++-")
				if state == "sealed" {
					r.want("", r.seal(s, 2, 0, 1, 2))
				}
				attack(r, s)
				r.restart()
				if got := r.challenge(s); got[:3] != "+++" {
					t.Errorf("the slots now give %q", got)
				}
				for i := range s.Slots {
					if !r.locate(s, i).OK {
						t.Errorf("slot %d is damaged", i)
					}
				}
			})
		}
	}
}

func (r *rig) discard(s *shelftest.Shelf, sl shelftest.Slot) error {
	req := api.SlotUpload{Ticket: identity.Sign(r.keeper, r.ticket(s, sl)), Index: shelftest.Index}
	return errOf(api.DiscardSlot.Do(r.t.Context(), r.asOperator, r.peer, req))
}

func TestOnlyItsOwnOperatorDiscardsAnUpload(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000)
	r.want("", r.put(s, s.Slots[0]))
	r.want("", r.put(s, s.Slots[1]))
	r.want("", r.discard(s, s.Slots[0]))
	anothers := r.ticket(s, s.Slots[1])
	anothers.Operator = identity.ID{1}
	r.want(rpc.Denied, errOf(api.DiscardSlot.Do(t.Context(), r.asOperator, r.peer, api.SlotUpload{Ticket: identity.Sign(r.keeper, anothers), Index: shelftest.Index})))
	r.kill()
	r.restart()
	r.wantProofs(s, "-+-")
}

// The failure is what sends the seat to another host. A hole would be waited for.
func TestARebuildMakesWhatItCanAndFailsIfAPlaceIsTaken(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(10)
	r.want("", r.put(s, s.Slots[0]))
	r.wantProofs(s, "+-")
	other := otherFiles(s, 11, 12)
	r.want(rpc.Conflict, r.rebuildFrom(other))
	r.wantProofs(other, "!++")
	if d := must(order(r, api.Describe, s.ID)); !slices.Equal(d.Unlisted, s.List(0)) {
		t.Errorf("unlisted: %+v", d.Unlisted)
	}
}

func TestASealFreesWhatNobodyChallengedAndTheHostReportsTheRest(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000, 7000)
	r.want("", r.put(s, s.Slots[0]))
	r.want("", r.put(s, s.Slots[1]))
	r.wantProofs(s, "++--")
	r.want("", r.put(s, s.Slots[2]))
	r.want("", r.seal(s, 2, 0))

	d := must(order(r, api.Describe, s.ID))
	if !slices.Equal(d.Places, s.List(0)) || !slices.Equal(d.Unlisted, s.List(1)) {
		t.Errorf("%d slots are listed and %d unlisted, want one of each", len(d.Places), len(d.Unlisted))
	}
	if held := must(order(r, api.Inventory, api.InventoryRequest{})); len(held) != 1 || held[0].Unlisted != 1 {
		t.Errorf("inventory: %+v", held)
	}
	if got := r.challenge(s); got[:3] != "++-" {
		t.Errorf("the slots give %q", got)
	}
}

func TestASlotOfAnUnknownVersionOutlivesAFailedRebuild(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(100_000, 10)
	found := r.locate(s, 0)
	setVersion := func(digit byte) {
		f := must(os.OpenFile(found.File, os.O_RDWR, 0))
		defer f.Close()
		must(f.WriteAt([]byte{digit}, found.Offset-s.Slots[0].Entry.Layout().BodyAt()+int64(len("holdfast slot v"))))
	}
	setVersion('2')
	r.rebuildFrom(otherFiles(s, 100_001, 10))
	sh := must(r.host.store.Get(s.ID))
	defer sh.Close()
	if sl := s.Slots[0]; sh.Restore(sl.Place, sl.Head, sl.Spoiled().Write) == nil {
		t.Error("wrong bytes were taken")
	}
	setVersion('1')
	if got := r.challenge(s); got[0] != '+' {
		t.Errorf("the slot gives %q", got)
	}
}

// An operator leaves an upload unfinished. Inside it lies a sound slot of its own
// making, whose last page is the first of the next file's slot.
func TestASlotForgedInsideAnUploadIsNoSlot(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(2<<20, 5000)
	outer, honest := s.Slots[0], s.Slots[1]
	r.want("", r.put(s, honest))
	r.wantProofs(s, "-+-")
	honestAt := r.locate(s, 1).Offset - honest.Entry.Layout().BodyAt()

	head, body := slotEndingIn(s, "holdfast slot v1")
	image := &buffer{at: honestAt - outer.Entry.Layout().Span() + outer.Entry.Layout().BodyAt(), bytes: make([]byte, 300<<10)}
	if err := slot.Write(image, honestAt+slot.Align-head.Layout().Span(), head, shelftest.Index, bytes.NewReader(body)); err != nil {
		t.Fatal(err)
	}
	sh := must(r.host.store.Get(s.ID))
	defer sh.Close()
	upload, w := io.Pipe()
	defer w.Close()
	go func() { _ = sh.Put(group.List{outer.Place}, outer.Upload(upload)) }()
	must(w.Write(image.bytes))

	if d := must(order(r, api.Describe, s.ID)); !slices.Equal(d.Places, s.List(1)) {
		t.Errorf("described: %+v", d.Places)
	}

	// Nor is it proved, since it will be freed with the upload.
	forged := api.Challenge{Shelf: s.ID, Offsets: []int64{honest.Offset + slot.Align - head.Layout().Span()}}
	if answer := must(order(r, api.Prove, forged)); len(answer.Proofs[0]) > 0 {
		t.Error("the forged slot was proved")
	}
}

// slotEndingIn returns a slot a little shorter than the shelf's first. Its body is
// zeros, up to a last page that holds only the first bytes of tail.
func slotEndingIn(s *shelftest.Shelf, tail string) (slot.Head, []byte) {
	entry := s.Slots[0].Entry
	over := func() int64 { return (entry.Layout().BodyAt() + entry.Layout().Body()) % slot.Align }
	for entry.Size -= 64 << 10; over() == 0 || over() > int64(len(tail)); {
		entry.Size--
	}
	// Under this code, slot 1 is the second half of each stripe.
	layout, file := entry.Layout(), make([]byte, entry.Size)
	start, _, _, block := layout.Stripe(layout.Stripes() - 1)
	file = append(file[:start], make([]byte, 2*block)...)
	copy(file[int64(len(file))-over():], tail)
	var body []byte
	head := must(slot.Encode(s.Code, bytes.NewReader(file), int64(len(file)), func(blocks [][]byte) error {
		body = append(body, blocks[shelftest.Index]...)
		return nil
	}))
	return head, body
}

// buffer keeps what is written to one range of a shelf's file.
type buffer struct {
	at    int64
	bytes []byte
}

func (b *buffer) WriteAt(p []byte, at int64) (int, error) {
	if at-b.at < int64(len(b.bytes)) {
		copy(b.bytes[at-b.at:], p)
	}
	return len(p), nil
}
