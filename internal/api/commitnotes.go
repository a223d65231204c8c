package api

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

var (
	// SaveCommitNote has a host sync a version's note beside the shelf that has the version.
	SaveCommitNote = rpc.Call[NoteToSave, rpc.None]{Path: "/v1/commit-note", From: identity.Operator, Class: rpc.Read, RequestLimit: rpc.SmallMessage}
	// ShowCommitNotes returns those of the wanted notes that a host has. The caller must check them.
	ShowCommitNotes = rpc.Call[NotesWanted, []slot.CommitNote]{Path: "/v1/commit-notes", Class: rpc.Read, ToRevoked: true}
)

// maxNotesWanted keeps a question and its answer within the usual limit of 64 KiB.
const maxNotesWanted = 512

// NoteToSave is the note of the version at an offset of a shelf.
type NoteToSave struct {
	Shelf  group.ShelfID   `cbor:"1,keyasint"`
	Offset int64           `cbor:"2,keyasint"`
	Note   slot.CommitNote `cbor:"3,keyasint"`
}

// NotesWanted names some versions on a shelf by their roots.
type NotesWanted struct {
	Shelf group.ShelfID `cbor:"1,keyasint"`
	Roots []slot.Hash   `cbor:"2,keyasint"`
}

// Signers has the key that signed each of some versions, by their roots.
type Signers map[slot.Hash]identity.ID

// Take reports whether a note is the true one of a version in s. If so it removes that version.
func (s Signers) Take(note slot.CommitNote, network identity.Network) bool {
	signer, wanted := s[note.Root()]
	if !wanted || !note.IsBy(signer, network) {
		return false
	}
	delete(s, note.Root())
	return true
}

// FindCommitNotes asks some of a group's sources at once, and returns the true notes, which it takes from wanted.
// It ends when it has them all, when every source has answered or failed, or with ctx.
func FindCommitNotes(ctx context.Context, c *rpc.Client, id group.ID, sources []Source, wanted Signers) (found []slot.CommitNote) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	roots := slices.SortedFunc(maps.Keys(wanted), func(a, b slot.Hash) int { return slices.Compare(a[:], b[:]) })
	var mu sync.Mutex
	take := func(notes []slot.CommitNote) {
		mu.Lock()
		defer mu.Unlock()
		for _, note := range notes {
			if wanted.Take(note, c.Self().Network()) {
				found = append(found, note)
			}
		}
		if len(wanted) == 0 {
			cancel()
		}
	}
	var calls guard.Group
	for _, source := range sources {
		calls.Go(func() {
			for some := range slices.Chunk(roots, maxNotesWanted) {
				notes, err := ShowCommitNotes.Do(ctx, c, source.Peer, NotesWanted{source.ShelfOf(id), some})
				if err != nil {
					return
				}
				take(notes)
			}
		})
	}
	calls.Wait()
	return found
}
