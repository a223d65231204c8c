package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// history finds a name's versions by their numbers.
//
// Several signed versions can have one number, since hosts keep one whose writer or keeper failed before the commit.
// The winner is the head, or the parent of a later version, or the one that has a [slot.CommitNote]. No other is
// given under its bare number, even if it is the only one to be found: the winner may be away, or yet to be written.
type history struct {
	name *Name
	head slot.VersionRef // zero unless the keepers have a quorum, and know of no loss since it. They then know of all its ancestors since the last resume
}

func (h history) isAboveHead(number uint64) bool { return h.head.Number > 0 && number > h.head.Number }

// foundVersion is a version whose signature holds, and where it was seen.
type foundVersion struct {
	slot.VersionStatement
	locations []api.Location // the latest first
}

// candidates are the versions that were found with one number.
type candidates struct {
	signed map[slot.Hash]foundVersion
	unread map[slot.Hash]bool // that the keepers know of, and whose signatures could not be read
	err    error              // why there are no more
}

func (r candidates) roots() []slot.Hash {
	return slices.SortedFunc(maps.Keys(r.signed), func(a, b slot.Hash) int { return slices.Compare(a[:], b[:]) })
}

var errLookFurther = errors.New("there may be other versions with this number")

// candidatesAt reads the statements of all the versions that have a number.
func (h history) candidatesAt(ctx context.Context, number uint64) candidates {
	return h.search(ctx, number, true)
}

// search is [history.candidatesAt]. It waits again for hosts that were silent only while it has found none, and one is needed.
func (h history) search(ctx context.Context, number uint64, isNeeded bool) candidates {
	ns, id := h.name.names, h.name.ID.Version(number).ID()
	r := candidates{signed: map[slot.Hash]foundVersion{}, unread: map[slot.Hash]bool{}}
	read := func(ctx context.Context, loc api.Location) (_ bool, err error) {
		root := loc.Place.Entry.Root
		if loc.Place.Entry.Param != number { // Resumes share an ID.
			return false, errLookFurther
		}
		v, known := r.signed[root]
		if !known {
			v.VersionStatement, err = ns.core.Gatherer.Statement(ctx, loc, ns.core.Trust().Network())
		}
		if err == nil {
			v.locations = slices.Insert(slices.DeleteFunc(v.locations, func(old api.Location) bool { return locate.Covers(loc, old) }), 0, loc)
			r.signed[root] = v
			delete(r.unread, root)
		} else if h.head.Number > 0 && !errors.Is(err, gather.ErrFalse) {
			r.unread[root] = true
		}
		return false, cmp.Or(err, errLookFurther)
	}
	if h.head.Number > 0 {
		for loc := range ns.finder.LocationsOf(ctx, id) {
			_, _ = read(ctx, loc) // The search below tries those that fail again.
		}
	}
	if len(r.signed) == 0 || len(r.unread) > 0 {
		s := ns.finder.NewSearch(id, slot.Hash{})
		s.HasEnough = func() bool { return !isNeeded || len(r.signed) > 0 }
		r.err = s.Run(core.WithoutRetries(ctx), read)
	}
	return r
}

// noted returns the roots of those candidates that have commit notes.
func (h history) noted(ctx context.Context, r candidates) []slot.Hash {
	return slices.DeleteFunc(r.roots(), func(root slot.Hash) bool { return !h.name.names.hasCommitNote(ctx, r.signed[root]) })
}

// winner returns the version with a number that was the name's head.
func (h history) winner(ctx context.Context, number uint64) (slot.VersionRef, error) {
	if number == h.head.Number {
		return h.head, nil
	} else if ref, ok := h.parentOfNext(ctx, number); ok {
		return ref, nil
	}
	r := h.candidatesAt(ctx, number)
	if len(r.signed) == 0 || len(r.unread) > 0 {
		return slot.VersionRef{}, h.errMissing(ctx, number, r)
	} else if h.isAboveHead(number) { // A note there is of a forgotten resume's successor.
		return slot.VersionRef{}, h.errUndecided(number, r, fmt.Sprintf("the keepers have it at version %d, so a later write can still take that number", h.head.Number))
	}
	trusted, why := h.unrevoked(r), "nothing in reach says which write, if any, was committed under that number"
	if noted := h.noted(ctx, trusted); len(noted) == 1 && ctx.Err() == nil {
		return slot.VersionRef{Number: number, Root: noted[0]}, nil
	} else if len(trusted.signed) < len(r.signed) {
		if ref, ok := h.ancestor(ctx, number); ok {
			return ref, nil
		}
		why = "a key that has been revoked signed it, perhaps after it was stolen, and no trusted version in reach follows from it"
	}
	if ctx.Err() != nil {
		return slot.VersionRef{}, errs.Interrupted(ctx, errs.ErrUnfinished)
	}
	return slot.VersionRef{}, h.errUndecided(number, r, why)
}

