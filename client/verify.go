package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// verifyBatch is how many files share their challenges. A dead host costs
	// two timeouts for each batch.
	verifyBatch = 4 * api.MaxLookup
	// sampleWidth is how many stripes are read at once.
	sampleWidth = 16
	// lookupPart is how many files share a look-up that is repeated. Under the default code the
	// answer has 25 kB, and those of three keepers at once take under 5 s at 140 kbit/s.
	lookupPart = 16
)

// Stored names a file to find or to verify.
type Stored struct {
	CID  ContentID
	Root Root // from [WithRoot] or an earlier [Verdict]; zero if it is not known
}

// Verdict is what [Client.Verify] found of one file.
type Verdict struct {
	CID      ContentID      `json:"cid"`
	Root     Root           `json:"root,omitzero"` // if one is known to be the file's
	K        int            `json:"k"`
	N        int            `json:"n"`
	Proved   int            `json:"proved"` // slots, each by a different host
	Unproved []UnprovedSlot `json:"unproved,omitempty"`
	// Err is nil if all n slots were proved, [Failed] if the file can still be
	// read, and otherwise [Unavailable] or [NotFound].
	Err error `json:"-"`
}

// UnprovedSlot is a slot that gave no good proof.
type UnprovedSlot struct {
	Index  int         `json:"index"`
	Host   identity.ID `json:"host,omitzero"`
	Reason string      `json:"reason"`
}

// Depth is how far [Client.Verify] goes with a file whose root is known.
type Depth int

const (
	// ProofsAndSample also reads one random stripe of each file, of at most
	// 256 KiB, to show that its hosts serve readers.
	ProofsAndSample Depth = iota
	// ProofsOnly reads no stripe.
	ProofsOnly
	// enoughToRead also waits for no more proofs than k.
	enoughToRead
)

// Verify has every slot of some files proved now, and yields a verdict for each
// file, in order. It draws the cells and checks the proofs itself: keepers only
// say where to ask. Each host must also give a fingerprint of all of its slot. It takes an operator's key.
//
// A proof shows only that a host has what was stored under some root. So a copy
// whose root is not known to be the file's is also read in full.
func (c *Client) Verify(ctx context.Context, files []Stored, depth Depth) iter.Seq[Verdict] {
	return func(yield func(Verdict) bool) {
		for batch := range slices.Chunk(files, verifyBatch) {
			for _, verdict := range c.verifyBatch(ctx, batch, depth) {
				if verdict.Err != nil {
					verdict.Err = interrupted(ctx, verdict.Err)
				}
				if !yield(verdict) {
					return
				}
			}
		}
	}
}

// verifyBatch tries each file's locations in turn, until one is whole.
func (c *Client) verifyBatch(ctx context.Context, files []Stored, depth Depth) []Verdict {
	if catchUp(ctx, c.throttle.wire); ctx.Err() != nil { // Earlier proofs count towards the rate.
		verdicts := make([]Verdict, len(files))
		for i, f := range files {
			verdicts[i] = Verdict{CID: f.CID, Root: f.Root, Err: ErrUnverified}
		}
		return verdicts
	}
	cids := make([]ContentID, len(files))
	for i, f := range files {
		cids[i] = f.CID
	}
	verdicts, pages := c.locateAll(ctx, cids)
	for i, f := range files {
		verdicts[i].Root = f.Root
		pages[i].Locations = rootFirst(pages[i].Locations, f.Root) // The known root is the cheap one to check.
	}
	readable := make([]*slot.Entry, len(files)) // the entry of each file's best copy, if that can be read
	for {
		var copies []*storedCopy
		for i := range verdicts {
			for verdicts[i].Err != nil {
				loc, ok := c.takeLocation(ctx, cids[i], &pages[i])
				if !ok {
					break
				}
				// A file has one root under each code and kind, so the others need not be tried.
				if own, entry := readable[i], loc.Place.Entry; own == nil || own.Code != entry.Code || own.Kind != entry.Kind || own.Root == entry.Root {
					stored := newStoredCopy(i, loc)
					stored.unheard = awaitsHosts(pages[i].Whereabouts, loc)
					copies = append(copies, stored)
					break
				}
			}
		}
		if len(copies) == 0 {
			return verdicts
		}
		if c.throttle.down != nil {
			_ = c.throttle.awaitTurn(ctx, proofBytes(copies)) // If ctx has ended, the verdicts say so.
		}
		c.challengeAll(ctx, copies, depth)
		c.judgeAll(ctx, copies, depth, verdicts, readable)
	}
}

