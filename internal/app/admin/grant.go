package admin

import (
	"path/filepath"
	"slices"
	"unicode/utf8"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// GrantOf returns the usual path of an operator's grant.
func (n *Network) GrantOf(name string) string { return filepath.Join(n.dir, name+".grant") }

// AdmitKey is [Network.AddSuccessor] for a key that its operator has made. It writes a grant, which holds no secret.
// If it is cut off, or the grant is lost, it can be called again.
func (n *Network) AdmitKey(id identity.ID, grant identity.Grant, path string, owner *identity.ID) error {
	operator := Operator{ID: id, Name: grant.Name, Quota: grant.Quota, Owner: owner, OwnKey: true}
	known, again := n.issued()[id]
	switch {
	case exists(path):
		return usagef("%s exists already: choose another name", path)
	case !utf8.ValidString(grant.Name):
		return usagef("the name %q is not UTF-8", grant.Name)
	case id == n.self.ID() || id == n.self.Network().Recovery || n.wasKeeper(id):
		return usagef("%v is a key of the network or of a keeper: the operator makes its own with `holdfast operator new-key`", id)
	case again && !known.isAdmittedAs(operator):
		// Both certificates would hold, and the operator could choose between their quotas.
		return usagef("%v has been admitted as %q with another name, quota or --names-of: change its quota with `holdfast operator quota`, or ask for a new key", id, known.Name)
	}
	if !slices.ContainsFunc(n.record.Operators, operator.isAdmittedAs) {
		n.record.Operators = append(n.record.Operators, operator)
	}
	if err := n.saveRecord(); err != nil {
		return err
	}
	var succession *identity.Succession
	if owner != nil {
		succession = new(identity.PassNames(n.self, *owner, id))
	}
	return config.SaveGrant(path, n.self.CertifyPEM(identity.Holder{ID: id, Role: identity.Operator, Grant: grant}), n.Invitation(), succession)
}

func (o Operator) isAdmittedAs(other Operator) bool {
	sameOwner := o.Owner == other.Owner || o.Owner != nil && other.Owner != nil && *o.Owner == *other.Owner
	return o.ID == other.ID && o.Name == other.Name && o.Quota == other.Quota && sameOwner
}
