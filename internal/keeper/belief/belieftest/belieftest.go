// Package belieftest lets a test put a generation in any state, by way of its stored bytes.
package belieftest

import (
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// RecordOf returns what the catalog would store of a generation.
func RecordOf(g belief.Generation) (r belief.Record) {
	if err := codec.Unmarshal(codec.MustMarshal(g), &r); err != nil {
		panic(err)
	}
	return r
}

// Edit changes that.
func Edit(g *belief.Generation, change func(*belief.Record)) {
	r, revision := RecordOf(*g), g.Revision
	change(&r)
	*g = belief.Of(g.Number, r)
	g.Revision = revision
}
