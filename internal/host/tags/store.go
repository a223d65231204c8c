package tags

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// writesAtOnce bounds the memory of fetches. A keeper whose call is refused tries again after the shelf's next challenge.
const writesAtOnce = 8

var errBusy = rpc.Errorf(rpc.Busy, "the host is writing other tags")

// Store has the sidecars of a host's shelves. It is safe for concurrent use.
type Store struct {
	shelves  *shelf.Store
	gatherer *gather.Gatherer

	mu      sync.Mutex
	writing map[group.ShelfID]bool
}

// New returns a store that fetches through client. It complains of no host, since none owes anyone its tags.
func New(shelves *shelf.Store, client *rpc.Client) *Store {
	return &Store{shelves: shelves, gatherer: gather.New(client, gather.Options{}), writing: map[group.ShelfID]bool{}}
}

// Open opens a shelf's sidecar, whose reads wait for turns. Any error means that the shelf has no tags.
func (s *Store) Open(id group.ShelfID, turns disk.Turns) (*Sidecar, error) {
	f, err := s.shelves.OpenSidecar(id)
	if err != nil {
		return nil, err
	}
	sidecar, err := read(disk.NewPlanned(f, turns), id)
	if err != nil {
		f.Close()
	}
	return sidecar, err
}

// Put replaces a shelf's tags with a slot that comes as for [api.PutTags].
func (s *Store) Put(tags api.Tags, body io.Reader) error {
	return s.replace(tags, func(w writer) error { return w.receive(body) })
}

// Fetch obeys [api.FetchTags]. It gives up on sources that are silent for well under a grace.
func (s *Store) Fetch(ctx context.Context, order api.TagsOrder, turns disk.Turns, grace time.Duration) error {
	id, manifest := order.Tags.Shelf(), order.Tags.Manifest
	if held, err := s.Open(id, turns); err == nil {
		whole := held.Tagging().Digest == manifest.Tagging().Digest && held.Slot.Verify() == nil
		if held.Close(); whole {
			return nil
		}
	}
	return s.replace(order.Tags, func(w writer) error {
		gaps, err := s.gatherer.Rebuild(ctx, gather.Job{
			ID: id, Shelf: w, Places: group.List{{Offset: sums.Offset, Entry: manifest.Entry}}, Grace: grace, Background: true,
			Sources: func() []api.Source { return order.Sources }, Permit: func() *api.SignedPermit { return order.Permit }, Progress: func(int) {},
		})
		if err == nil && len(gaps.Holes) > 0 {
			return rpc.Errorf(rpc.Unavailable, "too few hosts served their tags")
		}
		return err
	})
}

func (s *Store) replace(tags api.Tags, fill func(writer) error) error {
	if err := tags.Manifest.Validate(); err != nil {
		return rpc.Errorf(rpc.Usage, "%v", err)
	} else if tags.Index < 0 || tags.Index >= tags.Manifest.Entry.Code.N {
		return rpc.Errorf(rpc.Usage, "the tag file has no slot %d", tags.Index)
	}
	id, front := tags.Shelf(), encodeFront(tags.Manifest)
	size := int64(len(front)) + tags.Manifest.Entry.Layout().Span()
	if held := s.shelves.SizeOf(id); s.shelves.Has(id) && size > mostFor(held) {
		return rpc.Errorf(rpc.Usage, "tags of %d bytes cannot be those of a shelf of %d", size, held)
	} else if !s.begin(id) {
		return errBusy
	}
	defer s.end(id)
	return s.shelves.ReplaceSidecar(id, size, func(f disk.File) error {
		if _, err := f.WriteAt(front, 0); err != nil {
			return err
		}
		return fill(writer{tags, f, int64(len(front))})
	})
}

// mostFor bounds what a stolen key can put beside a shelf. True tags take a 250th of a shelf of large files, and a 25th of one of the smallest.
func mostFor(shelfSize int64) int64 { return shelfSize/8 + 16*slot.Align }

func (s *Store) begin(id group.ShelfID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing[id] || len(s.writing) == writesAtOnce {
		return false
	}
	s.writing[id] = true
	return true
}

func (s *Store) end(id group.ShelfID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.writing, id)
}
