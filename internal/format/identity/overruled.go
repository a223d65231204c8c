package identity

import "slices"

// An old copy of the network's folder can sign a later set that lacks a revocation. So an invitation stays revoked
// once any set has revoked it, and nodes keep and pass on such overruled sets until a newer one has all that they revoke.

// Overruled returns the older sets that revoke an invitation which the newest does not. [Trust.Adopt] takes them in any order.
func (t *Trust) Overruled() (signed []SignedSet) {
	for _, set := range t.set.Load().overruled {
		signed = append(signed, set.signed)
	}
	return signed
}

// heldSets is what a node obeys.
type heldSets struct {
	Set       // the newest, with the revocations of all
	newest    *openSet
	overruled []*openSet
}

// with returns what is held once another set has been seen. That is h itself if the set is no news.
func (h *heldSets) with(seen *openSet) *heldSets {
	newest, older := h.newest, seen
	if seen.supersedes(newest) {
		newest, older = seen, newest
	} else if !slices.ContainsFunc(seen.RevokedInvitations, h.Honours) {
		return h
	}
	next := &heldSets{Set: newest.Set, newest: newest}
	for _, old := range append([]*openSet{older}, h.overruled...) {
		if slices.ContainsFunc(old.RevokedInvitations, next.Honours) {
			next.overruled = append(next.overruled, old)
			next.RevokedInvitations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.RevokedInvitations, old.RevokedInvitations))))
		}
	}
	return next
}

// maxOverruled bounds the signatures that one message can have a node check. Each overruled set takes another old copy of the folder.
const maxOverruled = 16
