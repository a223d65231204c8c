package groups

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// After a lost catalog nearly every seat is unproved, and a write for each first proof would take etcd most of an hour. So
// a host's keeper tells the group's keeper, which writes a group's proofs together. Nothing here
// is saved or sent twice: a seat whose proof is forgotten stays unproved until its next one.

var (
	sendProofsTask  = &task.Kind{Name: "tell other keepers of first proofs", Limit: 1}
	writeProofsTask = &task.Kind{Name: "record first proofs", Limit: 1}

	firstProofsCall = rpc.Call[provedSeats, rpc.None]{Path: "/v1/keepers/first-proofs", From: identity.Keeper, Limit: proofsAtOnce * 64}
)

const (
	proofsAtOnce = 8192
	// maxUnsentProofs take 32 MB, and are minutes of a keeper's proofs.
	maxUnsentProofs = 1 << 20
	// proofWritesAtOnce fills one batch of the catalog's writes, and leaves the others to repairs and stores.
	proofWritesAtOnce = 64
)

// provedSeats are seats whose holders have passed a challenge in one generation of the catalog.
type provedSeats struct {
	Generation uint64       `cbor:"1,keyasint"`
	Seats      []provedSeat `cbor:"2,keyasint"`
}

type provedSeat struct {
	Shelf group.ShelfID `cbor:"1,keyasint"`
	Host  group.HostNum `cbor:"2,keyasint"`
}

// firstProofs holds the proofs of one generation that are on their way to the records.
type firstProofs struct {
	mu         sync.Mutex
	generation uint64
	unsent     []provedSeat
	unwritten  map[group.ID]groupProofs
}

type groupProofs struct {
	hosts []group.HostNum // by seat; vacant for those with no proof
	last  time.Time       // when the latest came
}

// lock forgets the proofs of an earlier generation, in which hosts may have had other numbers.
func (p *firstProofs) lock(generation uint64) {
	if p.mu.Lock(); p.generation != generation {
		p.generation, p.unsent, p.unwritten = generation, nil, nil
	}
}

// NoteProved takes in a challenge that a holding of rec has passed. It does nothing unless the seat is unproved.
func (s *Service) NoteProved(rec *group.Record, held Holding) {
	if !rec.Unproved.Has(held.Shelf.Index) {
		return
	}
	p := &s.firstProofs
	p.lock(s.Catalog.Generation().Number)
	defer p.mu.Unlock()
	if len(p.unsent) < maxUnsentProofs {
		p.unsent = append(p.unsent, provedSeat{held.Shelf, held.Seat.Host})
	}
}

// StartRecordingProofs passes on what [Service.NoteProved] has taken in, and writes what is due, each once a beat at most.
func (s *Service) StartRecordingProofs() {
	p := &s.firstProofs
	p.lock(s.Catalog.Generation().Number)
	unsent, unwritten := len(p.unsent) > 0, len(p.unwritten) > 0
	p.mu.Unlock()
	start := func(kind *task.Kind, work func(context.Context) error) {
		s.Tasks.Start(kind, nil, func(ctx context.Context) error {
			defer pause.For(ctx, s.Deadline.Beat())
			return work(ctx)
		})
	}
	if unsent {
		start(sendProofsTask, s.sendFirstProofs)
	}
	if unwritten {
		start(writeProofsTask, s.writeFirstProofs)
	}
}