func proofBytes(copies []*storedCopy) (bytes int64) {
	for _, stored := range copies {
		bytes += int64(len(stored.slots)) * int64(slot.ProofSize(stored.Place.Entry))
	}
	return bytes
}

// rootFirst returns the locations under a root, and then the others. It overwrites all.
func rootFirst(all []api.Location, root Root) []api.Location {
	under := func(loc api.Location) bool { return loc.Place.Entry.Root == root }
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(all), func(loc api.Location) bool { return !under(loc) }),
		slices.DeleteFunc(all, under))
}

// judgeAll judges copies that have been challenged, at most one of each file. A copy that is its file's
// best so far takes that file's place in verdicts, and in readable if it is damaged but can be read.
func (c *Client) judgeAll(ctx context.Context, copies []*storedCopy, depth Depth, verdicts []Verdict, readable []*slot.Entry) {
	var sampling errgroup.Group
	sampling.SetLimit(sampleWidth)
	var inParts pause.Mutex // One such file has as many reads under way as a whole batch.
	for _, stored := range copies {
		sampling.Go(func() error {
			best := &verdicts[stored.file]
			judge := c.judge
			if stored.Place.Entry.Kind == slot.PartList {
				inParts.Lock()
				defer inParts.Unlock()
				judge = c.judgeInParts
			}
			v := judge(ctx, stored, best.Root, depth)
			if CodeOf(v.Err) == Unavailable && ctx.Err() != nil && !errors.Is(v.Err, gather.ErrFalse) {
				v.Err = ErrUnverified // Its hosts were not waited for.
			}
			if best.N == 0 || v.compare(*best) > 0 {
				if *best = v; CodeOf(v.Err) == Failed {
					readable[stored.file] = &stored.Place.Entry
				}
			}
			return nil
		})
	}
	sampling.Wait()
}

// takeLocation takes a file's next location off a page, which it turns as need be.
func (c *Client) takeLocation(ctx context.Context, cid ContentID, page *answer) (loc api.Location, ok bool) {
	for !ok && (len(page.Locations) > 0 || page.Next != nil) {
		if len(page.Locations) == 0 {
			*page = c.byKeepers.nextPage(ctx, cid, page.Next)
			continue
		}
		loc, page.Locations = page.Locations[0], page.Locations[1:]
		ok = isLocationOf(cid, loc)
	}
	return loc, ok
}

// locationsOf yields all the locations under an ID, those that keepers have found genuine first.
func (c *Client) locationsOf(ctx context.Context, cid ContentID) iter.Seq[api.Location] {
	return func(yield func(api.Location) bool) {
		for page := c.byKeepers.genuineFirst(ctx, cid, c.byKeepers.nextPage(ctx, cid, nil)); ; {
			if loc, ok := c.takeLocation(ctx, cid, &page); !ok || !yield(loc) {
				return
			}
		}
	}
}

// locateAll returns each file's first page, and its verdict if none is tried.
func (c *Client) locateAll(ctx context.Context, cids []ContentID) (verdicts []Verdict, pages []answer) {
	for some := range slices.Chunk(cids, api.MaxLookup) {
		found, err := c.lookUpMany(ctx, some)
		for i, cid := range some {
			a := answerAt(found, i, err)
			if isFinalMiss(a.Whereabouts) && c.keepers.DenialsNeeded() > 1 {
				a = c.byKeepers.confirmMiss(ctx, cid)
			}
			verdicts = append(verdicts, Verdict{CID: cid, Err: cmp.Or(a.err, finalMiss(cid, a), unsureMiss(cid))})
			pages = append(pages, c.byKeepers.genuineFirst(ctx, cid, a))
		}
	}
	return verdicts, pages
}

// lookUpMany asks again in parts if no keeper answered, since the whole answer may be too long for our link.
func (c *Client) lookUpMany(ctx context.Context, cids []ContentID) ([]api.Whereabouts, error) {
	found, err := c.lookUpAfresh(ctx, cids)
	if !errors.Is(err, ErrNoKeeper) || len(cids) <= lookupPart || ctx.Err() != nil {
		return found, err
	}
	found = nil
	for part := range slices.Chunk(cids, lookupPart) {
		more, err := c.lookUpAfresh(ctx, part)
		if found = append(found, more...); err != nil || len(more) != len(part) {
			return found, err
		}
	}
	return found, nil
}

