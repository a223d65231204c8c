package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// putInParts is [Client.Put] for a file that is larger than a part. Parts that were each at rest while they were stored may together
// be no state of the file, so it is also hashed as a whole. That comes last, so as to delay no refusal, unless its ID is needed sooner.
func (c *Client) putInParts(ctx context.Context, r io.ReaderAt, size int64, o putOptions) (ContentID, error) {
	network, err := c.newStore(o).network(ctx)
	var stored, hashed ContentID
	switch {
	case err != nil:
	case size <= slot.MaxFileSize && mayHaveWholeFiles(network):
		if hashed, err = hashFile(ctx, r, size, c.partSize()); err == nil {
			stored, err = c.putIfStoredWhole(ctx, network, hashed, r, size, o)
		}
		if err == errNotStoredWhole {
			stored, err = c.putEachPart(ctx, r, size, o)
		}
	default:
		if stored, err = c.putEachPart(ctx, r, size, o); err == nil {
			hashed, err = hashFile(ctx, r, size, c.partSize())
		}
	}
	if err != nil || stored != hashed {
		return ContentID{}, cmp.Or(err, ErrChanged)
	}
	return stored, nil
}

// hashFile returns the content ID of a file of several parts. It hashes those side by side.
func hashFile(ctx context.Context, r io.ReaderAt, size, partSize int64) (ContentID, error) {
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
		return ContentID{}, interrupted(ctx, readFailure(err))
	}
	return merkle.Root(ids), nil
}

// hashPart returns the ID of one part of a file.
func hashPart(ctx context.Context, r io.ReaderAt, start, size int64) (ContentID, error) {
	const step = 1 << 20 // a power of two, so each step is a whole subtree
	buffer, part := borrow(step), contextReader{ctx, io.NewSectionReader(r, start, size)}
	defer giveBack(buffer)
	var nodes []byte
	for at := int64(0); at < size; at += step {
		data := (*buffer)[:min(step, size-at)]
		if _, err := io.ReadFull(part, data); err != nil {
			return ContentID{}, err
		}
		node := merkle.Node(data, start+at)
		nodes = append(nodes, node[:]...)
	}
	return merkle.NodeAbove(nodes), nil
}

// putEachPart tries again if the file may have been refused for the sake of others, or for parts that would cost no quota.
func (c *Client) putEachPart(ctx context.Context, r io.ReaderAt, size int64, o putOptions) (ContentID, error) {
	queued, ahead, leave := c.inParts.join(size)
	defer leave()
	newWriter := func(ahead filesAhead, free map[int64]int64) *partWriter {
		w := c.newPartWriter(ctx, o, size)
		w.ahead, w.free, w.unstored = ahead, free, &queued.unstored
		w.unstored.Store(size)
		return w
	}
	if len(ahead) > 0 {
		if cid, err := newWriter(ahead, nil).addAll(ctx, r); CodeOf(err) != Denied {
			return cid, err
		} else if err := ahead.await(ctx); err != nil {
			return ContentID{}, err
		}
	}
	w := newWriter(nil, nil)
	cid, err := w.addAll(ctx, r)
	if CodeOf(err) != Denied {
		return cid, err
	}
	free := c.knownParts(ctx, r, w.begun, size)
	if len(free) == 0 {
		return cid, err
	}
	return newWriter(nil, free).addAll(ctx, r)
}

func (w *partWriter) addAll(ctx context.Context, r io.ReaderAt) (ContentID, error) {
	for start, partSize := int64(0), w.client.partSize(); start < w.size; start += partSize {
		part := io.NewSectionReader(r, start, min(partSize, w.size-start))
		if err := w.add(part, part.Size(), func() {}); err != nil {
			return ContentID{}, w.giveUp(err)
		}
	}
	return w.finish(ctx)
}

// knownParts returns the sizes of a file's parts, from an offset on, of which the swarm has a copy.
// It reads no further if it has neither the first nor the last of those, so a new file is still refused at once.
func (c *Client) knownParts(ctx context.Context, r io.ReaderAt, from, size int64) map[int64]int64 {
	known, partSize := map[int64]int64{}, c.partSize()
	isKnown := func(start int64) bool {
		if id, err := hashPart(ctx, r, start, min(partSize, size-start)); err == nil {
			for range c.locationsOf(ctx, id) {
				return true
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
func (c *Client) putIfStoredWhole(ctx context.Context, network identity.Set, cid ContentID, r io.ReaderAt, size int64, o putOptions) (ContentID, error) {
	var claimed []slot.Entry
	for loc := range c.locationsOf(ctx, cid) {
		if e := loc.Place.Entry; e.Kind == slot.File && e.Size == size && network.HasHadCode(e.Code) {
			claimed = append(claimed, e)
		}
	}
	if len(claimed) == 0 {
		return ContentID{}, errNotStoredWhole
	}
	o.onlyAs = claimed
	return c.newStore(o).run(ctx, r, size)
}
