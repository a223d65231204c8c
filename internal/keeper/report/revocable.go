package report

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// checkRevocable fails until the removed keepers' shelves have been signed again. A revocation voids their
// labels for good, and a lost catalog would then pass those shelves over.
func (s *Service) checkRevocable(ctx context.Context, _ rpc.Caller, keeper identity.ID) (rpc.None, error) {
	trust, complete, v := s.Self.Trust(), s.KnowsAll(ctx), s.View()
	refuse := func(format string, args ...any) (rpc.None, error) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "a lost catalog could still need what that keeper signed, since "+format+
			". Its key is refused already, so try again in a deadline", args...)
	}
	switch {
	case trust.Revoked(keeper):
		return rpc.None{}, nil
	case v.Session == 0:
		return rpc.None{}, node.ErrNoQuorum
	case !trust.Omits(keeper) || s.Catalog.Outdated(v.Generation):
		return rpc.None{}, rpc.Errorf(rpc.Unavailable, "this keeper has yet to take in the removal: see `holdfast keeper announce`")
	case !complete || v.LacksEvidence(s.Self.Trust().Set()):
		return refuse("the keepers are waiting for hosts")
	case s.repair.AnyEndangered(v):
		return refuse("a group is short of slots, and may need its old shelves")
	}
	if away := v.Forgotten(trust); len(away) > 0 {
		return refuse("%d hosts that had seats before the catalog was lost have not been heard, such as %v", len(away), away[0])
	} else if host, found := s.hostOfUnprotected(); found {
		return refuse("host %v keeps a slot of a file that is in no packing list, and hosts that are away may have the rest "+
			"(if none are, see \"Files are in no packing list\" in the runbook)", host)
	}
	for h := range v.All() {
		id := h.Record.Peer.ID
		if s.Catalog.ShelfCount(h.Num) > 0 && !trust.Revoked(id) && (h.Status.Scanned != v.Generation.Number || h.Status.Void) {
			return refuse("host %v has not shown that all its shelves are signed again", id)
		}
	}
	return rpc.None{}, nil
}

// hostOfUnprotected returns a host that keeps an unprotected file of a group that has had too few shelves in reach to list any.
func (s *Service) hostOfUnprotected() (_ identity.ID, found bool) {
	ids, _ := s.Catalog.UnlistedGroups()
	for _, id := range ids {
		if rec, known := s.Catalog.Group(id); !known || rec.Contents.Files > 0 || rec.Struck {
			continue
		}
		for _, u := range s.Catalog.UnlistedIn(id) {
			if u.Forgotten && slices.ContainsFunc(u.Places, s.Catalog.IsListedNowhere) {
				h, _ := s.Catalog.Host(u.Host)
				return h.Peer.ID, true
			}
		}
	}
	return identity.ID{}, false
}
