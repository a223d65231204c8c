package upload

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Version is what the store of a name's version has beyond that of a file.
type Version struct {
	Statement slot.VersionStatement
	Writer    uint64          // see [api.Advance]; zero if the version is committed already, and only needs acknowledging
	Abandons  slot.VersionRef // likewise
	Fences    uint64          // likewise
	Removes   bool            // likewise

	// The store sets these.
	Ref       slot.VersionRef // once it is encoded
	Tried     bool            // its commit was tried, by a store that then failed
	Contended bool            // see [api.CommitReply]
}

// PutVersion signs a version, and returns nil once it is its name's head and is acknowledged.
func (u *Uploader) PutVersion(ctx context.Context, v *Version, encoded []byte) error {
	o := NewOptions()
	o.as, o.version = slot.Entry{Kind: slot.Version, Param: v.Statement.Number}, v
	s := u.newStore(o)
	_, err := s.run(ctx, bytes.NewReader(encoded), int64(len(encoded)))
	v.Tried = v.Tried || s.copiesLeft > 0
	return err
}

// encode is [encodeFile], and signs a version.
func (s *store) encode(ctx context.Context, entry slot.Entry, file io.ReaderAt) (*encodedFile, error) {
	v := s.options.version
	if v == nil {
		return encodeFile(ctx, slot.EncodeWide, entry, file, &s.uploader.spareStripes)
	}
	sign := func(entry slot.Entry, r io.Reader, _ int, visit slot.Visitor) (slot.Head, error) {
		head, err := slot.EncodeVersion(s.core.RPC.Self(), v.Statement, entry.Code, r, entry.Size, visit)
		v.Ref = head.Ref()
		return head, err
	}
	return encodeFile(ctx, sign, entry, file, &s.uploader.spareStripes)
}

// advance returns what the store's offers say of a name, if anything.
func (s *store) advance() *api.Advance {
	if v := s.options.version; v != nil && v.Writer != 0 {
		return &api.Advance{Head: s.files[0].head, Writer: v.Writer, Abandons: v.Abandons, Fences: &v.Fences, Removes: v.Removes}
	}
	return nil
}

func (s *store) noteCommit(reply api.CommitReply) {
	if v := s.options.version; v != nil {
		v.Contended = reply.Contended
	}
}

// saveCommitNote gives the hosts of a committed version its [slot.CommitNote].
// More than n−k must save it, so that any k who can serve the version can also say that it won its number. A file needs no note.
func (s *store) saveCommitNote(ctx context.Context, keeper rpc.Peer, c api.Copy) error {
	if s.options.version == nil {
		return nil
	}
	place := c.Places[0]
	note, enough := slot.SignCommit(s.core.RPC.Self(), place.Entry.Root), place.Entry.Code.N-place.Entry.Code.K+1
	ctx, cancel := context.WithTimeout(ctx, max(s.timing.Limit, s.timing.SlowHost))
	defer cancel()
	saved, failed, round := 0, map[int]error{}, s.core.Pinger.NewRound(c.Hosts)
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i, host := range c.Hosts {
		calls.Go(func() {
			req := api.NoteToSave{Shelf: group.ShelfID{Group: c.Group, Index: i}, Offset: place.Offset, Note: note}
			_, err := core.CallWhileBusy(ctx, s.core, api.SaveCommitNote, host, req)
			round.End(i)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed[i] = err
			} else if saved++; saved == enough {
				go func() { // The others are waited for briefly, and only while they answer.
					defer cancel()
					briefly, stop := context.WithTimeout(ctx, s.timing.Brief)
					defer stop()
					round.AwaitSilence(briefly, 0)
				}()
			}
		})
	}
	if calls.Wait(); saved >= enough {
		return nil
	}
	return s.unconfirmed(keeper, c.Hosts, failed)
}
