package host

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A version of a name has a [slot.CommitNote] once it is committed. Its writer gives that to the version's
// hosts, a host that has rebuilt the version gets it from the others, and anyone may ask for it.

// maxRebuiltShelves may wait for their notes. Any more go without, and their groups' other hosts still have them.
const maxRebuiltShelves = 256

// rebuiltShelf is a shelf that has been rebuilt with some versions on it.
type rebuiltShelf struct {
	id       group.ShelfID
	versions group.List
	sources  []api.Source
}

func (h *Host) saveCommitNote(ctx context.Context, from rpc.Caller, req api.NoteToSave) (rpc.None, error) {
	return rpc.None{}, h.confirms.do(ctx, from.ID, func() error {
		signers, err := h.signersAt(req.Shelf, group.List{{Offset: req.Offset}})
		if err != nil {
			return refusal(err)
		} else if signer, ok := signers[req.Note.Root()]; !ok || !req.Note.IsBy(signer, h.cfg.Self.Network()) {
			return rpc.Errorf(rpc.NotFound, "no version that the note is signed for is at offset %d", req.Offset)
		}
		return refusal(h.notes.add(req.Shelf, func() []slot.CommitNote {
			if h.skipNoted(req.Shelf, signers); len(signers) == 0 {
				return nil // The file is synced all the same, as an earlier call may not have done that yet.
			}
			return []slot.CommitNote{req.Note}
		}))
	})
}

func (h *Host) showCommitNotes(_ context.Context, _ rpc.Caller, req api.NotesWanted) ([]slot.CommitNote, error) {
	wanted := map[slot.Hash]bool{}
	for _, root := range req.Roots {
		wanted[root] = true
	}
	notes, err := h.notes.read(req.Shelf)
	return slices.DeleteFunc(notes, func(note slot.CommitNote) bool { return !wanted[note.Root()] }), refusal(err)
}

// signersAt returns the signers of those of some places' slots that are versions, and can be read.
func (h *Host) signersAt(id group.ShelfID, places group.List) (api.Signers, error) {
	sh, err := h.store.Get(id)
	if err != nil {
		return nil, err
	}
	defer sh.Close()
	signers := api.Signers{}
	for _, p := range places {
		stored, err := sh.Slot(p.Offset)
		if err != nil || stored.Entry.Kind != slot.Version {
			continue
		}
		if head, err := stored.Head(); err != nil {
			continue
		} else if statement, err := head.OpenVersion(h.cfg.Self.Network()); err == nil {
			signers[head.Root] = statement.Signer
		}
	}
	return signers, nil
}

// skipNoted removes the versions whose true notes the host has already.
func (h *Host) skipNoted(id group.ShelfID, signers api.Signers) {
	notes, _ := h.notes.read(id) // What cannot be read is saved again.
	for _, note := range notes {
		signers.Take(note, h.cfg.Self.Network())
	}
}

// wantCommitNotes has the notes of a rebuilt shelf fetched soon. The rebuild does not wait for
// them: a version that was never committed has none, and the search for it lasts until silent hosts time out.
func (h *Host) wantCommitNotes(id group.ShelfID, places group.List, sources []api.Source) {
	versions := slices.DeleteFunc(slices.Clone(places), func(p group.Place) bool { return p.Entry.Kind != slot.Version })
	if len(versions) == 0 {
		return
	}
	select {
	case h.rebuilt <- rebuiltShelf{id, versions, sources}:
	default:
	}
}

func (h *Host) fetchCommitNotes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-h.rebuilt:
			if err := h.fetchNotesOf(ctx, r); err != nil {
				h.log.Warn("cannot save a shelf's commit notes", "group", r.id.Group, "index", r.id.Index, "error", err)
			}
		}
	}
}

// fetchNotesOf asks one source, which mostly has them all, and then the others for the rest.
func (h *Host) fetchNotesOf(ctx context.Context, r rebuiltShelf) error {
	wanted, err := h.signersAt(r.id, r.versions)
	if err != nil {
		return err
	}
	h.skipNoted(r.id, wanted)
	rounds := [][]api.Source{r.sources}
	if i := slices.IndexFunc(r.sources, func(s api.Source) bool { return !s.Doubtful }); i >= 0 {
		rounds = [][]api.Source{r.sources[i : i+1], r.sources}
	}
	var notes []slot.CommitNote
	for _, sources := range rounds {
		asking, cancel := context.WithTimeout(ctx, h.deadline().QuickCallTimeout())
		notes = append(notes, api.FindCommitNotes(asking, h.client, r.id.Group, sources, wanted)...)
		cancel()
	}
	if len(notes) == 0 {
		return nil
	}
	return h.notes.add(r.id, func() []slot.CommitNote { return notes })
}
