package admin

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// Codes returns the code for new files, and those that stored files may still have.
func (n *Network) Codes() (current erasure.Code, earlier []erasure.Code) {
	set := n.currentSet()
	return set.Code, slices.DeleteFunc(slices.Clone(set.EarlierCodes), func(c erasure.Code) bool { return c == set.Code })
}

// SetCode signs a set with another code for new files, unless the newest has it already. The caller announces it.
func (n *Network) SetCode(code erasure.Code) error {
	r := n.record
	r.Settings = r.Settings.WithCode(code).Pinned()
	return n.rewrite(r)
}
