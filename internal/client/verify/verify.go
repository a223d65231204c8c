package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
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
	// lookupBytes is about what a keeper says of one file under the default code.
	lookupBytes = 2 << 10
)

// Stored names a file to verify.
type Stored struct {
	CID  slot.ContentID
	Root slot.Hash // zero if it is not known
	Term settings.Term
}

// counts reports whether a copy under some term may stand for the file. A root is only a hint, so nothing
// else keeps a temporary copy from passing for a permanent one.
func (f Stored) counts(term settings.Term) bool { return term == f.Term || !term.IsTemporary() }

var errOnlyTemporary = &rpc.Error{Code: rpc.Unavailable, Cause: "only_temporary"}

func onlyTemporary(term settings.Term) error {
	err := *errOnlyTemporary
	err.Message = fmt.Sprintf("the only copy that was found is temporary, and does not count unless its term of %v is given, as with --keep: store it again to keep it for good", term)
	return &err
}

// findEnded makes each of some failures [api.ErrExpired], if its file has only copies under other terms, and the keepers say that its own is past.
func (vf *Verifier) findEnded(ctx context.Context, files []Stored, failure func(i int) *error) {
	var asked []api.TemporaryFile
	var at []int
	for i, f := range files {
		if f.Term.IsTemporary() && errors.Is(*failure(i), errOnlyTemporary) {
			asked, at = append(asked, api.TemporaryFile{CID: f.CID, Term: f.Term}), append(at, i)
		}
	}
	reports, _ := vf.finder.Terms(ctx, asked) // Any that they have not answered for is unknown.
	for i, r := range reports {
		if r.State.IsPast() {
			*failure(at[i]) = api.Expired(asked[i].Term)
		}
	}
}

// Verdict is what [Verifier.Verify] found of one file.
type Verdict struct {
	CID      slot.ContentID
	Root     slot.Hash // if one is known to be the file's
	K        int
	N        int
	Proved   int // slots, each by a different host
	Unproved []UnprovedSlot
	// Err is nil if all n slots were proved, [rpc.Failed] if the file can still be
	// read, and otherwise [rpc.Unavailable] or [rpc.NotFound].
	Err error
}

// UnprovedSlot is a slot that gave no good proof.
type UnprovedSlot struct {
	Index  int
	Host   identity.ID
	Reason string
}

// Depth is how far [Verifier.Verify] goes with a file whose root is known.
type Depth int

const (
	// ProofsAndSample also reads one random stripe of each file.
	ProofsAndSample Depth = iota
	// ProofsOnly reads no stripe.
	ProofsOnly
	// EnoughToRead also waits for no more proofs than k.
	EnoughToRead
)

// Verify has every slot of some files proved now, and yields a verdict for each file, in order.
func (vf *Verifier) Verify(ctx context.Context, files []Stored, depth Depth) iter.Seq[Verdict] {
	return func(yield func(Verdict) bool) {
		for batch := range slices.Chunk(files, verifyBatch) {
			for i, verdict := range vf.verifyBatch(ctx, batch, depth) {
				if verdict.Err != nil {
					verdict.Err = errs.Interrupted(ctx, api.OfTerm(batch[i].Term, verdict.Err))
				}
				if !yield(verdict) {
					return
				}
			}
		}
	}
}

// verifyBatch tries each file's locations in turn, until one is whole.
func (vf *Verifier) verifyBatch(ctx context.Context, files []Stored, depth Depth) []Verdict {
	if vf.core.Throttle.Spread(ctx, int64(len(files))*lookupBytes); ctx.Err() != nil {
		verdicts := make([]Verdict, len(files))
		for i, f := range files {
			verdicts[i] = Verdict{CID: f.CID, Root: f.Root, Err: ErrUnverified}
		}
		return verdicts
	}
	cids := make([]slot.ContentID, len(files))
	for i, f := range files {
		cids[i] = f.CID
	}
	verdicts, pages := vf.locateAll(ctx, cids)
	for i, f := range files {
		verdicts[i].Root = f.Root
		pages[i].Locations = rootFirst(pages[i].Locations, f) // The known root is the cheap one to check.
	}
	readable := make([]*slot.Entry, len(files)) // the entry of each file's best copy, if that can be read
	for {
		var copies []*storedCopy
		for i := range verdicts {
			for verdicts[i].Err != nil {
				loc, ok := vf.finder.TakeLocation(ctx, cids[i], &pages[i])
				if !ok {
					break
				}
				own, entry := readable[i], loc.Place.Entry
				if !files[i].counts(entry.Term) {
					if verdicts[i].N == 0 {
						verdicts[i].Err = onlyTemporary(entry.Term)
					}
					continue
				}
				// A file has one root under each code, kind and term, so the others need not be tried.
				if own == nil || own.Code != entry.Code || own.Kind != entry.Kind || own.Term != entry.Term || own.Root == entry.Root {
					stored := newStoredCopy(i, loc)
					stored.term, stored.unheard = files[i].Term, locate.AwaitsHosts(pages[i].Whereabouts, loc)
					copies = append(copies, stored)
					break
				}
			}
		}
		if len(copies) == 0 {
			vf.findEnded(ctx, files, func(i int) *error { return &verdicts[i].Err })
			return verdicts
		}
		vf.challengeAll(ctx, copies, depth)
		vf.judgeAll(ctx, copies, depth, verdicts, readable)
	}
}

