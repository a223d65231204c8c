package stopgap

import (
	"context"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// rebuild has a host make a shelf, and prove it. Once there is a quorum it gives no order, and repair takes over one that stands.
func (o *outage) rebuild(ctx context.Context, rec *group.Record, shelf group.ShelfID, to *view.Host, sources []api.Source) error {
	list, _ := o.Catalog.Places(rec.ID)
	if rec.Stage == group.Open { // Its list cannot grow without a quorum, and a longer one would have a later mark.
		rec = rec.Clone()
		rec.Contents = list.Contents()
	}
	sealed, err := o.signer.SealOrder(rec)
	if err != nil {
		return err
	}
	for accepted := false; !accepted; {
		if !lacksQuorum(o.Node) {
			return nil
		}
		_, err := node.Ask(ctx, o.Node, o.Deadline.Grace(), api.Rebuild, to.ReadersPeer, api.RebuildOrder{
			Label: o.signer.Label(rec, shelf.Index, to.Record), Seal: sealed.Seal, List: sealed.List, Sources: sources,
			WriteOffs: rec.WriteOffs, Permit: o.SharePermit(to.Record.Peer.ID, rec.ID, rec.Code),
		})
		refusal, refused := errors.AsType[*rpc.Error](err)
		if accepted = err == nil; !accepted && !(refused && refusal.RetryAfter > 0 && pause.For(ctx, o.Deadline.Beat())) {
			return err
		}
	}
	var p api.Progress
	for !p.Done && pause.For(ctx, o.Deadline.Retry()) {
		p, err = node.Ask(ctx, o.Node, o.Deadline.Grace(), api.AwaitRebuild, to.ReadersPeer, api.RebuildWait{Shelf: shelf, Wait: o.Deadline.Prompt()})
		if rpc.CodeOf(err) == rpc.NotFound { // Another keeper may have ordered the same, and ended it.
			break
		} else if err != nil || !lacksQuorum(o.Node) {
			return err
		}
	}
	node.Ask(ctx, o.Node, o.Deadline.Grace(), api.EndRebuild, to.ReadersPeer, shelf)
	made := slices.DeleteFunc(slices.Clone(list), func(place group.Place) bool { return slices.Contains(p.Holes, place.Offset) })
	if passed, _ := o.Challenger.Passed(ctx, o.Client, challenge.NewQuestion(to.ReadersPeer, shelf, made)); len(passed) < max(1, len(made)) {
		return errors.New("the copy has failed its proof")
	}
	return nil
}
