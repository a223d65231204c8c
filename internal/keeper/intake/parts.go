package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// checkKind refuses an entry that no reader of this network would use.
func (s *Service) checkKind(e slot.Entry) error {
	if size := slot.PartSizeOf(s.Self.Trust().Set()); e.Kind != slot.File && e.Kind != slot.Version && !e.FitsPartSize(size) {
		return rpc.Errorf(rpc.Usage, "this network stores only files, versions of names, parts of %d bytes, and lists of up to %d such parts", size, slot.MaxParts)
	}
	return nil
}

var errNoLastPart = errors.New("no copy of the list's last part could be read")

// proveList returns nil if a list of parts is its file's, and not another level of the same
// tree. See [slot.Entry.HasPart]. The last part may yet be stored, so its absence refutes nothing.
func (s *Service) proveList(ctx context.Context, loc api.Location) error {
	list, gatherer := loc.Place.Entry, s.contests.gatherer
	var lastID bytes.Buffer
	if _, err := gatherer.Fetch(ctx, loc, &lastID, list.Size-merkle.HashSize, list.Size); err != nil {
		return err
	}
	for _, c := range s.Catalog.Find(slot.ContentID(lastID.Bytes())) {
		if rec, ok := s.Catalog.Group(c.Group); ok && list.HasPart(list.Parts()-1, c.Place.Entry) {
			part, size := api.Location{Group: c.Group, Place: c.Place, Sources: s.groups.RepairSources(s.View(), rec)}, c.Place.Entry.Size
			if _, err := gatherer.Fetch(ctx, part, io.Discard, size-1, size); err == nil {
				return nil
			}
		}
	}
	return errNoLastPart
}

func (t *ticket) hasPart() bool {
	return slices.ContainsFunc(t.places, func(p group.Place) bool { return p.Entry.Kind == slot.Part })
}
