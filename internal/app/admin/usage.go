package admin

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Operator is an operator's key, and what it has stored.
type Operator struct {
	ID    identity.ID `json:"id" toml:"id"`
	Name  string      `json:"name" toml:"name"`            // empty if this folder has no trace of the key
	Quota int64       `json:"quota" toml:"quota,omitzero"` // zero for no limit, or if the name is unknown
	// Owner is that of the names that it writes to, if they are another key's. Release 0.1.0 neither records nor reads it.
	Owner *identity.ID `json:"-" toml:"owner,omitempty"`
	// OwnKey means that the operator made the key itself. The folder then never had its config, and Owner is sure.
	OwnKey bool `json:"-" toml:"own_key,omitempty"`

	Used int64 `json:"used" toml:"-"` // in the bytes that a quota counts
	// Today is what it has stored with a term in its present day, and Allowance the most that it may, or zero for no limit.
	Today     int64 `json:"temporary_today" toml:"-"`
	Allowance int64 `json:"allowance" toml:"-"`
	Revoked   bool  `json:"revoked" toml:"-"`
}

func operatorOf(c config.Client) Operator {
	o := Operator{ID: c.Self.ID(), Name: c.Self.Grant().Name, Quota: c.Self.Grant().Quota}
	if c.Succession != nil {
		o.Owner = &c.Succession.Owner
	}
	return o
}

// OwnerOf returns the owner of the names that a key writes to. If the folder does not know, that is taken to be the key itself.
func (n *Network) OwnerOf(key identity.ID) identity.ID { return *cmp.Or(n.issued()[key].Owner, &key) }

// KnowsOwnerOf reports whether [Network.OwnerOf] is sure without the key's config.
func (n *Network) KnowsOwnerOf(key identity.ID) bool {
	o := n.issued()[key]
	return o.OwnKey || o.Owner != nil
}

// QuotaOf returns the quota that a key was made with. It is zero for no limit, or if the folder does not know.
func (n *Network) QuotaOf(key identity.ID) int64 { return n.issued()[key].Quota }

// issued returns the operators that the folder has recorded, and those whose configs lie in it. The first release recorded none.
func (n *Network) issued() map[identity.ID]Operator {
	known := map[identity.ID]Operator{}
	entries, _ := os.ReadDir(n.dir) // It has just been opened.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".toml" {
			continue
		}
		c, err := config.LoadClient(filepath.Join(n.dir, entry.Name()))
		if err == nil && c.Self.Role() == identity.Operator && c.Network == n.self.Network() {
			known[c.Self.ID()] = operatorOf(c)
		}
	}
	for _, operator := range n.record.Operators {
		operator.Owner = cmp.Or(operator.Owner, known[operator.ID].Owner)
		known[operator.ID] = operator
	}
	return known
}

// OperatorNamed returns the ID of the one operator with a name. It reports false if there is none, or several.
func (n *Network) OperatorNamed(name string) (identity.ID, bool) {
	named := n.issued()
	maps.DeleteFunc(named, func(_ identity.ID, o Operator) bool { return o.Name != name })
	for id := range named {
		return id, len(named) == 1
	}
	return identity.ID{}, false
}

// Operators lists the operators that this folder or the keepers know of, those that have stored most first.
func (n *Network) Operators(ctx context.Context) (all []Operator, _ error) {
	var usage []api.OperatorUsage
	err := n.retryOrder(ctx, "the keepers have not answered", func(keepers *api.Keepers) (err error) {
		if usage, err = api.Ask(ctx, keepers, api.ListOperators, rpc.None{}); err != nil {
			return err
		}
		revoked, err := api.Ask(ctx, keepers, api.Revoked, rpc.None{})
		if err == nil {
			_, err = n.self.Trust().Revoke(revoked...)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	known := n.issued()
	for id, operator := range known {
		operator.Allowance = api.UsualAllowance(operator.Quota)
		known[id] = operator
	}
	for _, u := range usage {
		operator := known[u.ID]
		if operator.ID, operator.Used = u.ID, u.Used; u.Quota != nil {
			operator.Quota = *u.Quota
		}
		if operator.Today, operator.Allowance = u.Today, api.UsualAllowance(operator.Quota); u.Allowance != nil {
			operator.Allowance = *u.Allowance
		}
		known[u.ID] = operator
	}
	for _, operator := range known {
		operator.Revoked = n.self.Trust().Revoked(operator.ID)
		all = append(all, operator)
	}
	slices.SortFunc(all, func(a, b Operator) int {
		return cmp.Or(cmp.Compare(b.Used, a.Used), cmp.Compare(a.Name, b.Name), slices.Compare(a.ID[:], b.ID[:]))
	})
	return all, nil
}

// SetQuota has the keepers overrule the quota in an operator's key. Zero is no limit.
func (n *Network) SetQuota(ctx context.Context, operator identity.ID, bytes int64) error {
	return n.sendQuota(ctx, api.Quota{Operator: operator, Bytes: bytes})
}

// SetAllowance sets the most that an operator may store with a term in a day. Zero is no limit.
func (n *Network) SetAllowance(ctx context.Context, operator identity.ID, bytes int64) error {
	return n.sendQuota(ctx, api.Quota{Operator: operator, Bytes: bytes, Temporary: true})
}

func (n *Network) sendQuota(ctx context.Context, quota api.Quota) error {
	return n.retryOrder(ctx, "the quota may not be set yet", func(keepers *api.Keepers) error {
		_, err := api.Ask(ctx, keepers, api.SetQuota, quota)
		return err
	})
}
