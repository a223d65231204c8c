package trash

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A stolen keeper's key gives its orders to the hosts. Keepers sign a drop only for a label that its seat has fenced
// out for good. So a signed drop of a label that still has its seat is a [catalog.ForeignDrop], which no host can forge.

var dropsTask = &task.Kind{Name: "examine a host's drops", Limit: 64}

// watchDrops has a host's drops examined whenever its trash has changed. That cannot wait for an
// inventory, since the seat's repair would make the drop look like any other.
func (s *Service) watchDrops(h members.OwnHost) {
	trashed := h.Status.Trashed
	s.examined.With(h.Monitor, func(last *int) {
		if trashed == 0 || trashed == *last {
			*last = trashed
			return
		}
		s.Tasks.Start(dropsTask, h.Record.Num, func(ctx context.Context) error {
			err := s.examineDrops(ctx, h.Record)
			if err == nil {
				s.examined.With(h.Monitor, func(last *int) { *last = trashed })
			}
			return err
		})
	})
}

// examineDrops saves the latest foreign drop that a host can show.
func (s *Service) examineDrops(ctx context.Context, h catalog.Host) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	labels, err := api.ListDrops.Do(ctx, s.Client, h.Peer, rpc.None{})
	if err != nil {
		return err
	}
	for _, label := range slices.Backward(labels[:min(len(labels), api.MaxDropsKept)]) {
		if !s.hasSeat(h, label) {
			continue
		} else if err := s.Catalog.Sync(ctx); err != nil { // Another keeper may just have moved the seat.
			return err
		}
		obeyed, err := api.ShowDrop.Do(ctx, s.Client, h.Peer, label)
		if err != nil {
			return err
		} else if found, ok := s.foreignDrop(h, obeyed); ok {
			return s.saveForeignDrop(ctx, h, found)
		}
	}
	return nil
}

// hasSeat reports whether a label is a host's, and is not from before the host last took that seat.
func (s *Service) hasSeat(h catalog.Host, label group.Label) bool {
	rec, known := s.Catalog.Group(label.Shelf.Group)
	index := label.Shelf.Index
	return known && label.Host == h.Peer.ID && index >= 0 && rec.IndexOf(h.Num) == index && label.Order >= rec.Seats[index].Since
}

// foreignDrop judges an order that a host has shown. One from before a loss of history may have followed a move that was forgotten.
func (s *Service) foreignDrop(h catalog.Host, obeyed api.ObeyedDrop) (_ catalog.ForeignDrop, is bool) {
	drop, err := obeyed.Order.Open(s.Self.Trust())
	if err != nil || drop.Successor == nil || !s.hasSeat(h, drop.Label) || s.Catalog.Generation().ForgotSince(obeyed.Mark) {
		return catalog.ForeignDrop{}, false
	}
	signer, err := s.Self.Trust().Identify(obeyed.Order.Cert)
	return catalog.ForeignDrop{Signer: signer.ID, Mark: obeyed.Mark, FoundMS: time.Now().UnixMilli(), Untrashed: s.Catalog.Untrash().Number}, err == nil
}

func (s *Service) saveForeignDrop(ctx context.Context, h catalog.Host, found catalog.ForeignDrop) error {
	if old := h.ForeignDrop; old.Signer == found.Signer && old.Untrashed == found.Untrashed && !s.Catalog.Generation().ForgotSince(old.Mark) &&
		s.Age(old.FoundMS) < s.Deadline.Day() {
		return nil // Otherwise the host could have its record written every beat.
	}
	s.Log.Warn("a shelf that had its seat was ordered to the trash", "host", h.Peer.ID.Short(), "signer", found.Signer)
	_, err := s.Catalog.UpdateHost(ctx, h.Num, func(h *catalog.Host) error { h.ForeignDrop = found; return nil })
	return err
}