func proofBytes(copies []*storedCopy) (bytes int64) {
	for _, stored := range copies {
		bytes += int64(len(stored.slots)) * int64(slot.ProofSize(stored.Place.Entry))
	}
	return bytes
}

// rootFirst returns the locations under a file's root, then those under its term, and then the others. It overwrites all.
func rootFirst(all []api.Location, f Stored) []api.Location {
	rank := func(loc api.Location) int {
		return slices.Index([]bool{loc.Place.Entry.Root == f.Root, loc.Place.Entry.Term == f.Term, true}, true)
	}
	slices.SortStableFunc(all, func(a, b api.Location) int { return rank(a) - rank(b) })
	return all
}

// judgeAll judges copies that have been challenged, at most one of each file. A copy that is its file's
// best so far takes that file's place in verdicts, and in readable if it is damaged but can be read.
func (vf *Verifier) judgeAll(ctx context.Context, copies []*storedCopy, depth Depth, verdicts []Verdict, readable []*slot.Entry) {
	var sampling errgroup.Group
	sampling.SetLimit(sampleWidth)
	var inParts pause.Mutex // One such file has as many reads under way as a whole batch.
	for _, stored := range copies {
		sampling.Go(func() error {
			best := &verdicts[stored.file]
			judge := vf.judge
			if stored.Place.Entry.Kind == slot.PartList {
				inParts.Lock()
				defer inParts.Unlock()
				judge = vf.judgeInParts
			}
			v := judge(ctx, stored, best.Root, depth)
			if errs.CodeOf(v.Err) == rpc.Unavailable && ctx.Err() != nil && !errors.Is(v.Err, gather.ErrFalse) {
				v.Err = ErrUnverified // Its hosts were not waited for.
			}
			if best.N == 0 || v.compare(*best) > 0 {
				if *best = v; errs.CodeOf(v.Err) == rpc.Failed {
					readable[stored.file] = &stored.Place.Entry
				}
			}
			return nil
		})
	}
	sampling.Wait()
}

func (vf *Verifier) judge(ctx context.Context, stored *storedCopy, known slot.Hash, depth Depth) Verdict {
	if depth != EnoughToRead {
		vf.findHiddenDamage(ctx, stored)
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
		v.Err = rpc.Errorf(rpc.Unavailable, "the keepers know of too few of its slots to read it, but have yet to hear from some hosts: try again later, or see `holdfast status`")
		return v
	} else if v.Proved < v.K {
		v.Err = rpc.Errorf(rpc.Unavailable, "only %d of its %d slots were proved, and it takes %d to read it: check your connection and `holdfast status`, and store it again if you have it", v.Proved, v.N, v.K)
		return v
	}
	var err error
	if entry.Root != known {
		err = vf.finder.ReadInCrowd(func() error { return vf.core.Gatherer.Authenticate(ctx, stored.Location, io.Discard) })
	} else if depth == ProofsAndSample {
		err = vf.sample(ctx, stored.Location)
	}
	switch {
	case errors.Is(err, gather.ErrFalse):
		// Its proofs say nothing of this file.
		v.Proved, v.Unproved = 0, nil
		v.Err = errs.Because(err, rpc.Unavailable, "a copy under its content ID is false, and no true one was proved: store it again if you have it")
		return v
	case err != nil:
		v.Err = errs.Because(err, rpc.Unavailable, "its slots were proved, but it could not be read: verify it again, and store it again if you have it")
		return v
	case v.Proved < v.N:
		v.Err = rpc.Errorf(rpc.Failed, "%d of its %d slots were proved. It can be read, and lost slots are rebuilt: verify it again later", v.Proved, v.N)
	}
	v.Root = entry.Root
	return v
}

func (vf *Verifier) sample(ctx context.Context, loc api.Location) error {
	size := loc.Place.Entry.Size
	from := fetch.LastStripe(1 + rand.Int64N(max(size, 1)))
	return vf.finder.ReadInCrowd(func() error {
		_, err := vf.core.Gatherer.Fetch(ctx, loc, io.Discard, from, min(from+erasure.StripeSize, size))
		return err
	})
}

// compare orders verdicts on one file from worst to best.
func (v Verdict) compare(other Verdict) int {
	rank := func(v Verdict) int { return slices.Index([]rpc.Code{rpc.Failed, ""}, errs.CodeOf(v.Err)) }
	return cmp.Or(cmp.Compare(rank(v), rank(other)), cmp.Compare(v.Proved, other.Proved))
}

// locateAll returns each file's first page, and its verdict if none is tried.
func (vf *Verifier) locateAll(ctx context.Context, cids []slot.ContentID) (verdicts []Verdict, pages []locate.Answer) {
	pages, misses := make([]locate.Answer, len(cids)), slices.Repeat([]error{errNoOperator}, len(cids))
	if vf.core.IsOperator() {
		pages, misses = vf.finder.LocateAll(ctx, cids)
	}
	for i, cid := range cids {
		verdicts = append(verdicts, Verdict{CID: cid, Err: misses[i]})
	}
	return verdicts, pages
}

var errNoOperator = rpc.Errorf(rpc.Denied, "hosts give proofs only to operators, and this config has no operator's key: use one from `holdfast operator add`")
