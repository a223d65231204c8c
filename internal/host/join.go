package host

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// rejoinAfter is the beats without a ping after which a host joins again.
	rejoinAfter = 4
	// A join that fails is tried again after a wait that doubles from
	// firstRetry to two beats, or to lastRetry until a keeper has first answered.
	firstRetry = 50 * time.Millisecond
	lastRetry  = 2 * time.Second
	// joinTimeout allows for a few silent keepers, and for the ping back.
	joinTimeout = 10 * time.Second
)

// contact is the state of the host's connection with the keepers.
type contact struct {
	mu       sync.Mutex
	address  nat.Address // the last that it joined, or tried to join, with
	pingedAt time.Time
	problem  *problem // nil while pings come, unless its join is refused
	news     api.News

	needsIPv4 bool // see [api.Welcome.NeedsIPv4]
}

// problem is why the keepers are not in touch.
type problem struct {
	what, advice string
	refused      bool // which only a join ends, since a keeper may call back and then refuse
}

// stayJoined joins at the start, and again whenever the pings stop: the keepers
// may have forgotten the host, or its address may have changed. It also joins when they lack its voucher.
func (h *Host) stayJoined(ctx context.Context) {
	for h.join(ctx) {
		joined := time.Now()
		// A keeper does not call back an address that it already has.
		if silent := h.awaitSilence(ctx); ctx.Err() != nil {
			return
		} else if silent && !h.pingedSince(joined) {
			h.reportProblem(api.ErrNoCallBack)
		}
	}
}

// askForSet asks a keeper for the network's signed set, about once in a deadline. Pings usually bring it
// sooner. But a thief with a keeper's key could delete the host from the catalog and name no other keeper,
// so that the only pings were the thief's.
func (h *Host) askForSet(ctx context.Context) {
	for {
		deadline := time.Duration(h.deadline())
		if !pause.For(ctx, deadline/2+rand.N(deadline)) {
			return
		}
		keeper, ok := h.keeperToAsk()
		if !ok {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, h.stallTimeout())
		if welcome, err := api.Hello.Do(asking, h.client, keeper, rpc.None{}); err == nil {
			h.learn(welcome.Set, welcome.Keepers)
		}
		cancel()
	}
}

// keeperToAsk draws one of the keepers in the host's settings, which no keeper's word
// can change. Only if all those have been removed does it draw one that it was told of.
func (h *Host) keeperToAsk() (rpc.Peer, bool) {
	keepers := slices.DeleteFunc(slices.Clone(h.cfg.Keepers), func(k rpc.Peer) bool { return h.cfg.Self.Trust().Omits(k.ID) })
	if len(keepers) == 0 {
		keepers = h.keepers.Ranked(nil)
	}
	if len(keepers) == 0 {
		return rpc.Peer{}, false
	}
	return keepers[rand.N(len(keepers))], true
}

// join tries until it succeeds. It returns false if ctx ends first.
func (h *Host) join(ctx context.Context) bool {
	for wait := firstRetry; ; {
		address, err := h.joinOnce(ctx)
		if err == nil {
			h.log.Info("joined the swarm", "addr", address.Addr)
			return true
		} else if ctx.Err() == nil {
			h.reportProblem(err)
		}
		if !pause.For(ctx, wait/2+rand.N(wait)) {
			return false
		}
		longest := lastRetry
		if len(h.state.get().Keepers) > 0 {
			longest = max(h.deadline().Prompt(), 2*firstRetry)
		}
		wait = min(2*wait, longest)
	}
}

