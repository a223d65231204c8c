package intake

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// A store waits for the slowest of its hosts, and a host's standing says that it is silent only after three beats.
// So the keeper pings the hosts of a group before it opens it, and while it gives out its places. What it
// finds only steers new stores: it is not recorded, and costs no host a seat.
//
// journal/stores-pass-over-silent-hosts.md has the reasons.

// A host is late if its round trip is over lateTimes that of three in four of its group, and lateBy longer.
// The second keeps a keeper from favouring its own continent.
const lateTimes, lateBy = 3, 250 * time.Millisecond

// mostPingWait is the longest that stores wait for a host's ping. Strangers that join slowly can lengthen a keeper's usual round trip at will.
const mostPingWait = 3 * time.Second

// mostPassedOver bounds the hosts that one group passes over for their pings. An operator
// can delay a host's answers by flooding it, and must not get far down the draw that way.
func mostPassedOver(code erasure.Code) int { return max(1, (code.N-code.K)/4) }

// mostRedraws is how many draws pings may cause within a grace. At the target a group loses a host under three times a day. So
// more mean that hosts jitter, and then every new group lags too, while all stores wait for one after another.
const mostRedraws = 3

// pings is what tells this keeper which hosts answer it promptly.
type pings struct {
	*api.Pinger
	sent     recent.Times[identity.ID]
	redraws  *recent.Limiter[struct{}]
	jittered recent.Times[struct{}] // when there were last too many of those
}

// ping begins to ping those of some hosts that it has not just pinged.
func (s *Service) ping(hosts ...rpc.Peer) {
	for _, h := range hosts {
		if time.Since(s.pings.sent.Get(h.ID)) >= s.Deadline.Retry() {
			s.pings.sent.Set(h.ID)
			s.pings.Ping(h)
		}
	}
}

// pingAndWait returns once each host has answered a recent ping, or missed one, or is known to be late.
func (s *Service) pingAndWait(ctx context.Context, hosts ...rpc.Peer) {
	s.ping(hosts...)
	_, late := s.lagging(hosts, s.Client.Latency().RoundTripTo)
	for i, h := range hosts {
		if !slices.Contains(late, i) {
			s.pings.Await(ctx, h.ID)
		}
	}
}

// awaitPings returns once those of some hosts that are being pinged have answered or missed.
func (s *Service) awaitPings(ctx context.Context, hosts []identity.ID) {
	ctx, cancel := context.WithTimeout(ctx, mostPingWait)
	defer cancel()
	for _, id := range hosts {
		s.pings.Await(ctx, id)
	}
}

// lagging returns the indexes of those of a group's hosts that are silent to this keeper, and of those that are late.
func (s *Service) lagging(hosts []rpc.Peer, roundTripTo func(identity.ID) time.Duration) (silent, late []int) {
	trips := make([]time.Duration, len(hosts))
	for i, h := range hosts {
		trips[i] = roundTripTo(h.ID)
	}
	usual := slices.Sorted(slices.Values(trips))[(len(trips)-1)*3/4]
	for i, h := range hosts {
		if s.pings.Silent(h.ID) {
			silent = append(silent, i)
		} else if trips[i] > max(lateTimes*usual, usual+lateBy) {
			late = append(late, i)
		}
	}
	return silent, late
}

// promptness grades an open group by its hosts' pings. It takes two late answers in a row, or one lost packet would
// cost a new group. A group that is being drawn anyway passes over a host for one. While hosts jitter, only a lasting silence counts.
func (s *Service) promptness(rec *group.Record) grade {
	hosts := s.PeersOf(rec)
	silent, late := s.lagging(hosts, s.Client.Latency().LeastRoundTripTo)
	lasting := func(i int) bool { return s.pings.SilentFor(hosts[i].ID, mostPingWait) }
	switch {
	case s.hostsJitter() && !slices.ContainsFunc(silent, lasting):
		return goodHost
	case silent != nil:
		return failingHost
	case late != nil:
		return slowHost
	}
	return goodHost
}

