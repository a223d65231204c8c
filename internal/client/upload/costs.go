package upload

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Costs returns what a store of a file would be charged for each of its parts, by the part's ID. It sends nothing.
func (u *Uploader) Costs(ctx context.Context, r io.ReaderAt, size int64, isTemporary bool) (map[slot.ContentID]int64, error) {
	network, err := u.core.Welcome(ctx)
	costs, partSize := map[slot.ContentID]int64{}, u.core.PartSize()
	for start := int64(0); err == nil && start < size; start += partSize {
		part := slot.Entry{Code: network.Code, Size: min(partSize, size-start)}
		var id slot.ContentID
		if size > partSize {
			id, err = hashPart(ctx, r, start, part.Size)
		} else {
			id, err = hashWhole(ctx, r, size)
		}
		if err == nil && (isTemporary || !u.hasPermanent(ctx, id)) {
			costs[id] = part.Layout().Cost()
		}
	}
	return costs, err
}

func hashWhole(ctx context.Context, r io.ReaderAt, size int64) (slot.ContentID, error) {
	hasher := merkle.NewHasher(size, nil)
	if _, err := io.Copy(hasher, streams.UntilDone(ctx, io.NewSectionReader(r, 0, size))); err != nil {
		return slot.ContentID{}, err
	}
	return hasher.Sum()
}

// hasPermanent reports whether the swarm has a permanent copy of a file or a part, which is then not charged again.
func (u *Uploader) hasPermanent(ctx context.Context, id slot.ContentID) bool {
	for loc := range u.finder.LocationsOf(ctx, id) {
		if !loc.Place.Entry.Term.IsTemporary() {
			return true
		}
	}
	return false
}
