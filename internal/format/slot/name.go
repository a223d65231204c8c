package slot

import (
	"fmt"
	"regexp"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Name is a series of versions. As text it is the label, a tilde and the owner's key.
type Name struct {
	Owner identity.ID `cbor:"1,keyasint"`
	Label string      `cbor:"2,keyasint"`
}

// String returns the name as commands and URLs have it.
func (n Name) String() string { return n.Label + "~" + n.Owner.String() }

// Version returns the start of a statement for the name's version with a number.
func (n Name) Version(number uint64) VersionStatement {
	return VersionStatement{Owner: n.Owner, Label: n.Label, Number: number}
}

// ID returns what [Entry.NameID] gives for the name's versions.
func (n Name) ID() Hash { return n.Version(0).NameID() }

// Name returns the name of which v is a version.
func (v VersionStatement) Name() Name { return Name{v.Owner, v.Label} }

var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckLabel returns nil for a label that is safe in a URL and on a command line.
func CheckLabel(label string) error {
	if len(label) > MaxLabel || !labelPattern.MatchString(label) {
		return fmt.Errorf("%.140q is not a label: use up to %d letters, digits, dots, hyphens and underscores, and begin with a letter or digit", label, MaxLabel)
	}
	return nil
}

// VersionRef names one version of a known name.
type VersionRef struct {
	Number uint64 `cbor:"1,keyasint"`
	Root   Hash   `cbor:"2,keyasint"`
}

// Ref returns the number and the root of a [Version].
func (e Entry) Ref() VersionRef { return VersionRef{e.Param, e.Root} }

// RoutingID returns the ID that decides which keeper an entry is offered to. All writers of a name meet at one.
func (e Entry) RoutingID() ContentID {
	if e.Kind == Version {
		return ContentID(e.NameID())
	}
	return e.CID
}

// OpenOwnedVersion is [Head.OpenVersion] for a version whose signer may write to its name.
// A key that has since been revoked counts, or revoking it would void the name's history.
func (h Head) OpenOwnedVersion(network identity.Network) (VersionStatement, error) {
	v, err := h.OpenVersion(network)
	mayWrite := v.Signer == v.Owner || identity.Succession{Owner: v.Owner, Signature: v.Succession}.Allows(network, v.Signer)
	if err == nil && (!mayWrite || v.Parent.Number >= v.Number || CheckLabel(v.Label) != nil) {
		return VersionStatement{}, ErrUnsigned
	}
	return v, err
}
