package view

import (
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// Quorum says how many of its witnesses a catalog needs. Those that let one catalog be believed overlap those that let any other write.
type Quorum struct {
	Write int // must have saved a mark before a write is acknowledged
	Read  int // must answer for the catalog to be believed
}

// QuorumOf gives a write half of the witnesses. Belief takes a majority, and up to two thirds as far as n-k may still be gone.
func QuorumOf(witnesses group.Holders, code erasure.Code) Quorum {
	all, mayGo := len(witnesses), code.N-code.K
	return Quorum{Write: (all + 1) / 2, Read: min(all, max(all/2+1, min(all-mayGo, 2*all/3+1)))}
}
