package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// forgottenAfter is the beats without a ping after which a host joins again.
	forgottenAfter = 4
	// A join that fails is tried again after a wait that doubles from
	// firstRetry to two beats, or to lastRetry while the beat is unknown.
	firstRetry = 50 * time.Millisecond
	lastRetry  = 2 * time.Second
	// joinTimeout allows for a few silent keepers, and for the ping back.
	joinTimeout = 10 * time.Second

	maxProbeTime = time.Minute
	// maxDamaged keeps a ping's reply to one packet.
	maxDamaged = 48
)

// stayJoined joins at the start, as the address may be new, and again whenever
// the keepers seem to have forgotten the host.
func (h *Host) stayJoined(ctx context.Context) {
	for h.join(ctx) && h.awaitSilence(ctx) {
	}
}

// join tries until it succeeds. It returns false if ctx ends first.
func (h *Host) join(ctx context.Context) bool {
	for wait := firstRetry; ; {
		err := h.joinOnce(ctx)
		if err == nil {
			h.log.Info("joined the swarm", "addr", h.cfg.Addr)
			return true
		} else if wait == firstRetry && ctx.Err() == nil {
			h.log.Warn("cannot join the swarm yet; trying on", "error", err)
		}
		if !sleep(ctx, wait/2+rand.N(wait)) {
			return false
		}
		longest := lastRetry
		if d := h.memory.get().Deadline; d > 0 {
			longest = max(2*d.Beat(), 2*firstRetry)
		}
		wait = min(2*wait, longest)
	}
}

func (h *Host) joinOnce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	welcome, err := wire.Ask(ctx, h.keepers, wire.Join, wire.JoinRequest{Addr: h.cfg.Addr, Region: h.cfg.Region})
	if err == nil {
		h.keepers.Learn(welcome.Keepers)
		h.memory.learn(welcome.Settings.Deadline, welcome.Keepers)
	}
	return err
}

// awaitSilence returns true once the pings have stopped, and false if ctx ends.
func (h *Host) awaitSilence(ctx context.Context) bool {
	for {
		// With jitter, or all the hosts of a dead keeper would call at once.
		beat := h.deadline().Beat()
		select {
		case <-ctx.Done():
			return false
		case <-h.pinged:
		case <-time.After(forgottenAfter*beat + rand.N(beat/2+1)):
			return true
		}
	}
}

func (h *Host) ping(ctx context.Context, _ wire.Caller, req wire.PingRequest) (wire.Vitals, error) {
	if req.News != nil {
		h.hear(*req.News)
	}
	nudge(h.pinged)
	vitals := h.vitals()
	if req.AskMark {
		select {
		case <-h.marksRead:
		case <-ctx.Done():
			return wire.Vitals{}, ctx.Err()
		}
		vitals.Mark, vitals.Revoked = h.memory.get().Mark, h.cfg.Self.Trust().Revocations()
	}
	return vitals, nil
}

func (h *Host) vitals() wire.Vitals {
	v := wire.Vitals{Boot: h.boot, Disk: h.cfg.Disk, Free: max(h.store.Free()-h.rebuilder.Owed(), 0), Crowded: h.link.Crowded()}
	v.Up, v.Down = h.link.Rates()
	v.Spare, v.Building = h.rebuilder.Spare(), h.rebuilder.Building()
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
	if news.Revoked != nil {
		if err := h.memory.revoke(*news.Revoked); err != nil {
			h.log.Warn("ignoring a list of revoked keys", "error", err)
		}
	}
	if mark, err := news.Mark.Peek(); err == nil {
		h.memory.see(mark, wire.SignedMark{Mark: &news.Mark})
	}
	h.keepers.Learn(news.Keepers)
	h.memory.learn(news.Deadline, news.Keepers)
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
