package host

import (
	"cmp"
	"context"
	"encoding/binary"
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
	// busyTries is how often a host goes back to a keeper that has said that it is busy.
	busyTries = 2
	// minJoinTimeout is [Host.joinTimeout] where the deadline is short.
	minJoinTimeout = 10 * time.Second
)

// joinTimeout allows for a few silent keepers, which have a beat each, and for the ping back.
func (h *Host) joinTimeout() time.Duration { return max(minJoinTimeout, 4*h.deadline().Beat()) }

// contact is the state of the host's connection with the keepers.
type contact struct {
	mu       sync.Mutex
	address  nat.Address // the last that it joined, or tried to join, with
	pingedAt time.Time
	newsAt   time.Time
	backAt   time.Time     // when it was last pinged after a grace with no ping
	unpinged time.Duration // until then, if this run had had a ping before
	problem  *problem      // nil while pings come, unless its join is refused
	news     api.News

	unfit problem // why its address gets it no new files, or zero
}

// problem is why the keepers are not in touch.
type problem struct {
	what, advice string
	refused      bool // which only a join ends, since a keeper may call back and then refuse
}

// stayJoined joins at the start, and again whenever the pings stop: the keepers
// may have forgotten the host, or its address may have changed. It also joins when they lack its voucher.
func (h *Host) stayJoined(ctx context.Context) {
	// The first try goes to the keeper that will ping the host. Its call back leaves it a connection for that, and
	// the host one for measuring its link, so a join costs two handshakes and not four.
	for unpinged, rankKey := 0, h.ownKeeperFirst(); h.join(ctx, rankKey); rankKey = anyKeeperFirst() {
		signal(h.joined)
		// A keeper with many new hosts is late with their first pings, and more joins would make it later.
		joined, silence := time.Now(), h.backOff(rejoinAfter*h.deadline().Beat(), unpinged)
		// A keeper does not call back an address that it already has.
		if silent := h.awaitSilence(ctx, silence); ctx.Err() != nil {
			return
		} else if silent && !h.pingedSince(joined) {
			h.reportProblem(api.ErrNoCallBack)
			unpinged++
		} else {
			unpinged = 0
		}
	}
}

// backOff doubles a wait for each failure, up to a quarter of the grace that keepers with a lost catalog give hosts to join.
func (h *Host) backOff(wait time.Duration, failures int) time.Duration {
	return min(wait<<min(failures, 8), h.deadline().Grace()/4)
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
			h.learnWelcome(welcome)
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

// join tries until it succeeds. It returns false if ctx ends first. It waits longer after a try
// that was slow or was refused as busy, since the keepers may be overloaded by other hosts' joins.
func (h *Host) join(ctx context.Context, rankKey []byte) bool {
	searchAt := time.Now().Add(rejoinAfter * h.deadline().Beat())
	for wait, overloads := firstRetry, 0; ; {
		began := time.Now()
		address, err := h.joinOnce(ctx, rankKey)
		if err == nil {
			h.log.Info("joined the swarm", "addr", address.Addr)
			return true
		} else if ctx.Err() == nil {
			h.reportProblem(err)
		}
		slow := time.Since(began) > h.deadline().Beat()
		if time.Now().After(searchAt) && (errors.Is(err, api.ErrNoKeeper) || slow) {
			h.searchForKeepers(ctx)
			searchAt = time.Now().Add(h.deadline().Grace())
		}
		if slow || rpc.CodeOf(err) == rpc.Busy {
			wait, overloads = max(wait, h.backOff(h.deadline().Prompt(), overloads)), overloads+1
		}
		// A busy keeper may be recording the host, and has a connection to it. Otherwise a new order gets past silent keepers.
		if rpc.CodeOf(err) != rpc.Busy || overloads > busyTries {
			rankKey = anyKeeperFirst()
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

// ownKeeperFirst returns the key by which the keepers, too, choose the one that looks after this host.
func (h *Host) ownKeeperFirst() (rankKey []byte) {
	id := h.cfg.Self.ID()
	return id[:]
}

func anyKeeperFirst() (rankKey []byte) { return binary.BigEndian.AppendUint64(nil, rand.Uint64()) }

// joinOnce asks the keepers in one order throughout, so that its calls share a connection.
func (h *Host) joinOnce(ctx context.Context, rankKey []byte) (nat.Address, error) {
	address, family, err := h.locate(ctx, rankKey)
	if err != nil {
		return address, err
	}
	h.contact.mu.Lock()
	h.contact.address = address
	h.contact.mu.Unlock()

	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, h.joinTimeout())
	defer cancel()
	req := api.JoinRequest{Addr: address.Addr, Alt: address.Alt, Region: h.cfg.Region, Voucher: h.voucher()}
	welcome, err := api.AskPatiently(rpc.WithFamily(ctx, family), h.keepers, rankKey, h.deadline().Beat(), api.Join, req)
	if errors.Is(err, context.DeadlineExceeded) && !h.pingedSince(asked) {
		// A firewall that drops the call back keeps the keeper waiting for longer than we do.
		return address, api.NoCallBack(address.Addr)
	} else if err != nil {
		return address, err
	}
	h.learnWelcome(welcome)
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	unfit := unfitAddress(welcome, address)
	if unfit.what != "" && unfit != h.contact.unfit {
		h.log.Warn(unfit.what, "advice", unfit.advice)
	}
	h.contact.unfit = unfit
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

// lastReached returns the time of the last ping, in this run or an earlier one. It is by the wall clock, which
// goes on while a machine sleeps.
func (h *Host) lastReached() time.Time {
	saved := h.state.get().Reached
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	return cmp.Or(h.contact.pingedAt.Round(0), saved)
}

// awaitSilence returns true once no ping has come for some time, and false if ctx ends or the host must show its voucher.
// Meanwhile it keeps the host's addresses up to date.
func (h *Host) awaitSilence(ctx context.Context, silence time.Duration) bool {
	for check := h.nextAddressCheck(); ; {
		select {
		case <-ctx.Done():
			return false
		case <-h.rejoin:
			return false
		case <-h.pinged:
		case <-check:
			if _, err := h.joinOnce(ctx, anyKeeperFirst()); err != nil { // The record stands, and pings show whether it is good.
				h.log.Debug("cannot confirm this host's addresses", "error", err)
			}
			check = h.nextAddressCheck()
		case <-time.After(silence + rand.N(silence/8+1)): // Without jitter, all the hosts of a dead keeper would call at once.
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

// lacksNews reports whether no keeper with a session has been heard for a grace, or since the host started.
func (h *Host) lacksNews() bool {
	grace := h.deadline().Grace()
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	return time.Since(h.contact.newsAt) > grace
}

func (h *Host) tellUnpinged(_ context.Context, _ rpc.Caller, keeperRan time.Duration) (time.Duration, error) {
	grace := h.deadline().Grace()
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	if time.Since(h.contact.backAt) > min(grace, keeperRan) {
		return 0, nil
	}
	return h.contact.unpinged, nil
}

// notePing records a ping, and logs any bad news in it for the owner.
func (h *Host) notePing(news *api.News) {
	c, reached := &h.contact, h.lastReached()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !reached.IsZero() && time.Since(reached) > h.deadline().Grace() {
		if c.backAt, c.unpinged = time.Now(), 0; !c.pingedAt.IsZero() {
			c.unpinged = time.Since(c.pingedAt)
		}
	}
	if c.pingedAt = time.Now(); c.problem != nil && !c.problem.refused {
		c.problem = nil
	}
	signal(h.pinged)
	if news == nil {
		return
	}
	c.newsAt = time.Now()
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
