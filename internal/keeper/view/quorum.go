package view

import (
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// Quorum says how many of its witnesses a catalog needs. Those that let one catalog be believed overlap those that let any other write.
type Quorum struct {
	Write int // must have saved a mark before a write is acknowledged
	Read  int // must answer for the catalog to be believed
	// WantsCastingVote means that both would be lower with [catalog.Generation.HasCastingVote].
	WantsCastingVote bool
}

// QuorumOf gives a write half of the witnesses. Belief takes a majority, and up to two thirds as far as n-k may still be gone.
// Where n-k can be exactly half, the catalog that has the casting vote needs half for both, and any other a majority.
func QuorumOf(g catalog.Generation, code erasure.Code) Quorum {
	all, mayGo := len(g.Witnesses), code.N-code.K
	half, majority := (all+1)/2, all/2+1
	switch {
	case half == majority || half > mayGo:
		return Quorum{Write: half, Read: max(majority, min(all-mayGo, 2*all/3+1))}
	case all == 0 || g.HasCastingVote():
		return Quorum{Write: half, Read: half}
	}
	return Quorum{Write: majority, Read: majority, WantsCastingVote: true}
}
