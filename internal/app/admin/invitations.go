package admin

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// FirstInvitation names the private invitation that a network starts with, whose file is invitation.txt.
const FirstInvitation = "default"

// PrivateInvitation is one that this folder has made. Its secret follows from the network's key and the
// name, so it is stored nowhere but in the invitation's own file.
type PrivateInvitation struct {
	Name string                `toml:"name" json:"name"`
	ID   identity.InvitationID `toml:"id" json:"id"`
}

// Invitations returns all that this folder has made, oldest first.
func (n *Network) Invitations() []PrivateInvitation { return n.record.Invitations }

// IsRevoked reports whether this folder has revoked an invitation.
func (n *Network) IsRevoked(v PrivateInvitation) bool {
	return slices.Contains(n.record.RevokedInvitations, v.ID)
}

// Closed reports whether most seats are for invited hosts.
func (n *Network) Closed() bool { return n.record.Closed }

// InvitationFile returns the path of the [FirstInvitation]. In a network that was made before invitations
// could be private, that file holds no secret, and it stays so, as it may have been published.
func (n *Network) InvitationFile() string { return n.InvitationFileOf(FirstInvitation) }

// InvitationFileOf returns the path of a private invitation.
func (n *Network) InvitationFileOf(name string) string {
	if name == FirstInvitation {
		return filepath.Join(n.dir, "invitation.txt")
	}
	return filepath.Join(n.dir, "invitation-"+name+".txt")
}

// GuestInvitationFile returns the path of the invitation that may be published.
func (n *Network) GuestInvitationFile() string { return filepath.Join(n.dir, "guest-invitation.txt") }

// FindInvitation returns the newest invitation with a name, revoked or not.
func (n *Network) FindInvitation(name string) (PrivateInvitation, error) {
	for _, v := range slices.Backward(n.record.Invitations) {
		if v.Name == name {
			return v, nil
		}
	}
	return PrivateInvitation{}, usagef("%s has made no invitation named %.80q: see `holdfast invitation list`. If another copy of the folder made it, add it here first", n.dir, name)
}

// InvitationToRevoke returns the invitation that works under a name, or the one whose revocation was cut off. If this folder
// knows only revoked ones, that is the next of the name's series: another copy may have made it, which leaves no trace in the swarm.
func (n *Network) InvitationToRevoke(name string) (PrivateInvitation, error) {
	if v, err := n.FindInvitation(name); err != nil || !n.IsRevoked(v) || v.ID == n.record.Revoking {
		return v, err
	}
	return n.nextInvitation(name)
}

// EndRevocation records that the swarm has confirmed the last revocation.
func (n *Network) EndRevocation() error {
	n.record.Revoking = 0
	return n.saveRecord()
}

// hasInvitation reports whether a name is that of an invitation that has not been revoked.
func (n *Network) hasInvitation(name string) bool {
	v, err := n.FindInvitation(name)
	return err == nil && !n.IsRevoked(v)
}

// AddInvitation makes a private invitation, and writes its file. The keepers need not be told.
// The name of a revoked invitation may be used again, and gives another key.
// The swarm's hosts show the invitations that only another copy of the folder has made.
func (n *Network) AddInvitation(name string, hosts ...api.HostReport) (PrivateInvitation, error) {
	if all := n.record.Invitations; n.resumed && n.hasInvitation(name) && all[len(all)-1].Name == name {
		return n.FindInvitation(name)
	} else if n.hasInvitation(name) {
		return PrivateInvitation{}, usagef("there is an invitation named %s already, in %s: choose another name", name, n.InvitationFileOf(name))
	}
	if _, unknown := n.FindInvitation(name); unknown != nil && name != FirstInvitation {
		if _, err := os.Lstat(n.InvitationFileOf(name)); err == nil {
			return PrivateInvitation{}, usagef("%s exists, and would be replaced: choose another name", n.InvitationFileOf(name))
		}
	}
	if err := identity.CheckInvitationName(name); err != nil {
		return PrivateInvitation{}, usagef("%v", err)
	} else if err := n.checkSidesChosen(hosts); err != nil {
		return PrivateInvitation{}, err
	}
	v, err := n.recordInvitation(name)
	if err != nil {
		return PrivateInvitation{}, err
	}
	return v, n.publish()
}

func (n *Network) recordInvitation(name string) (PrivateInvitation, error) {
	v, err := n.nextInvitation(name)
	if err == nil {
		n.record.Invitations = append(n.record.Invitations, v)
	}
	return v, err
}

func (n *Network) nextInvitation(name string) (PrivateInvitation, error) {
	secret, err := n.secretOf(name)
	if err != nil {
		return PrivateInvitation{}, usagef("%v", err)
	}
	return PrivateInvitation{name, secret.ID()}, nil
}

func (n *Network) secretOf(name string) (identity.InvitationSecret, error) {
	return identity.NewInvitation(n.self, name, n.record.RevokedInvitations...)
}

// RevokeInvitation signs a set under which an invitation's hosts are guests, unless the newest says so already.
// The caller announces it.
func (n *Network) RevokeInvitation(v PrivateInvitation) error {
	r := n.record
	if r.Revoking = v.ID; !slices.Contains(r.Invitations, v) {
		r.Invitations = append(r.Invitations, v)
	}
	r.revoke(v.ID)
	if len(r.RevokedInvitations) > identity.MaxRevokedInvitations {
		return usagef("a network can revoke at most %d invitations: revoke this one's hosts by their IDs, with `holdfast operator revoke`", identity.MaxRevokedInvitations)
	}
	return n.rewrite(r)
}

func (r *record) revoke(ids ...identity.InvitationID) {
	r.RevokedInvitations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.RevokedInvitations, ids))))
}

// SetClosed signs a set that closes or opens the network, unless the newest says so already. The caller announces it.
func (n *Network) SetClosed(closed bool) error {
	r := n.record
	if closed && !r.Closed && len(r.Sides) == 0 && len(n.inForce(nil)) < 3 {
		r.NoSides = true // An open network had no limit to lose, so it begins as a new one does.
	}
	r.Closed = closed
	return n.rewrite(r)
}

// writeHostInvitations writes every invitation's file, with the keepers and the set of now. The file of a revoked
// one becomes a guest's, so that a host whose command names it still starts.
func (n *Network) writeHostInvitations() error {
	public := n.Invitation()
	if err := public.Save(n.GuestInvitationFile()); err != nil {
		return err
	}
	names := []string{FirstInvitation}
	for _, v := range n.record.Invitations {
		names = append(names, v.Name)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if err := n.writeInvitation(name, public); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) writeInvitation(name string, public config.Invitation) error {
	if !n.hasInvitation(name) {
		return public.Save(n.InvitationFileOf(name))
	}
	secret, err := n.secretOf(name)
	if err != nil {
		return err
	}
	return public.SavePrivate(n.InvitationFileOf(name), secret)
}