// parentOfNext returns the winner of a number, if a successor says which that is.
func (h history) parentOfNext(ctx context.Context, number uint64) (_ slot.VersionRef, ok bool) {
	if h.isAboveHead(number) {
		return slot.VersionRef{}, false
	}
	next, parents := h.unrevoked(h.search(ctx, number+1, false)), map[slot.Hash]slot.VersionRef{}
	for root, v := range next.signed {
		if v.Parent.Number == number {
			parents[root] = v.Parent
		}
	}
	if distinct := slices.Compact(slices.Collect(maps.Values(parents))); len(distinct) == 1 && len(next.unread) == 0 {
		return distinct[0], true
	} else if len(distinct) > 0 { // They can differ only if a resume was itself forgotten, and its numbers were used again.
		if successor, err := h.winner(ctx, number+1); err == nil {
			ref, ok := parents[successor.Root]
			return ref, ok
		}
	}
	return slot.VersionRef{}, false
}

// find returns the version that a pin stands for.
func (h history) find(ctx context.Context, p pin) (slot.VersionRef, error) {
	if p.root == "" {
		return h.winner(ctx, p.number)
	}
	r := h.candidatesAt(ctx, p.number)
	maps.DeleteFunc(r.signed, func(root slot.Hash, _ foundVersion) bool { return !strings.HasPrefix(root.String(), p.root) })
	switch roots := r.roots(); len(roots) {
	case 0:
		return slot.VersionRef{}, h.errMissing(ctx, p.number, r)
	case 1:
		return slot.VersionRef{Number: p.number, Root: roots[0]}, nil
	}
	return slot.VersionRef{}, h.errUndecided(p.number, r, "several roots begin so")
}

func (h history) errMissing(ctx context.Context, number uint64, r candidates) error {
	if ctx.Err() != nil {
		return errs.Interrupted(ctx, errs.ErrUnfinished)
	}
	return rpc.Errorf(rpc.Unavailable, "version %d of %q cannot be found now: %v", number, h.name.ID.Label, cmp.Or(r.err, errOtherVersion))
}

// errUndecided refuses a number, and says how to read each of the versions that have it.
func (h history) errUndecided(number uint64, r candidates, why string) error {
	var choices []string
	for _, root := range r.roots() {
		choices = append(choices, pinByRoot(h.name.ID, slot.VersionRef{Number: number, Root: root}))
	}
	err := *ErrVersionInDoubt
	err.Message = fmt.Sprintf("version %d of %q is in doubt: %s. What hosts have can be read as %s", number, h.name.ID.Label, why, strings.Join(choices, " and "))
	return &err
}

// ErrVersionInDoubt matches the refusal of a number when nothing says which version, if any, was committed under it.
var ErrVersionInDoubt = &rpc.Error{Code: rpc.Unavailable, Cause: "ambiguous_version"}

// pinnedVersion asks the keepers for the head only once, as it can do without.
func (n *Name) pinnedVersion(ctx context.Context) (*Version, error) {
	awaitRevocations := n.names.learnRevocations(ctx)
	asking, cancel := context.WithTimeout(ctx, n.names.core.LookupTime())
	state, err := api.AskOfFile(asking, n.names.core.Keepers, api.ReadName, api.NameRequest{Name: n.ID, EvenIfUnsure: true})
	cancel()
	awaitRevocations()
	if errs.CodeOf(err) == rpc.NotFound {
		return nil, err
	} else if state.NeverLost && n.pinned.number > state.Head.Number && n.pinned.root == "" {
		return nil, rpc.Errorf(rpc.NotFound, "%q has only %d versions", n.ID.Label, state.Head.Number)
	}
	return history{n, state.Head}.read(ctx, n.pinned)
}

// read returns the version that a pin stands for. It looks for that until ctx's deadline, if it has one.
func (h history) read(ctx context.Context, p pin) (*Version, error) {
	ns := h.name.names
	for retry := core.UnlessHurried(ctx, ns.core.Timing().UntilDeadline(ctx)); ; {
		if ref, err := h.find(ctx, p); err == nil {
			return ns.versionAt(ctx, h.name.ID, ref)
		} else if errors.Is(err, ErrVersionInDoubt) || !retry(ctx) {
			return nil, err
		}
	}
}

// pinByRoot returns the text that opens one version and no other.
func pinByRoot(name slot.Name, ref slot.VersionRef) string {
	return fmt.Sprintf("%v@%d.%.16s", name, ref.Number, ref.Root)
}

// hasCommitNote reports whether any host at some locations of a version shows its true note.
func (ns *Names) hasCommitNote(ctx context.Context, v foundVersion) bool {
	for _, loc := range v.locations {
		asking, cancel := context.WithTimeout(ctx, ns.core.LookupTime())
		notes := api.FindCommitNotes(asking, ns.core.RPC, loc.Group, loc.Sources, api.Signers{loc.Place.Entry.Root: v.Signer})
		if cancel(); len(notes) > 0 {
			return true
		}
	}
	return false
}
