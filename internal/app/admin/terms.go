package admin

import "github.com/ferrowood/holdfast/internal/format/settings"

// Term is how long a temporary file is kept.
type Term = settings.Term

// UsualTerms are those of a new network: a week for daily snapshots, and a month for weekly ones.
var UsualTerms, _ = settings.ParseTerms("7d", "30d")

// Terms returns those that the newest set lets writers choose.
func (n *Network) Terms() settings.Terms { return n.currentSet().Terms }

// SetTerms signs a set with some terms, unless the newest has them already. The caller announces it.
func (n *Network) SetTerms(terms settings.Terms) error {
	r := n.record
	r.Terms = terms
	return n.rewrite(r)
}