func (h *Host) joinOnce(ctx context.Context) (nat.Address, error) {
	address, family, err := h.locate(ctx)
	if err != nil {
		return address, err
	}
	h.contact.mu.Lock()
	h.contact.address = address
	h.contact.mu.Unlock()

	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	welcome, err := api.Ask(rpc.WithFamily(ctx, family), h.keepers, api.Join, api.JoinRequest{Addr: address.Addr, Alt: address.Alt, Region: h.cfg.Region, Voucher: h.voucher()})
	if errors.Is(err, context.DeadlineExceeded) && !h.pingedSince(asked) {
		// A firewall that drops the call back keeps the keeper waiting for longer than we do.
		return address, api.NoCallBack(address.Addr)
	} else if err != nil {
		return address, err
	}
	h.learn(welcome.Set, welcome.Keepers)
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	if welcome.NeedsIPv4 && !h.contact.needsIPv4 {
		h.log.Warn(noIPv4, "advice", address.Advice)
	}
	h.contact.needsIPv4 = welcome.NeedsIPv4
	if p := h.contact.problem; p != nil && p.refused {
		h.contact.problem = nil
	}
	return address, nil
}

func (h *Host) pingedSince(t time.Time) bool {
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	return h.contact.pingedAt.After(t)
}

// awaitSilence returns true once the pings have stopped, and false if ctx ends or the host must show its voucher.
// Meanwhile it keeps the host's addresses up to date.
func (h *Host) awaitSilence(ctx context.Context) bool {
	for check := h.nextAddressCheck(); ; {
		// With jitter, or all the hosts of a dead keeper would call at once.
		beat := h.deadline().Beat()
		select {
		case <-ctx.Done():
			return false
		case <-h.rejoin:
			return false
		case <-h.pinged:
		case <-check:
			if _, err := h.joinOnce(ctx); err != nil { // The record stands, and pings show whether it is good.
				h.log.Debug("cannot confirm this host's addresses", "error", err)
			}
			check = h.nextAddressCheck()
		case <-time.After(rejoinAfter*beat + rand.N(beat/2+1)):
			return true
		}
	}
}

// reportProblem records why the host is out of touch, and logs each new piece of advice.
func (h *Host) reportProblem(err error) {
	c := &h.contact
	c.mu.Lock()
	defer c.mu.Unlock()
	t := problem{what: err.Error(), advice: "if this machine is online, just wait; the host keeps trying"}
	switch {
	case errors.Is(err, api.ErrNoCallBack):
		t = problem{what: "the keepers cannot call this host at " + c.address.Addr, advice: c.address.Advice}
	case errors.Is(err, rpc.ErrTooOld):
		t.advice, t.refused = "upgrade holdfast, and start this host again", true
	case errors.As(err, new(rpc.OldPeerError)):
		t.advice = "leave this host running; it joins once the network's admin has upgraded the keepers"
	case rpc.CodeOf(err) == rpc.Denied:
		t.advice, t.refused = "`holdfast host status` says more", true
	}
	if c.problem == nil || c.problem.advice != t.advice {
		h.log.Warn("out of touch with the swarm", "error", err, "advice", t.advice)
	}
	c.problem = &t
}

// notePing records a ping, and logs any bad news in it for the owner.
func (h *Host) notePing(news *api.News) {
	c := &h.contact
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pingedAt = time.Now(); c.problem != nil && !c.problem.refused {
		c.problem = nil
	}
	signal(h.pinged)
	if news == nil {
		return
	}
	if news.Standing != cmp.Or(c.news.Standing, api.Good) && news.Standing != api.Silent {
		h.log.Info("standing changed; `holdfast host status` says why", "standing", news.Standing)
	}
	if news.Conduct.Lies > c.news.Conduct.Lies {
		h.log.Warn("this host gave wrong bytes, and more of that will ban it; test its memory and disk", "lies", news.Conduct.Lies, "ban_at", news.Conduct.BanAt)
	}
	if news.Conduct.FailedReads > c.news.Conduct.FailedReads {
		h.log.Warn("this host failed its readers, and more of that will move its shelves; set --up to what its link truly gives", "failed_reads", news.Conduct.FailedReads, "dismiss_at", news.Conduct.DismissAt)
	}
	c.news = *news
}
