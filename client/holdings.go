package client

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/format/listing"
)

// Holding is a stored file that a version needs.
type Holding struct {
	Stored
	Key string // the first that has bytes in it; empty for a part of the listing
	// IsObject means that it has just the bytes of Key, and is no pack or piece.
	IsObject bool
	Ends     time.Time // see [Content.Term]

	inParts bool
}

// Holdings returns each stored file that the keys with a prefix need, for [Client.Verify] and
// [Client.StatWorst]. It also counts those keys and their bytes. If the error is [Gaps], the results are for all other keys.
func (s *Snapshot) Holdings(ctx context.Context, prefix string) (holdings []Holding, keys, bytes int64, _ error) {
	seen, nodes := map[Stored]bool{}, s.client.parts().Names.Nodes(ctx)
	add := func(h Holding) {
		if !seen[h.Stored] {
			holdings, seen[h.Stored] = append(holdings, h), true
		}
	}
	add(Holding{Stored: Stored{CID: s.version.Name.Version(s.version.Ref.Number).ID(), Root: s.version.Ref.Root}})
	noting := func(cid ContentID) (*listing.Node, error) {
		add(Holding{Stored: Stored{CID: cid}})
		return nodes(cid)
	}
	var gaps Gaps
	for object, err := range s.list(ctx, noting, ListOptions{Prefix: prefix}) {
		if other := gaps.Note(err); other != nil {
			return nil, 0, 0, other
		} else if err != nil {
			continue
		}
		keys, bytes = keys+1, bytes+object.Content.Size()
		for p := range object.Content.pieces.All() {
			holder := Stored(p.Holder())
			if p.Version == 0 && s.version.Name.Owner != s.client.parts().Names.Succession.Owner {
				holder.Root = Root{} // That it is the file's is only its owner's word, so the file is to be read.
			}
			_, ends := object.Content.Term()
			add(Holding{Stored: holder, Ends: ends, Key: object.Key, IsObject: object.Content.Stored() == Stored(p.Holder()), inParts: p.Length > s.client.parts().Core.PartSize()})
		}
	}
	return holdings, keys, bytes, gaps.Err()
}

// StatWorst is [Client.Stat] for whichever of some holdings is worst off. There must be at least one.
// If the error is [ErrExpired], the results are for those that have not.
func (c *Client) StatWorst(ctx context.Context, holdings []Holding) (Holding, FileReport, error) {
	worst, report, err := verify.Worst(ctx, len(holdings), func(ctx context.Context, i int) (FileReport, error) { return c.statHolding(ctx, holdings[i]) })
	if err != nil && !errors.Is(err, ErrExpired) {
		return Holding{}, FileReport{}, err
	}
	return holdings[worst], report, err
}

// statHolding need not read a file whose root is in one of our own names.
func (c *Client) statHolding(ctx context.Context, h Holding) (FileReport, error) {
	if h.inParts || h.Root == (Root{}) {
		return c.StatStored(ctx, h.Stored)
	}
	report, err := c.parts().Verifier.StatRoot(ctx, api.RootRequest{CID: h.CID, Root: h.Root})
	if err == nil && report.Term != h.Term || err != nil && h.Term.IsTemporary() { // The row is wrong about its root, or that may have ended.
		return c.StatStored(ctx, h.Stored)
	}
	return report, err
}