// awaitsHosts reports whether a keeper names too few hosts to read a copy, and may yet hear from more.
func awaitsHosts(w api.Whereabouts, loc api.Location) bool {
	return w.Incomplete && len(loc.Sources) < loc.Place.Entry.Code.K
}

// lookUpAfresh gives a keeper that is unsure of a miss, or of who holds a file, a moment to become sure.
func (c *Client) lookUpAfresh(ctx context.Context, cids []ContentID) ([]api.Whereabouts, error) {
	if !c.operator {
		return nil, rpc.Errorf(Denied, "hosts give proofs only to operators, and this config has no operator's key: use one from `holdfast operator add`")
	}
	_, _ = c.welcome(ctx) // For its timers. If it fails, so will the look-up.
	unsure := func(w api.Whereabouts) bool {
		return !isFinalMiss(w) && !slices.ContainsFunc(w.Locations, func(loc api.Location) bool { return !awaitsHosts(w, loc) })
	}
	for retry := c.timing().briefly(); ; {
		found, err := c.byKeepers.lookUpCurrent(ctx, api.LookupRequest{CIDs: cids, Fresh: true})
		if err != nil || !slices.ContainsFunc(found, unsure) || !retry(ctx) {
			return found, err
		}
	}
}

func (c *Client) judge(ctx context.Context, stored *storedCopy, known Root, depth Depth) Verdict {
	if depth != enoughToRead {
		c.findHiddenDamage(ctx, stored)
	}
	entry := stored.Place.Entry
	v := Verdict{CID: entry.CID, Root: known, K: entry.Code.K, N: entry.Code.N}
	for _, s := range stored.slots {
		if s.Reason == "" {
			v.Proved++
		} else {
			v.Unproved = append(v.Unproved, s)
		}
	}
	if stored.unheard {
		v.Err = rpc.Errorf(Unavailable, "the keepers know of too few of its slots to read it, but have yet to hear from some hosts: try again later, or see `holdfast status`")
		return v
	} else if v.Proved < v.K {
		v.Err = rpc.Errorf(Unavailable, "only %d of its %d slots were proved, and it takes %d to read it: check your connection and `holdfast status`, and store it again if you have it", v.Proved, v.N, v.K)
		return v
	}
	var err error
	if entry.Root != known {
		err = c.readInCrowd(func() error { return c.gatherer.Authenticate(ctx, stored.Location, io.Discard) })
	} else if depth == ProofsAndSample {
		err = c.sample(ctx, stored.Location)
	}
	switch {
	case errors.Is(err, gather.ErrFalse):
		// Its proofs say nothing of this file.
		v.Proved, v.Unproved = 0, nil
		v.Err = because(err, Unavailable, "a copy under its content ID is false, and no true one was proved: store it again if you have it")
		return v
	case err != nil:
		v.Err = because(err, Unavailable, "its slots were proved, but it could not be read: verify it again, and store it again if you have it")
		return v
	case v.Proved < v.N:
		v.Err = rpc.Errorf(Failed, "%d of its %d slots were proved. It can be read, and lost slots are rebuilt: verify it again later", v.Proved, v.N)
	}
	v.Root = entry.Root
	return v
}

func (c *Client) sample(ctx context.Context, loc api.Location) error {
	size := loc.Place.Entry.Size
	from := lastStripe(1 + rand.Int64N(max(size, 1)))
	return c.readInCrowd(func() error {
		_, err := c.gatherer.Fetch(ctx, loc, io.Discard, from, min(from+erasure.StripeSize, size))
		return err
	})
}

// readInCrowd repeats a read that our other reads may have kept from its hosts, as a search does.
func (c *Client) readInCrowd(read func() error) error {
	c.searches.Add(1)
	defer c.searches.Add(-1)
	for repeats := 0; ; repeats++ {
		crowded := c.watchLink()
		if err := read(); !errors.Is(err, gather.ErrTooFew) || repeats == maxCrowdedOut || !crowded() {
			return err
		}
	}
}

// compare orders verdicts on one file from worst to best.
func (v Verdict) compare(other Verdict) int {
	rank := func(v Verdict) int { return slices.Index([]Code{Failed, ""}, CodeOf(v.Err)) }
	return cmp.Or(cmp.Compare(rank(v), rank(other)), cmp.Compare(v.Proved, other.Proved))
}
