package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	maxProbeTime = time.Minute
	// maxDamaged keeps a ping's reply to one packet.
	maxDamaged = 48
)

func (h *Host) ping(ctx context.Context, _ wire.Caller, req wire.PingRequest) (wire.Vitals, error) {
	if req.News != nil {
		h.hear(*req.News)
	}
	h.notePing(req.News)
	vitals := h.vitals()
	vitals.Padding = req.Padding
	if req.AskMark {
		select {
		case <-h.marksRead:
		case <-ctx.Done():
			return wire.Vitals{}, ctx.Err()
		}
		trust := h.cfg.Self.Trust()
		vitals.Mark, vitals.Set, vitals.Revoked = h.memory.get().Mark, trust.SignedSet(), trust.Revocations()
	}
	return vitals, nil
}

func (h *Host) vitals() wire.Vitals {
	v := wire.Vitals{Boot: h.boot, Disk: h.cfg.Disk, Free: max(h.store.Free()-h.rebuilder.Owed(), 0), Crowded: h.link.Crowded()}
	v.Up, v.Down = h.link.Rates()
	v.Spare, v.Building = h.rebuilder.Spare(), h.rebuilder.Building()
	v.Leaving, v.Shed = h.leaving(), h.store.Surplus()
	v.Trashed, v.Untrashed = h.store.Trashed(), h.memory.get().Untrashed
	v.Damaged = sample(h.store.Damaged(), maxDamaged)
	return v
}

// sample draws at random, so that every shelf gets its turn.
func sample(ids []group.ShelfID, most int) []group.ShelfID {
	if len(ids) <= most {
		return ids
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:most]
}

func (h *Host) hear(news wire.News) {
	if err := h.memory.revoke(news.Revoked...); err != nil {
		h.log.Warn("ignoring a list of revoked keys", "error", err)
	}
	h.learn(news.Set, news.Keepers)
	if mark, err := news.Mark.Peek(); err == nil {
		h.memory.supersede(mark, wire.SignedMark{Mark: &news.Mark})
	}
}

// learn takes in what a keeper says of the network.
func (h *Host) learn(set identity.SignedSet, working []wire.Peer) {
	if err := h.memory.adopt(set); err != nil {
		h.log.Warn("ignoring a set", "error", err)
	}
	h.keepers.Learn(working)
	h.memory.learn(working)
}

func (h *Host) adoptSet(_ context.Context, _ wire.Caller, set identity.SignedSet) (wire.None, error) {
	if err := h.memory.adopt(set); err != nil {
		return wire.None{}, wire.Errorf(wire.Denied, "%v", err)
	}
	return wire.None{}, refusal(h.memory.save())
}

func (h *Host) distrust(_ context.Context, _ wire.Caller, list identity.Signed[identity.Revocations]) (wire.None, error) {
	if err := h.memory.revoke(list); err != nil {
		return wire.None{}, wire.Errorf(wire.Denied, "%v", err)
	}
	return wire.None{}, refusal(h.memory.save())
}

// readMarks looks over the shelves, whose marks may be later than the one that
// was last saved. A shelf that cannot be read is passed over.
func (h *Host) readMarks(ctx context.Context) {
	defer close(h.marksRead)
	ids, err := h.store.Shelves()
	if err != nil {
		h.log.Warn("cannot read the shelves' marks", "error", err)
	}
	for _, id := range ids {
		if ctx.Err() != nil {
			return
		}
		if head, err := h.headOf(id); err == nil {
			h.seeHead(head)
		}
	}
}

func (h *Host) seeHead(head shelf.Head) {
	h.memory.see(head.Label.Mark, wire.SignedMark{Label: &head.SignedLabel})
	if head.Sealed() {
		h.memory.see(head.Seal.Mark, wire.SignedMark{Seal: head.SignedSeal})
	}
}

// probe tells a keeper which of some hosts answer this one.
func (h *Host) probe(ctx context.Context, _ wire.Caller, req wire.ProbeRequest) ([]bool, error) {
	if len(req.Hosts) > wire.MaxProbe {
		return nil, wire.Errorf(wire.Usage, "a probe of %d hosts: the most is %d", len(req.Hosts), wire.MaxProbe)
	}
	within, cancel := context.WithTimeout(ctx, min(req.Within, maxProbeTime))
	defer cancel()
	reached := make([]bool, len(req.Hosts))
	var calls sync.WaitGroup
	for i, peer := range req.Hosts {
		calls.Go(func() {
			_, err := wire.Echo.Do(within, h.client, peer, wire.None{})
			reached[i] = err == nil
		})
	}
	calls.Wait()
	return reached, ctx.Err() // A host that is stopping is no witness.
}

func echo(context.Context, wire.Caller, wire.None) (wire.None, error) { return wire.None{}, nil }
