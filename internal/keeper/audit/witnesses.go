package audit

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A keeper's read hides its key, but not its address, so a host may serve it and nobody else. The other hosts of
// the group are witnesses to that. If over n−k of them fail to read, one of those is honest, or the group is
// at the mercy of liars already. Fewer prove nothing, or liars could evict honest hosts until they held the group.

// read makes one read of a check. What the host serves to this keeper counts as withheld if the witnesses cannot get it.
func (s *Service) read(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) api.Finding {
	began := time.Now()
	result := probe.Read.Run(ctx, s.Node, req)
	own, _ := s.members.MonitorOf(host.Num).Snapshot()
	disputed := own.Status.FailedProbes > 0 || unservedBy(host) > 0 || s.failedReadLately(host)
	if result == api.Served && disputed && !s.loadedByRepair(host.Num) && s.failsWitnesses(ctx, req, time.Since(began)) {
		return api.Withheld
	}
	return result
}

// failsWitnesses reports whether over n−k of a group's other hosts cannot make a read that took this keeper some time.
// One is asked first, so a false report seldom costs an honest host more than one short read.
func (s *Service) failsWitnesses(ctx context.Context, req api.ReadProbeRequest, took time.Duration) bool {
	rec, ok := s.Catalog.Group(req.Group)
	if !ok || took > s.Deadline.ProbeLate() { // Witnesses could fail so slow a host only by running out of time.
		return false
	}
	var witnesses []rpc.Peer
	for i, seat := range rec.Seats {
		if h := s.View().Host(seat.Host); i != req.Source.Index && h.Reachable() {
			witnesses = append(witnesses, h.Record.Peer)
		}
	}
	// The reads share the host's link, with each other and with its other readers.
	failures := func(asked ...rpc.Peer) int {
		req.Brief, req.Evidence = true, nil
		req.Within = min(s.Deadline.ProbeLate()+time.Duration(len(asked)+3)*took, s.Deadline.AnswerLimit())
		reports := probe.Read.Ask(ctx, s.Node, asked, 2*req.Within+s.Deadline.Prompt(), req)
		return len(slices.DeleteFunc(reports, func(r probe.Report[api.Finding]) bool { return r.Result == api.Served || r.Result == api.SharesLate }))
	}
	spare := rec.Code.N - rec.Code.K
	return len(witnesses) > spare && failures(witnesses[node.Rand.IntN(len(witnesses))]) > 0 && failures(witnesses...) > spare
}
