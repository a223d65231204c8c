package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ErrNameChanged matches the refusal of a [Mend] that was decided from a version which is no longer the latest.
var ErrNameChanged = &rpc.Error{Code: Failed, Cause: "name_changed"}

var errGapMayClose = rpc.Errorf(Unavailable, "its hosts may come back; try again once they have, or the keepers have given them up")

// Mend is a plan to fill or delete the gaps of a name's latest version. Keys that were written or deleted after a gap's part
// of the listing stay as they are, and so do all earlier versions.
type Mend struct {
	Version uint64 // that it was decided from
	Steps   []MendStep

	name    *Name
	base    *Snapshot
	from    uint64
	patches []listing.Patch
}

// MendStep is what a [Mend] does about one gap.
type MendStep struct {
	Gap    *Gap
	Filled int  // keys that it takes from the earlier version. The gap's other keys become absent, but for those in Left
	Left   Gaps // the parts of the gap that the earlier version cannot tell of either
}

// ChangesNothing reports whether there is no gap, or the earlier version has the same ones.
func (m *Mend) ChangesNothing() bool { return len(m.patches) == 0 }

// PlanMend plans to give each gap that may have keys with a prefix what an earlier version has in the range that its lost part was written for, or if from is nil,
// to delete the keys in it. It changes nothing. The error is [Unavailable] until the keepers have given up each gap's hosts.
func (n *Name) PlanMend(ctx context.Context, prefix string, from *Snapshot) (*Mend, error) {
	if err := n.CheckWritable(); err != nil {
		return nil, err
	} else if from != nil && from.version.Name != n.name.ID {
		return nil, rpc.Errorf(Usage, "a gap of %q can be filled only from one of its own versions", n.name.ID.Label)
	}
	base, err := n.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	gaps, err := base.Gaps(ctx, prefix)
	if err != nil {
		return nil, err
	}
	m := &Mend{Version: base.Version(), name: n, base: base}
	for _, gap := range gaps {
		if err := n.checkLost(ctx, gap); err != nil {
			return nil, err
		} else if err := m.add(ctx, gap, from); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// checkLost returns nil if the keepers call a gap's node lost.
func (n *Name) checkLost(ctx context.Context, gap *Gap) error {
	err := n.name.UnlessLost(ctx, api.RootRequest{CID: gap.node.Node}, gap.Err)
	if err == names.ErrHostsAway {
		away := *gap
		away.Err = errGapMayClose
		return &away
	}
	return err
}

func (m *Mend) add(ctx context.Context, gap *Gap, from *Snapshot) error {
	step, patch := MendStep{Gap: gap}, listing.Patch{Gap: gap.node}
	if from != nil {
		keys, err := m.rangeAsWritten(ctx, gap.node)
		if err != nil {
			return err
		}
		var ok bool
		if patch, ok, err = listing.PatchFrom(from.version.Record, m.name.client.parts().Names.Nodes(ctx), gap.node, keys); err != nil {
			return from.readFailure(ctx, err)
		} else if ctx.Err() != nil {
			return errs.Interrupted(ctx, errs.ErrUnfinished)
		} else if !ok {
			m.Steps = append(m.Steps, MendStep{Gap: gap, Left: Gaps{gap}})
			return nil
		}
		m.from = from.Version()
	}
	for _, left := range patch.Gaps {
		if err := step.Left.Note(from.readFailure(ctx, left)); err != nil {
			return err
		}
	}
	newer, err := m.base.version.Record.Above(m.name.client.parts().Names.Nodes(ctx), gap.node)
	if err != nil {
		return m.base.readFailure(ctx, err)
	}
	for i, row := range patch.Rows {
		if row.Deleted {
			continue
		} else if _, hidden := slices.BinarySearchFunc(newer, row, func(a, b listing.Row) int { return cmp.Compare(a.Key, b.Key) }); !hidden {
			step.Filled++
		}
		c := Change{Object: objectOf(&m.name.name.ID, row)}
		c.noteWritten(max(c.latestDateS(), m.base.unknownDateS())) // Readers may have the lost row's object.
		patch.Rows[i] = c.row()
	}
	m.Steps, m.patches = append(m.Steps, step), append(m.patches, patch)
	return nil
}

// rangeAsWritten returns the range that a gap's node had in the earliest version that shows it. The gap's other keys have been
// deleted since, and must not be filled. It passes over what is lost of the history, but waits for hosts that may come back.
func (m *Mend) rangeAsWritten(ctx context.Context, gap *listing.Gap) (listing.Range, error) {
	keys, nodes, last := gap.Range, m.name.client.parts().Names.Nodes(ctx), m.base.version
	for v, err := range m.base.version.Ancestry(ctx) {
		if err != nil && last.Ref.Number%slot.ResumeStep == 0 {
			return keys, ctx.Err() // The loss that it was resumed after may have taken the versions before it.
		} else if err != nil {
			return keys, m.name.name.UnlessLost(ctx, api.RootRequest{CID: last.Name.Version(last.Ref.Number - 1).ID()}, err)
		}
		isNewTree := v.Record.Tree != last.Record.Tree
		if last = v; !isNewTree {
			continue
		}
		narrower, has, err := v.Record.Narrow(nodes, gap, keys)
		if other, isGap := err.(*listing.Gap); isGap {
			err = m.name.checkLost(ctx, (&Snapshot{m.name.client, v}).gapAt(other))
		} else if err == nil && !has {
			break
		}
		if keys = narrower; err != nil {
			return keys, err
		}
	}
	return keys, nil
}

// Apply makes the version that follows the plan's, and returns its number. The error matches [ErrNameChanged] if the name has had
// another write since. If the plan [Mend.ChangesNothing], so does Apply.
func (m *Mend) Apply(ctx context.Context) (version uint64, err error) {
	if m.ChangesNothing() {
		return m.Version, nil
	}
	n, patches := m.name, slices.Clone(m.patches)
	for i := range patches {
		if patches[i].Rows, err = n.name.WithStoredBytes(ctx, patches[i].Rows, m.from); err != nil {
			return 0, err
		}
	}
	base := m.base
	record, nodes, err := base.version.Record.Mend(n.client.parts().Names.Nodes(ctx), listing.DefaultShape, patches)
	if err != nil {
		return 0, base.readFailure(ctx, err)
	}
	err = n.writeFailure(n.name.PublishMended(ctx, *base.version, record, nodes, base.unknownDateS))
	if errors.Is(err, api.ErrOvertaken) {
		return 0, nameChanged(n, m.Version)
	} else if err != nil {
		return 0, err
	}
	return m.Version + 1, nil
}

// CheckVersion returns an error that matches [ErrNameChanged], unless the plan was decided from a version.
func (m *Mend) CheckVersion(version uint64) error {
	if version != m.Version {
		return nameChanged(m.name, version)
	}
	return nil
}

func nameChanged(n *Name, version uint64) error {
	err := *ErrNameChanged
	err.Message = fmt.Sprintf("%q is not at version %d, or has been written to since, so nothing was mended. Stop its writers, and look at the plan again", n.name.ID.Label, version)
	return &err
}
