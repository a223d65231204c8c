package identity

import (
	"crypto/ed25519"
	"slices"
)

// Vouchers are those that one host has been given, newest first and one for each invitation. A host keeps
// the older ones, so that a start with a revoked invitation cannot cost it a good voucher.
// The list is never changed in place.
type Vouchers []Voucher

// maxVouchers bounds a host's list.
const maxVouchers = 8

// With returns the list with a voucher at its front. The caller has opened that voucher.
func (vs Vouchers) With(v Voucher) Vouchers {
	others := slices.DeleteFunc(slices.Clone(vs), func(old Voucher) bool { return old.Peek().Key == v.Peek().Key })
	return append(Vouchers{v}, others[:min(len(others), maxVouchers-1)]...)
}

// Best returns the newest voucher that a set does not revoke, or else the newest. It is nil if there is none.
func (vs Vouchers) Best(set Set) Voucher {
	if len(vs) == 0 {
		return nil
	}
	return vs[max(0, slices.IndexFunc(vs, func(v Voucher) bool { return set.Honours(v.Peek().ID()) }))]
}

// Peek returns the invitation that a voucher names, and checks no signature. It is for a voucher that has
// been opened once, or is only to be shown to people. It is zero if there is no voucher.
func (v Voucher) Peek() Invitation {
	invitation, _ := readInvitation(v[min(len(v), ed25519.SignatureSize):])
	return invitation
}
