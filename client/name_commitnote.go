package client

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// saveCommitNote gives the hosts of a committed version its [slot.CommitNote].
// More than n−k must save it, so that any k who can serve the version can also say that it won its number. A file needs no note.
func (s *store) saveCommitNote(ctx context.Context, keeper rpc.Peer, c api.Copy) error {
	if s.options.version == nil {
		return nil
	}
	place := c.Places[0]
	note, enough := slot.SignCommit(s.client.rpc.Self(), place.Entry.Root), place.Entry.Code.N-place.Entry.Code.K+1
	ctx, cancel := context.WithTimeout(ctx, max(s.timing.limit, s.timing.slowHost))
	defer cancel()
	saved, failed := 0, map[int]error{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i, host := range c.Hosts {
		calls.Go(func() {
			req := api.NoteToSave{Shelf: group.ShelfID{Group: c.Group, Index: i}, Offset: place.Offset, Note: note}
			_, err := callWhileBusy(ctx, s.client, api.SaveCommitNote, host, req)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed[i] = err
			} else if saved++; saved == enough {
				time.AfterFunc(s.timing.brief, cancel)
			}
		})
	}
	if calls.Wait(); saved >= enough {
		return nil
	}
	return s.unconfirmed(keeper, c.Hosts, failed)
}

// HasCommitNote reports whether hosts can show that the version was committed. One whose writer failed just after the
// commit has no note. Until a later version is made, its number then needs a keeper to be read.
func (s *Snapshot) HasCommitNote(ctx context.Context) bool {
	h := history{&Name{client: s.client, id: s.name}, s.ref}
	return s.client.hasCommitNote(ctx, h.rivalsAt(ctx, s.ref.Number).signed[s.ref.Root])
}

// hasCommitNote reports whether any host at some locations of a version shows its true note.
func (c *Client) hasCommitNote(ctx context.Context, v foundVersion) bool {
	for _, loc := range v.locations {
		asking, cancel := context.WithTimeout(ctx, c.lookupTime())
		notes := api.FindCommitNotes(asking, c.rpc, loc.Group, loc.Sources, api.Signers{loc.Place.Entry.Root: v.Signer})
		if cancel(); len(notes) > 0 {
			return true
		}
	}
	return false
}
