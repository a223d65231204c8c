package node

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// If the keepers and their witnesses all go back to backups, only a client can show it: see [api.ClientMark].
// A client's word never makes the catalog count a loss, or any stranger could end not_found for everybody.

// marksOf returns the marks that came with the call that ctx belongs to, and whether its caller keeps any.
func marksOf(ctx context.Context) (_ []api.ClientMark, keeps bool) {
	var shown api.ClientMarks
	if !rpc.ReadCookie(ctx, &shown) {
		return nil, false
	}
	return shown.Marks[:min(len(shown.Marks), api.MaxClientMarks)], true
}

func (n *Node) isVoid(g belief.Generation, m api.ClientMark) bool {
	return g.LostSince(m.Loss, m.BehindMS) || g.IsBeforePast(m.Mark) || n.Self.Trust().Revoked(m.Keeper)
}

// CheckCallersMarks fails if the catalog lacks something that the caller has been told. This keeper must have caught up since the call came.
// The error matches [api.ErrNamesUnsure].
func (n *Node) CheckCallersMarks(ctx context.Context) error {
	marks, _ := marksOf(ctx)
	g := n.Catalog.Generation()
	i := slices.IndexFunc(marks, func(m api.ClientMark) bool { return !g.Knows(m.Mark) && !n.isVoid(g, m) })
	if i < 0 {
		return nil
	}
	err := *api.ErrNamesUnsure
	err.Message = "the keepers' catalog lacks writes that keeper " + marks[i].Keeper.Short() + " has confirmed to this client, so they cannot tell it that a file is absent, or which version is the latest. " +
		"If they were restored from backups, the admin must start them with --restored. If that keeper's key was stolen, the admin must revoke it. " +
		"If this config was only used with a copy of the keepers, delete its .marks file"
	return &err
}

// GiveMark sends a mark of this catalog with the reply to the call that ctx belongs to, unless the caller has a later one.
// The caller's marks that this catalog lacks stay, or one more store would have its earlier files denied.
// A catalog with no witnesses gives none. It acknowledges nothing, and may be a copy on which a restore is being rehearsed.
func (n *Node) GiveMark(ctx context.Context, mark group.Mark) {
	marks, keeps := marksOf(ctx)
	g := n.Catalog.Generation()
	if !keeps || mark.Generation == 0 || len(g.Witnesses()) == 0 || !g.Knows(mark) {
		return
	}
	reply := api.NewMark{Mark: api.ClientMark{Mark: mark, Loss: g.LastLoss().At, BehindMS: g.BehindMS()}}
	for _, m := range marks {
		switch {
		case n.isVoid(g, m), g.Knows(m.Mark) && m.Mark.Compare(mark) < 0:
			reply.Replaces = append(reply.Replaces, m)
		case !g.Forgot(m.Mark):
			return
		}
	}
	rpc.SetCookie(ctx, reply)
}
