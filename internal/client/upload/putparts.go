package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/buffers"
)

// putInParts is [Uploader.Put] for a file that is larger than a part. Parts that were each at rest while they were stored may together
// be no state of the file, so it is also hashed as a whole. That comes last, so as to delay no refusal, unless its ID is needed sooner.
func (u *Uploader) putInParts(ctx context.Context, r io.ReaderAt, size int64, o Options) (slot.ContentID, error) {
	network, err := u.newStore(o).network(ctx)
	var stored, hashed slot.ContentID
	switch {
	case err != nil:
	case size <= slot.MaxFileSize && mayHaveWholeFiles(network):
		if hashed, err = hashFile(ctx, r, size, u.core.PartSize()); err == nil {
			stored, err = u.putIfStoredWhole(ctx, network, hashed, r, size, o)
		}
		if err == errNotStoredWhole {
			stored, err = u.putEachPart(ctx, r, size, o)
		}
	default:
		if stored, err = u.putEachPart(ctx, r, size, o); err == nil {
			hashed, err = hashFile(ctx, r, size, u.core.PartSize())
		}
	}
	if err != nil || stored != hashed {
		return slot.ContentID{}, cmp.Or(err, ErrChanged)
	}
	return stored, nil
}

// hashFile returns the content ID of a file of several parts. It hashes those side by side.
func hashFile(ctx context.Context, r io.ReaderAt, size, partSize int64) (slot.ContentID, error) {
	ids := make([]byte, (size+partSize-1)/partSize*merkle.HashSize)
	hashers, hashing := errgroup.WithContext(ctx)
	hashers.SetLimit(min(firstWidth, runtime.GOMAXPROCS(0)))
	for start := int64(0); start < size && hashing.Err() == nil; start += partSize {
		hashers.Go(func() error {
			id, err := hashPart(hashing, r, start, min(partSize, size-start))
			copy(ids[start/partSize*merkle.HashSize:], id[:])
			return err
		})
	}
	if err := cmp.Or(hashers.Wait(), ctx.Err()); err != nil {
		return slot.ContentID{}, errs.Interrupted(ctx, ReadFailure(err))
	}
	return merkle.Root(ids), nil
}

// hashPart returns the ID of one part of a file.
func hashPart(ctx context.Context, r io.ReaderAt, start, size int64) (slot.ContentID, error) {
	const step = 1 << 20 // a power of two, so each step is a whole subtree
	buffer, part := buffers.Borrow(step), streams.UntilDone(ctx, io.NewSectionReader(r, start, size))
	defer buffers.GiveBack(buffer)
	var nodes []byte
	for at := int64(0); at < size; at += step {
		data := (*buffer)[:min(step, size-at)]
		if _, err := io.ReadFull(part, data); err != nil {
			return slot.ContentID{}, err
		}
		node := merkle.Node(data, start+at)
		nodes = append(nodes, node[:]...)
	}
	return merkle.NodeAbove(nodes), nil
}

// putEachPart tries again if the file may have been refused for the sake of others, or for parts that would cost no quota.
func (u *Uploader) putEachPart(ctx context.Context, r io.ReaderAt, size int64, o Options) (slot.ContentID, error) {
	queued, ahead, leave := u.inParts.join(size)
	defer leave()
	newWriter := func(ahead filesAhead, free map[int64]int64) *partWriter {
		w := u.newPartWriter(ctx, o, size)
		w.ahead, w.free, w.unstored = ahead, free, &queued.unstored
		w.unstored.Store(size)
		return w
	}
	if len(ahead) > 0 {
		if cid, err := newWriter(ahead, nil).addAll(ctx, r); errs.CodeOf(err) != rpc.Denied {
			return cid, err
		} else if err := ahead.await(ctx); err != nil {
			return slot.ContentID{}, err
		}
	}
	w := newWriter(nil, nil)
	cid, err := w.addAll(ctx, r)
	if errs.CodeOf(err) != rpc.Denied || o.Term.IsTemporary() {
		return cid, err
	}
	free := u.knownParts(ctx, r, w.begun, size)
	if len(free) == 0 {
		return cid, err
	}
	return newWriter(nil, free).addAll(ctx, r)
}

func (w *partWriter) addAll(ctx context.Context, r io.ReaderAt) (slot.ContentID, error) {
	for start, partSize := int64(0), w.uploader.core.PartSize(); start < w.size; start += partSize {
		part := io.NewSectionReader(r, start, min(partSize, w.size-start))
		if err := w.add(part, part.Size(), func() {}); err != nil {
			return slot.ContentID{}, w.giveUp(err)
		}
	}
	return w.finish(ctx)
}

// knownParts returns the sizes of a file's parts, from an offset on, of which the swarm has a permanent copy.
// It reads no further if it has neither the first nor the last of those, so a new file is still refused at once.
func (u *Uploader) knownParts(ctx context.Context, r io.ReaderAt, from, size int64) map[int64]int64 {
	known, partSize := map[int64]int64{}, u.core.PartSize()
	isKnown := func(start int64) bool {
		if id, err := hashPart(ctx, r, start, min(partSize, size-start)); err == nil {
			for loc := range u.finder.LocationsOf(ctx, id) {
				if !loc.Place.Entry.Term.IsTemporary() {
					return true
				}
			}
		}
		return false
	}
	if from >= size || !isKnown(from) && !isKnown((size-1)/partSize*partSize) {
		return nil
	}
	for start := from; start < size; start += partSize {
		if isKnown(start) {
			known[start] = min(partSize, size-start)
		}
	}
	return known
}

var errNotStoredWhole = errors.New("the swarm has no copy of the file in one piece")

// mayHaveWholeFiles reports whether a network has had a code that release 0f04413 knew.
func mayHaveWholeFiles(network identity.Set) bool {
	known := func(code erasure.Code) bool { return code.Kind != erasure.Lanes }
	return known(network.Code) || slices.ContainsFunc(network.EarlierCodes, known)
}

// putIfStoredWhole stores a file in one piece if the swarm has it so already, as release 0f04413 stored
// those of up to 4 GiB.
func (u *Uploader) putIfStoredWhole(ctx context.Context, network identity.Set, cid slot.ContentID, r io.ReaderAt, size int64, o Options) (slot.ContentID, error) {
	var claimed []slot.Entry
	for loc := range u.finder.LocationsOf(ctx, cid) {
		if e := loc.Place.Entry; e.Kind == slot.File && e.Size == size && e.Term == o.Term && network.HasHadCode(e.Code) {
			claimed = append(claimed, e)
		}
	}
	if len(claimed) == 0 {
		return slot.ContentID{}, errNotStoredWhole
	}
	o.onlyAs = claimed
	return u.newStore(o).run(ctx, r, size)
}
