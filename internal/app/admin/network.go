// Package admin keeps a network's folder: its key, and the keys and settings
// that have been made with it. No running node needs this folder, so it can
// stay on a machine that is switched off.
package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// firstOperator names the operator that a network starts with.
const firstOperator = "operator"

var keyNames = map[identity.Role]string{identity.Admin: "key", identity.Observer: "key for observing"}

// Network is an open network folder.
type Network struct {
	dir    string
	self   *identity.Self
	record record
	// resumed means that [Network.FinishWrites] has found a command cut off.
	resumed    bool
	foreign    *foreignSet                 // nil unless [Network.CatchUp] has had to leave one
	toldOwners map[identity.ID]identity.ID // see [Network.NoteOwner]

	// These bear on the next set: see [Network.changesEpoch].
	endsEpoch bool
	destroyed identity.ID
}

// record is the folder's own account of the network.
type record struct {
	Settings config.Settings `toml:"settings"`
	Keepers  []keeper        `toml:"keepers"` // the members come first
	Members  int             `toml:"members"`
	Former   []formerMembers `toml:"former_members,omitempty"`
	// Sets are all that this folder has signed, taken or overruled, oldest first. One that the swarm has
	// and this lacks is from another copy of the folder, unless it has been overruled.
	Sets      []identity.SignedSet `toml:"sets"`
	Overruled uint64               `toml:"overruled,omitzero"`  // the number of the last such set, or of the last that it has skipped
	Unwritten bool                 `toml:"unwritten,omitempty"` // the other files may be older than this one; see [Network.publish]
	Pending   *pending             `toml:"pending,omitempty"`
	Operators []Operator           `toml:"operators,omitempty"` // that this folder has issued
	Adding    string               `toml:"adding,omitempty"`    // the ID of one whose config is being written
	Seeds     []rpc.Peer           `toml:"seeds,omitempty"`     // see [WriteSeeds]
	Private   *bool                `toml:"private,omitempty"`   // the admin's choice; see [record.scope]

	Terms settings.Terms `toml:"terms,omitempty"` // as in the set

	// A record that has none of these is of an open network.
	Closed             bool                    `toml:"closed,omitempty"`
	RevokedInvitations []identity.InvitationID `toml:"revoked_invitations,omitempty"` // in rising order
	Invitations        []PrivateInvitation     `toml:"invitations,omitempty"`
	Revoking           identity.InvitationID   `toml:"revoking,omitzero"` // the last to be revoked, until the swarm has confirmed that

	// Sides and NoSides are as in the set. SidesChosen means that they are the admin's choice, and not just how a network begins.
	Sides       identity.Sides `toml:"sides,omitempty"`
	NoSides     bool           `toml:"no_sides,omitempty"`
	SidesChosen bool           `toml:"sides_chosen,omitempty"`
}

// MaxFileSize implements [config.Large]. A record keeps every set and every operator.
func (record) MaxFileSize() int { return 1 << 30 }

type keeper struct {
	rpc.Peer
	Number int `toml:"number"` // names its folder, whichever keepers are removed
}

// folder goes by the ID for a keeper that came with another copy's set. A number could be that of another keeper in that copy.
func (k keeper) folder() string {
	if k.Number == 0 {
		return "keeper-" + k.ID.Short()
	}
	return fmt.Sprint("keeper-", k.Number)
}

// Exists reports whether dir holds a network.
func Exists(dir string) bool { return exists(recordFile(dir)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// Open opens the folder that [Init] made.
func Open(dir string) (*Network, error) { return open(dir, config.KeyFile(dir), identity.Admin) }

func open(dir, keyFile string, role identity.Role) (n *Network, err error) {
	n = &Network{dir: dir}
	if err := config.CheckFormat(dir); err != nil {
		return nil, usagef("%v", err)
	} else if err = config.Load(recordFile(dir), &n.record); errors.Is(err, fs.ErrNotExist) {
		return nil, usagef("%s is not the folder that `holdfast init` made", dir)
	} else if err != nil {
		return nil, usagef("%v", err)
	}
	slices.Sort(n.record.RevokedInvitations) // No node would accept a set that had them in another order.
	if err := n.record.validate(); err != nil {
		return nil, usagef("%s: %v", recordFile(dir), err)
	}
	if n.self, err = config.LoadKeyFile(keyFile); err != nil {
		return nil, usagef("%v", err)
	} else if n.self.Role() != role {
		return nil, usagef("%s is not the network's %s", keyFile, keyNames[role])
	}
	if set, err := n.signedSet().Open(n.self.Network()); err != nil {
		return nil, usagef("%s: %v", recordFile(dir), err)
	} else if signed := unit.Duration(set.Deadline); signed != n.record.Settings.Deadline {
		return nil, usagef("%s has the deadline %v, but a network's deadline cannot be changed: put back %v", recordFile(dir), n.record.Settings.Deadline, signed)
	}
	return n, nil
}

// writeInvitations writes the files that tell hosts and readers of the keepers.
func (n *Network) writeInvitations() error {
	if err := n.writeHostInvitations(); err != nil {
		return err
	}
	return config.Client{Invitation: n.Invitation()}.Save(n.ReaderConfig())
}

// Invitation returns what guests and readers need.
func (n *Network) Invitation() config.Invitation {
	invitation := config.Invitation{Network: n.self.Network(), Set: n.signedSet(), Hosts: n.record.Seeds}
	for _, k := range n.record.Keepers {
		invitation.Keepers = append(invitation.Keepers, k.Peer)
	}
	return invitation
}

// Members returns how many of the first keepers embed etcd.
func (n *Network) Members() int { return n.record.Members }

// KeeperDir returns the folder to run the i-th keeper from, counting from zero.
func (n *Network) KeeperDir(i int) string { return filepath.Join(n.dir, n.record.Keepers[i].folder()) }

// OperatorConfig returns the path of the first operator's config.
func (n *Network) OperatorConfig() string { return n.ConfigOf(firstOperator) }

// ReaderConfig returns the path of a config that can only fetch.
func (n *Network) ReaderConfig() string { return n.ConfigOf("reader") }

// ConfigOf returns the usual path of an operator's config.
func (n *Network) ConfigOf(name string) string { return filepath.Join(n.dir, name+".toml") }

// RecoveryKeyFile returns where [Init] left the recovery key, for the admin to take offline.
// Nothing reads that file.
func (n *Network) RecoveryKeyFile() string { return filepath.Join(n.dir, "recovery-key.pem") }

func recordFile(dir string) string { return filepath.Join(dir, "network.toml") }

func usagef(format string, args ...any) error { return rpc.Errorf(rpc.Usage, format, args...) }
