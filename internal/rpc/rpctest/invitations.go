package rpctest

import "github.com/ferrowood/holdfast/internal/format/identity"

// Voucher returns a host's voucher from the invitation with a name.
func (n Network) Voucher(invitation string, host identity.ID) identity.Voucher {
	secret, err := identity.NewInvitation(n.Admin, invitation)
	if err != nil {
		panic(err)
	}
	voucher, err := secret.Vouch(n.Admin.Network(), host)
	if err != nil {
		panic(err)
	}
	return voucher
}

// InvitationID returns the ID of the invitation with a name.
func (n Network) InvitationID(invitation string) identity.InvitationID {
	return n.Voucher(invitation, identity.ID{}).Peek().ID()
}

// SidesOf returns the sides after the first, each with the one invitation of a name.
func (n Network) SidesOf(invitations ...string) (sides identity.Sides) {
	for _, name := range invitations {
		sides = append(sides, []identity.InvitationID{n.InvitationID(name)})
	}
	return sides
}
