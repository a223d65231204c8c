package host

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

const (
	maxProbeTime = time.Minute
	// maxDamaged keeps a ping's reply to one packet.
	maxDamaged = 48
)

func (h *Host) ping(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
	if req.News != nil {
		h.applyNews(*req.News)
	}
	if req.Keep != nil {
		h.store.KeepForRepairs(shelf.Keep{Bytes: *req.Keep, ByOthers: req.KeptOnDisk, Extra: req.KeepExtra})
	}
	if req.SaveMark != nil {
		h.state.keepCharges(req.Charges)
		if err := h.state.saveMark(ctx, req.SaveMark, h.deadline().CallTimeout()); err != nil {
			return api.PingReply{}, refusal(err)
		}
	}
	h.notePing(req.News)
	reply := h.pingReply()
	reply.Padding, reply.NoNews = req.Padding, h.lacksNews()
	if trust := h.cfg.Self.Trust(); req.SetNumber != 0 && req.SetNumber < trust.Set().Number {
		reply.Set = trust.SignedSet()
	}
	if req.Generation != 0 {
		reply.Mark = h.state.markAfter(req.Generation)
	}
	if req.AskMark {
		select {
		case <-h.marksRead:
		case <-ctx.Done():
			return api.PingReply{}, ctx.Err()
		}
		trust, memory := h.cfg.Self.Trust(), h.state.get()
		reply.Mark, reply.Tally, reply.Set, reply.Revoked = memory.Mark, memory.Tally, trust.SignedSet(), trust.Revocations()
		reply.Overruled = trust.Overruled()
		for _, number := range slices.Sorted(maps.Keys(memory.Charges)) {
			reply.Charges = append(reply.Charges, memory.Charges[number])
		}
	}
	return reply, nil
}

func (h *Host) pingReply() api.PingReply {
	v := api.PingReply{Boot: h.boot, Disk: h.cfg.Disk, Crowded: h.link.Crowded()}
	if v.Free, _ = h.room(); h.cfg.DiskID != 0 {
		v.DiskID, v.FreeOnDisk = h.cfg.DiskID, h.store.FreeOnDisk()
	}
	v.Unwritable, v.ReadersWait = h.writes.failing.Load(), h.readersWait()
	v.Version, v.Roster = api.ThisVersion(), h.roster.latest(h.cfg.Self.Trust())
	v.Up, v.Down = h.link.Rates()
	v.Spare, v.Building = h.rebuilder.Spare(), h.rebuilder.Building()
	v.Leaving, v.Shed = h.leaving(), h.store.Surplus()
	v.Trashed, v.Untrashed = h.store.Trashed(), h.state.get().Untrashed
	if asked, answered := h.trashNeeds.outcome(); asked {
		v.TrashWithheld, v.TrashUnanswered = h.store.Withheld(), !answered
	}
	v.NoTally = h.state.get().Tally == nil
	v.Damaged = sample(h.store.Damaged(), maxDamaged)
	return v
}

// sample returns up to most of ids, drawn at random so that every shelf is reported in time.
func sample(ids []group.ShelfID, most int) []group.ShelfID {
	if len(ids) <= most {
		return ids
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:most]
}

func (h *Host) applyNews(news api.News) {
	if err := h.state.revoke(news.Revoked...); err != nil {
		h.log.Warn("ignoring a list of revoked keys", "error", err)
	}
	h.learn(news.Set, news.Keepers)
	if !news.Voucher.Equal(h.voucher()) { // The catalog is old, or the set has just revoked that one.
		signal(h.rejoin)
	}
	h.state.keepTally(news.Tally)
	if mark, err := news.Mark.Peek(); err == nil {
		h.state.replaceMark(mark, api.SignedMark{Mark: &news.Mark})
	}
}

// learn takes in what a keeper says of the network.
func (h *Host) learn(set identity.SignedSet, working []rpc.Peer) {
	if err := h.state.adopt(set); err != nil {
		h.log.Warn("ignoring a set", "error", err)
	}
	h.state.learn(h.keepers.Learn(working))
}

func (h *Host) adoptSet(_ context.Context, _ rpc.Caller, set identity.SignedSet) (rpc.None, error) {
	if err := h.state.adopt(set); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	}
	return rpc.None{}, refusal(h.state.save())
}

func (h *Host) showKeepers(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
	trust := h.cfg.Self.Trust()
	return api.Welcome{Set: trust.SignedSet(), Overruled: trust.Overruled(), Keepers: h.state.get().Keepers}, nil
}

func (h *Host) distrust(_ context.Context, _ rpc.Caller, list identity.Signed[identity.Revocations]) (rpc.None, error) {
	if err := h.state.revoke(list); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	}
	return rpc.None{}, refusal(h.state.save())
}

// readMarks reads the marks on the shelves, which may be later than the one last saved. It skips a shelf
// that cannot be read.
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
	h.state.noteMark(head.Label.Mark, api.SignedMark{Label: &head.SignedLabel})
	if head.Sealed() {
		h.state.noteMark(head.Seal.Mark, api.SignedMark{Seal: head.SignedSeal})
	}
}

// pingProbe tells a keeper which of some hosts answer this one.
func (h *Host) pingProbe(ctx context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
	if len(req.Hosts) > api.MaxPingProbe {
		return nil, rpc.Errorf(rpc.Usage, "a probe of %d hosts: the most is %d", len(req.Hosts), api.MaxPingProbe)
	}
	within, cancel := context.WithTimeout(ctx, min(req.Within, max(maxProbeTime, h.deadline().Grace())))
	defer cancel()
	reached := make([]bool, len(req.Hosts))
	var calls guard.Group
	for i, peer := range req.Hosts {
		calls.Go(func() {
			_, err := api.Echo.Do(within, h.client, peer, rpc.None{})
			reached[i] = err == nil
		})
	}
	calls.Wait()
	return reached, ctx.Err() // A host that is stopping must not report hosts as missing.
}

func echo(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil }

// readersWait is [api.PingReply.ReadersWait]. A queue alone would not do, since one idle caller can make that.
func (h *Host) readersWait() bool {
	busy, _ := h.link.Busy()
	return busy > fullShare && h.server.Waiting(rpc.Queue{Class: rpc.Read})+h.server.Waiting(rpc.Queue{Class: rpc.Read, Short: true}) > 0
}
