package host

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// addVersion uploads the next version of a name to a shelf, and returns its true note.
func (r *rig) addVersion(s *shelftest.Shelf) api.NoteToSave {
	var body []byte
	statement := slot.Name{Owner: r.operator.ID(), Label: "n"}.Version(uint64(len(s.Slots)))
	head := must(slot.EncodeVersion(r.operator, statement, s.Code, strings.NewReader("x"), 1, slot.AsBlocks(s.Code, func(blocks [][]byte) error {
		body = slices.Clone(blocks[shelftest.Index])
		return nil
	})))
	place := group.Place{Offset: s.Slots[len(s.Slots)-1].End(), Entry: head.Entry}
	s.Slots = append(s.Slots, shelftest.Slot{Place: place, Head: head, Body: body})
	r.want("", r.put(s, s.Slots[len(s.Slots)-1]))
	return api.NoteToSave{Shelf: s.ID, Offset: place.Offset, Note: slot.SignCommit(r.operator, head.Root)}
}

func (r *rig) saveNote(req api.NoteToSave) error {
	return errOf(api.SaveCommitNote.Do(r.t.Context(), r.asOperator, r.peer, req))
}

// wantNotes asks a host for the notes of all of a shelf's slots.
func (r *rig) wantNotes(s *shelftest.Shelf, want ...slot.CommitNote) {
	r.t.Helper()
	req := api.NotesWanted{Shelf: s.ID}
	for _, sl := range s.Slots {
		req.Roots = append(req.Roots, sl.Entry.Root)
	}
	if got := must(order(r, api.ShowCommitNotes, req)); !slices.Equal(got, want) {
		r.t.Errorf("the host shows %d notes, which are not the %d that it should", len(got), len(want))
	}
}

func TestAHostSavesOnlyTheSignersNoteOfAVersionThatItHasAndOnlyOnce(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000)
	r.want("", r.put(s, s.Slots[0]))
	good := r.addVersion(s)
	r.want(rpc.NotFound, r.saveNote(api.NoteToSave{Shelf: s.ID, Offset: good.Offset, Note: slot.SignCommit(r.network.Operator(), good.Note.Root())}))
	r.want(rpc.NotFound, r.saveNote(api.NoteToSave{Shelf: s.ID, Note: slot.SignCommit(r.operator, s.Slots[0].Entry.Root)}))
	r.want(rpc.NotFound, r.saveNote(api.NoteToSave{Shelf: s.ID, Offset: -1, Note: good.Note}))
	r.wantNotes(s)
	r.want("", r.saveNote(good))
	r.want("", r.saveNote(good))
	r.wantNotes(s, good.Note)
}

func TestANoteFollowsOneThatWasCutShort(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000)
	first, second := r.addVersion(s), r.addVersion(s)
	r.want("", disk.WriteFile(disk.Dir(r.cfg.DataDir), notesName(s.ID), append(first.Note[:], second.Note[:40]...)))
	r.want("", r.saveNote(second))
	r.wantNotes(s, first.Note, second.Note)
}

func TestNotesOutlastAPowerCutAndGoWithTheirShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, fsys := newRig(t, time.Hour), disktest.New()
		r.restartOn(fsys)
		s := r.open(5000)
		saved := r.addVersion(s)
		r.want("", r.saveNote(saved))
		fsys = fsys.Crash(nil)
		r.restartOn(fsys)
		time.Sleep(time.Hour)
		r.wantNotes(s, saved.Note)

		r.want("", fsys.Remove(strings.Replace(notesName(s.ID), notesSuffix, ".shelf", 1)))
		time.Sleep(time.Hour)
		r.wantNotes(s)
	})
}

// B1052. Copies would push other operators' notes past the part of the file that is read.
func TestANoteThatIsSentManyTimesAtOnceIsSavedOnce(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000)
	var want []slot.CommitNote
	for range 20 {
		req := r.addVersion(s)
		var calls sync.WaitGroup
		for range confirmsAtOnce {
			calls.Go(func() { r.want("", r.saveNote(req)) })
		}
		calls.Wait()
		want = append(want, req.Note)
	}
	r.wantNotes(s, want...)
}