func (s *Service) sendFirstProofs(ctx context.Context) error {
	p, generation := &s.firstProofs, s.Catalog.Generation().Number
	p.lock(generation)
	unsent := p.unsent
	p.unsent = nil
	p.mu.Unlock()

	v, byKeeper := s.View(), map[identity.ID][]provedSeat{}
	for _, seat := range unsent {
		keeper := v.KeeperOfGroup(seat.Shelf.Group)
		byKeeper[keeper] = append(byKeeper[keeper], seat)
	}
	keepers := v.Keepers
	task.Each(len(keepers), func(i int) {
		to, here := keepers[i].Peer, keepers[i].Peer.ID == s.ID()
		for some := range slices.Chunk(byKeeper[to.ID], proofsAtOnce) {
			if !here {
				_, err := node.Ask(ctx, s.Node, s.Deadline.QuickCallTimeout(), firstProofsCall, to, provedSeats{generation, some})
				here = err != nil // Any keeper can write them, if with more writes.
			}
			if here {
				_, _ = s.acceptFirstProofs(ctx, rpc.Caller{}, provedSeats{generation, some})
			}
		}
	})
	return nil
}

// acceptFirstProofs keeps only the proofs of seats that the catalog has as unproved, which bounds them.
func (s *Service) acceptFirstProofs(_ context.Context, _ rpc.Caller, proved provedSeats) (rpc.None, error) {
	p := &s.firstProofs
	p.lock(s.Catalog.Generation().Number)
	defer p.mu.Unlock()
	if proved.Generation != p.generation {
		return rpc.None{}, nil
	} else if p.unwritten == nil {
		p.unwritten = map[group.ID]groupProofs{}
	}
	for _, seat := range proved.Seats {
		rec, known := s.Catalog.Group(seat.Shelf.Group)
		if !known || !awaitsProofOf(rec, seat.Shelf.Index, seat.Host) {
			continue
		}
		g := p.unwritten[rec.ID]
		if len(g.hosts) != len(rec.Seats) {
			g.hosts = make([]group.HostNum, len(rec.Seats))
		}
		g.hosts[seat.Shelf.Index], g.last = seat.Host, time.Now()
		p.unwritten[rec.ID] = g
	}
	return rpc.None{}, nil
}

func awaitsProofOf(rec *group.Record, index int, host group.HostNum) bool {
	return rec.Unproved.Has(index) && index < len(rec.Seats) && host != group.Vacant && rec.Seats[index].Host == host
}

// isDue reports whether a group has all the proofs that it can expect soon, or has had no new one for a grace.
func (s *Service) isDue(v *view.View, id group.ID, g groupProofs) bool {
	rec, known := s.Catalog.Group(id)
	if !known || len(rec.Seats) != len(g.hosts) || time.Since(g.last) > s.Deadline.Grace() {
		return true
	}
	for i, seat := range rec.Seats {
		if rec.Unproved.Has(i) && g.hosts[i] != seat.Host && seats.FaultOf(rec, i).Kind != group.Lost && v.Host(seat.Host).Reachable() {
			return false
		}
	}
	return true
}

// takeDue removes the proofs that are due for writing.
func (s *Service) takeDue(generation uint64) map[group.ID]groupProofs {
	p, v, due := &s.firstProofs, s.View(), map[group.ID]groupProofs{}
	p.lock(generation)
	defer p.mu.Unlock()
	for id, g := range p.unwritten {
		if s.isDue(v, id, g) {
			due[id] = g
			delete(p.unwritten, id)
		}
	}
	if len(p.unwritten) == 0 {
		p.unwritten = nil // A map never shrinks.
	}
	return due
}

func (s *Service) writeFirstProofs(ctx context.Context) error {
	generation := s.Catalog.Generation().Number
	due := s.takeDue(generation)
	ids := slices.SortedFunc(maps.Keys(due), func(a, b group.ID) int { return bytes.Compare(a[:], b[:]) })
	return task.EachOf(ids, proofWritesAtOnce, func(id group.ID) error {
		ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
		defer cancel()
		_, err := s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error {
			before := rec.Unproved.Count()
			for index, host := range due[id].hosts {
				if awaitsProofOf(rec, index, host) {
					seats.MarkProved(rec, index)
				}
			}
			if rec.Unproved.Count() == before || s.Catalog.Generation().Number != generation {
				return catalog.ErrConflict
			}
			return nil
		})
		if errors.Is(err, catalog.ErrConflict) {
			return nil
		}
		return err
	})
}
