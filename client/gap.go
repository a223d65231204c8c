package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
)

// Gap is the error for a part of a version's listing that cannot be read. The keys from First up to, and not including, End are
// unknown, but for those that have been written or deleted since. They return with that part's hosts, or by [Name.PlanMend].
// Its code is [Unavailable], unless the part is no valid listing.
type Gap struct {
	First, End string // an empty End is no bound
	Err        error

	in   *Snapshot
	node *listing.Gap
}

// Persists asks for the gap's part of the listing again, and reports whether it still cannot be read.
func (g *Gap) Persists(ctx context.Context) bool {
	_, err := g.in.client.parts().Names.Node(ctx, g.node.Node)
	return err != nil
}

// Keys describes the gap's range.
func (g *Gap) Keys() string {
	switch {
	case g.First == "" && g.End == "":
		return "all keys"
	case g.First == "":
		return fmt.Sprintf("the keys before %.200q", g.End)
	case g.End == "":
		return fmt.Sprintf("the keys from %.200q on", g.First)
	}
	return fmt.Sprintf("the keys from %.200q to before %.200q", g.First, g.End)
}

func (g *Gap) Error() string {
	return fmt.Sprintf("version %d of %q has a gap in its listing, for %s: %v", g.in.Version(), g.in.version.Name.Label, g.Keys(), g.Err)
}

func (g *Gap) Unwrap() error { return g.Err }

// Gaps is the error of a call that went on past some gaps. Its other results are right for all other keys.
type Gaps []*Gap

func (gaps Gaps) Error() string {
	var lines []string
	for _, g := range gaps {
		lines = append(lines, g.Error())
	}
	return strings.Join(lines, "\n")
}

func (gaps Gaps) Unwrap() (all []error) {
	for _, g := range gaps {
		all = append(all, g)
	}
	return all
}

// Note adds the error of a listing to gaps if it is a [Gap]. It returns any other.
func (gaps *Gaps) Note(err error) error {
	if gap, ok := errors.AsType[*Gap](err); ok {
		*gaps = append(*gaps, gap)
		return nil
	}
	return err
}

// Err returns gaps, or nil if there are none.
func (gaps Gaps) Err() error {
	if len(gaps) == 0 {
		return nil
	}
	return gaps
}

// Gaps reads the listing of the keys with a prefix, and returns the parts that cannot be read.
func (s *Snapshot) Gaps(ctx context.Context, prefix string) (gaps Gaps, _ error) {
	for _, err := range s.List(ctx, ListOptions{Prefix: prefix}) {
		if err := gaps.Note(err); err != nil {
			return nil, err
		}
	}
	return gaps, nil
}

// readFailure is [names.Version.Failure] for a read of the listing. A node that there was no time for is no gap.
func (s *Snapshot) readFailure(ctx context.Context, err error) error {
	if gap, ok := errors.AsType[*listing.Gap](err); ok && ctx.Err() == nil {
		return s.gapAt(gap)
	}
	return s.version.Failure(err)
}

func (s *Snapshot) gapAt(gap *listing.Gap) *Gap {
	return &Gap{First: string(gap.First), End: string(gap.End), Err: gap.Err, in: s, node: gap}
}

// clockSlack is how far a writer's clock may have been ahead of ours.
const clockSlack = time.Hour

// unknownDateS returns the latest date that a key in a gap is taken to have had.
func (s *Snapshot) unknownDateS() int64 {
	return max(time.Now().Add(clockSlack).Unix(), s.version.Record.DeletedS)
}

// writeFailure makes a [Gap] of a write's refusal for one.
func (n *Name) writeFailure(err error) error {
	if e, ok := err.(*names.GapError); ok {
		return fmt.Errorf("no more can be written into a gap until it is mended: %w", (&Snapshot{n.client, e.Base}).gapAt(e.Gap))
	}
	return err
}