// countRedraw counts the draw of a shared group towards [mostRedraws], if pings have taken the last one out of use.
// Another keeper may have sealed that one meanwhile, and then it may have no seats.
func (s *Service) countRedraw() {
	if rec, ok := s.Catalog.Group(s.table.latestOpen()); ok && rec.Stage == group.Open && s.promptness(rec) > goodHost && !s.pings.redraws.Take(struct{}{}, time.Now()) {
		s.pings.jittered.Set(struct{}{})
	}
}

func (s *Service) hostsJitter() bool {
	return time.Since(s.pings.jittered.Get(struct{}{})) < s.Deadline.Grace()
}

// drawPrompt is [Service.draw] for a new group, but it pings the hosts, and passes over a few that are silent. A shared
// group also passes over late ones. They hardly slow a large file, so distant hosts still get their part of the bytes.
func (s *Service) drawPrompt(ctx context.Context, v *view.View, g *openGroup, w constraints) ([]placement.Host, grade) {
	hosts, worst := s.draw(v, g.key, w)
	return s.passOverLagging(ctx, v, g, w, hosts, worst)
}

// passOverLagging is the second half of [Service.drawPrompt].
func (s *Service) passOverLagging(ctx context.Context, v *view.View, g *openGroup, w constraints, hosts []placement.Host, worst grade) ([]placement.Host, grade) {
	g.passedOver = nil
	var foundSilent, foundLate []group.HostNum
	for hosts != nil {
		peers := make([]rpc.Peer, len(hosts))
		for i, h := range hosts {
			peers[i] = v.Host(h.Num).Record.Peer
		}
		s.pingAndWait(ctx, peers...)
		silent, late := s.lagging(peers, s.Client.Latency().RoundTripTo)
		if g.alone {
			late = nil
		}
		if silent == nil && late == nil {
			break
		}
		for _, i := range silent {
			foundSilent = append(foundSilent, hosts[i].Num)
		}
		for _, i := range late {
			foundLate = append(foundLate, hosts[i].Num)
		}
		except := slices.Concat(foundSilent, foundLate) // A late host is taken back, if a silent one would come in its place.
		except = except[:min(len(except), mostPassedOver(w.code))]
		if slices.Equal(except, g.passedOver) { // Making the shelves will replace any that stay silent.
			return hosts, max(worst, slowHost)
		}
		others, othersWorst := s.choose(v, g.key, w, nil, w.code.N, except)
		if others == nil && silent != nil {
			return hosts, failingHost
		} else if others == nil || othersWorst > max(worst, slowHost) {
			return hosts, max(worst, slowHost)
		}
		hosts, worst, g.passedOver = others, othersWorst, except
	}
	return hosts, worst
}

// goesSilent pings a host that is slow to answer a call, and reports whether it misses a ping before ctx ends.
func (s *Service) goesSilent(ctx context.Context, host rpc.Peer) bool {
	for pause.For(ctx, lateBy) {
		s.pings.Ping(host)
		if s.pings.Await(ctx, host.ID); s.pings.Silent(host.ID) {
			return ctx.Err() == nil
		}
	}
	return false
}

// passOverIfSpare has a new group pass over one more host, if it may, and can be filled without it.
func (s *Service) passOverIfSpare(g *openGroup, w constraints, host group.HostNum) bool {
	if len(g.passedOver) >= mostPassedOver(w.code) {
		return false
	} else if _, worst := s.choose(s.View(), g.key, w, nil, w.code.N, append(slices.Concat(g.passedOver, g.refused), host)); worst > slowHost {
		return false
	}
	g.passedOver = append(g.passedOver, host)
	return true
}

// passOverIfSilent reports whether a host of a group of one file has missed a ping, and may be replaced for that.
// The caller holds the group's lock for replacing.
func (s *Service) passOverIfSilent(ctx context.Context, g *openGroup, code erasure.Code, host *view.Host) bool {
	peer := host.Record.Peer
	s.pings.Ping(peer)
	if s.pings.Await(ctx, peer.ID); !s.pings.Silent(peer.ID) || len(g.passedOver) >= mostPassedOver(code) {
		return false
	}
	g.passedOver = append(g.passedOver, host.Num)
	return true
}
