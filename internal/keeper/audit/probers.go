package audit

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A keeper's read hides its key, but not its address, so a host may serve it and nobody else. The other hosts of
// the group can show that, as probers. If over n−k of them fail to read, one of those is honest, or the group is
// at the mercy of liars already. Fewer prove nothing, or liars could evict honest hosts until they held the group.
// Nor does a prober that can read from nobody, since the fault may be at its own end.

// read makes one read of a check. What the host serves to this keeper counts as withheld if the probers cannot get it.
func (s *Service) read(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) api.Finding {
	began := time.Now()
	result := probe.Read.Run(ctx, s.Node, req)
	own, _ := s.members.MonitorOf(host.Num).Snapshot()
	disputed := own.Status.FailedProbes > 0 || unservedBy(host) > 0 || s.failedReadLately(host)
	if result == api.Served && disputed && !s.loadedByRepair(host.Num) && s.failsProbers(ctx, req, time.Since(began)) {
		return api.Withheld
	}
	return result
}

// failsProbers reports whether over n−k of a group's other hosts cannot make a read that took this keeper some time.
// One is asked first, so a false report seldom costs an honest host more than one short read.
func (s *Service) failsProbers(ctx context.Context, req api.ReadProbeRequest, took time.Duration) bool {
	rec, ok := s.Catalog.Group(req.Group)
	if !ok || took > s.Deadline.ProbeLate() { // Probers could fail so slow a host only by running out of time.
		return false
	}
	var others []api.Source
	var probers []rpc.Peer
	for _, i := range node.Rand.Perm(len(rec.Seats)) {
		if h := s.View().Host(rec.Seats[i].Host); i != req.Source.Index && h.Reachable() {
			others, probers = append(others, api.Source{Index: i, Peer: h.Record.Peer}), append(probers, h.Record.Peer)
		}
	}
	spare := rec.Code.N - rec.Code.K
	if len(probers) <= spare {
		return false
	}
	if _, failed := s.askProbers(ctx, probers[:1], req.Source, req, took); len(failed) == 0 {
		return false
	}
	_, failed := s.askProbers(ctx, probers, req.Source, req, took)
	return len(failed) > spare && s.ableToRead(ctx, failed, others[:min(controlHosts, len(others))], req, took) > spare
}

// controlHosts is how many of a group's other hosts a prober may try, to show that it can read at all.
// With only one, two hosts that both withhold would often cover for each other.
const controlHosts = 4

// ableToRead counts the probers that can make a read from one of the controls other than themselves.
func (s *Service) ableToRead(ctx context.Context, probers []rpc.Peer, controls []api.Source, req api.ReadProbeRequest, took time.Duration) int {
	served := make([][]rpc.Peer, len(controls))
	task.Each(len(controls), func(i int) {
		asked := slices.DeleteFunc(slices.Clone(probers), func(p rpc.Peer) bool { return p.ID == controls[i].Peer.ID })
		served[i], _ = s.askProbers(ctx, asked, controls[i], req, took)
	})
	able := map[identity.ID]bool{}
	for _, p := range slices.Concat(served...) {
		able[p.ID] = true
	}
	return len(able)
}

// askProbers has them read a stripe from one host. Those that do not report are in neither result.
func (s *Service) askProbers(ctx context.Context, asked []rpc.Peer, from api.Source, req api.ReadProbeRequest, took time.Duration) (served, failed []rpc.Peer) {
	req.Source, req.Brief, req.Evidence = from, true, nil
	// The reads share the host's link, with each other and with its other readers.
	req.Within = min(s.Deadline.ProbeLate()+time.Duration(len(asked)+3)*took, s.Deadline.AnswerLimit())
	for _, r := range probe.Read.Ask(ctx, s.Node, asked, 2*req.Within+s.Deadline.Prompt(), req) {
		prober := asked[slices.IndexFunc(asked, func(p rpc.Peer) bool { return p.ID == r.Prober })]
		if r.Result == api.Served || r.Result == api.SharesLate {
			served = append(served, prober)
		} else {
			failed = append(failed, prober)
		}
	}
	return served, failed
}
