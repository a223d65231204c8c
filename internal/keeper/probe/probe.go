// Package probe tests a host from where others stand.
//
// A keeper's own calls can mislead it: its link to a host may be cut, and a host may serve
// the keepers' keys and nobody else. So a probe is made by probers: other keepers, hosts
// drawn by seats, or this keeper under a new key. There are two kinds, [Ping] and [Read].
//
// What another node reports is only its word. Package members uses it to confirm a
// silence that the keeper has seen too, and package audit to choose what to read itself.
// An offence rests on [Kind.Run] or on a challenge, or else on the word of over n−k hosts of one group.
package probe

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A Kind is a kind of probe.
type Kind[Request, Result any] struct {
	// Run makes the probe from this keeper.
	Run  func(context.Context, *node.Node, Request) Result
	call rpc.Call[Request, Result]
	// address, if not nil, returns the request as it is for one prober.
	address func(*node.Node, identity.ID, Request) Request
}

var (
	// Ping finds out which of some hosts answer.
	Ping = Kind[api.PingProbeRequest, []bool]{ping, api.PingProbe, nil}
	// Read finds out how a host serves one stripe to a reader and to a rebuilder.
	Read = Kind[api.ReadProbeRequest, api.Finding]{read, api.ReadProbe, withPermit}
)

// A Report is what one prober says that it found.
type Report[Result any] struct {
	Prober identity.ID
	Result Result
}

// Ask has all the probers make the probe at once, and returns the reports that came in time.
func (k Kind[Request, Result]) Ask(ctx context.Context, n *node.Node, probers []rpc.Peer, timeout time.Duration, req Request) []Report[Result] {
	reports := make([]Report[Result], len(probers))
	task.Each(len(probers), func(i int) {
		req := req
		if k.address != nil {
			req = k.address(n, probers[i].ID, req)
		}
		if result, err := node.Ask(ctx, n, timeout, k.call, probers[i], req); err == nil {
			reports[i] = Report[Result]{probers[i].ID, result}
		}
	})
	return slices.DeleteFunc(reports, func(r Report[Result]) bool { return r.Prober == identity.ID{} })
}

// Keepers draws up to count probers from the other keepers that can work.
func Keepers(v *view.View, count int) []rpc.Peer {
	return drawKeepers(v, count, func(k catalog.Keeper) bool { return v.CanWork(k.Peer.ID) })
}

// RestingKeepers is [Keepers] for those that have given up their work. They may be cut off, so a miss of theirs says nothing.
func RestingKeepers(v *view.View, count int) []rpc.Peer {
	return drawKeepers(v, count, func(k catalog.Keeper) bool { return !k.Unsteady && !v.CanWork(k.Peer.ID) })
}

func drawKeepers(v *view.View, count int, eligible func(catalog.Keeper) bool) (keepers []rpc.Peer) {
	for _, k := range v.Keepers {
		if k.Peer.ID != v.Self && eligible(k) {
			keepers = append(keepers, k.Peer)
		}
	}
	node.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	return keepers[:min(count, len(keepers))]
}

// Hosts draws up to count probers from all hosts but one, which may be [group.Vacant].
// They are drawn by seats, or keys that hold nothing could outvote honest hosts.
func Hosts(v *view.View, count int, except group.HostNum) []rpc.Peer {
	return view.Peers(v.SampleBySeats(node.Rand, count, func(h *view.Host) bool { return h.Num != except }))
}

func ping(ctx context.Context, n *node.Node, req api.PingProbeRequest) []bool {
	reached := make([]bool, len(req.Hosts))
	task.Each(len(reached), func(i int) {
		_, err := node.Ask(n.ForProbe(ctx, req.Hosts[i]), n, min(req.Within, n.Deadline.Grace()), api.Ping, req.Hosts[i], api.PaddedPing())
		reached[i] = err == nil
	})
	return reached
}

func read(ctx context.Context, n *node.Node, req api.ReadProbeRequest) api.Finding {
	return readOver(ctx, n, n.Dial, req)
}

// ReadByAnyPath is the Run of [Read], through this keeper's relay for the host if it has one.
// No offence may rest on it, since a relay can hold a read up.
func ReadByAnyPath(ctx context.Context, n *node.Node, req api.ReadProbeRequest) api.Finding {
	if dial, relayed := n.Client.PathTo(req.Source.Peer); relayed {
		return readOver(ctx, n, dial, req)
	}
	return read(ctx, n, req)
}

// readOver uses a key that has never been seen, since a liar may serve keepers' keys alone.
func readOver(ctx context.Context, n *node.Node, dial rpc.Dial, req api.ReadProbeRequest) api.Finding {
	end, err := n.BeginReadProbe(ctx)
	if err != nil {
		return api.Unreachable
	}
	defer end()
	client := rpc.NewClient(identity.NewAnyone(n.Self.Trust().Network()), rpc.ClientOptions{Dial: dial, Source: n.Source})
	defer client.Close()
	return gather.New(client, gather.Options{}).Probe(ctx, withPermit(n, client.Self().ID(), req))
}

func withPermit(n *node.Node, prober identity.ID, req api.ReadProbeRequest) api.ReadProbeRequest {
	req.Permit = n.SharePermit(prober, req.Group, req.Place.Entry.Code)
	return req
}
