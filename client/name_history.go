package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// history finds a name's versions by their numbers.
//
// Several signed versions can have one number, since hosts keep one whose writer or keeper failed before the commit.
// The winner is the head, or the parent of any later version. Failing both, it is the only one that can be found.
// A number above the head has no winner, whatever hosts hold, since a later write can still take it.
type history struct {
	name *Name
	head slot.VersionRef // zero unless the keepers have a quorum, and know of no loss since it. They then know of all its ancestors since the last resume
}

func (h history) isAboveHead(number uint32) bool { return h.head.Number > 0 && number > h.head.Number }

// rivals are the versions that were found with one number.
type rivals struct {
	parents map[Root]slot.VersionRef // of those that are signed
	unread  map[Root]bool            // that the keepers know of, and whose signatures could not be read
	err     error                    // why there are no more
}

func (r rivals) roots() []Root {
	return slices.SortedFunc(maps.Keys(r.parents), func(a, b Root) int { return slices.Compare(a[:], b[:]) })
}

var errLookFurther = errors.New("there may be other versions with this number")

// rivalsAt reads the statements of all the versions that have a number.
func (h history) rivalsAt(ctx context.Context, number uint32) rivals {
	c, id := h.name.client, h.name.id.Version(number).ID()
	r := rivals{parents: map[Root]slot.VersionRef{}, unread: map[Root]bool{}}
	read := func(ctx context.Context, loc api.Location) (bool, error) {
		root := loc.Place.Entry.Root
		if _, known := r.parents[root]; known {
			return false, errLookFurther
		}
		statement, err := c.gatherer.Statement(ctx, loc, c.trust().Network())
		if err == nil {
			r.parents[root] = statement.Parent
			delete(r.unread, root)
		} else if h.head.Number > 0 && !errors.Is(err, gather.ErrFalse) {
			r.unread[root] = true
		}
		return false, cmp.Or(err, errLookFurther)
	}
	if h.head.Number > 0 {
		for loc := range c.locationsOf(ctx, id) {
			_, _ = read(ctx, loc) // The search below tries those that fail again.
		}
	}
	if len(r.parents) == 0 || len(r.unread) > 0 {
		r.err = c.newSearch(id).run(WithoutRetries(ctx), read)
	}
	return r
}

// winner returns the version with a number that was, or may have been, the name's head.
func (h history) winner(ctx context.Context, number uint32) (slot.VersionRef, error) {
	if ref, ok := h.confirmed(ctx, number); ok {
		return ref, nil
	}
	return h.only(ctx, pin{number: number})
}

// confirmed returns the winner of a number, if the head or a successor says which that is.
func (h history) confirmed(ctx context.Context, number uint32) (_ slot.VersionRef, ok bool) {
	if number == h.head.Number {
		return h.head, true
	} else if h.isAboveHead(number) {
		return slot.VersionRef{}, false
	}
	next := h.rivalsAt(ctx, number+1)
	maps.DeleteFunc(next.parents, func(_ Root, parent slot.VersionRef) bool { return parent.Number != number })
	parents := slices.Compact(slices.Collect(maps.Values(next.parents)))
	if len(parents) == 1 && len(next.unread) == 0 {
		return parents[0], true
	} else if len(parents) > 0 { // They can differ only if a resume was itself forgotten, and its numbers were used again.
		if successor, err := h.winner(ctx, number+1); err == nil && next.parents[successor.Root].Number == number {
			return next.parents[successor.Root], true
		}
	}
	return slot.VersionRef{}, false
}

// only returns the one version that matches a pin.
func (h history) only(ctx context.Context, p pin) (slot.VersionRef, error) {
	r := h.rivalsAt(ctx, p.number)
	roots := slices.DeleteFunc(r.roots(), func(root Root) bool { return !strings.HasPrefix(root.String(), p.root) })
	undecided := p.root == "" && h.isAboveHead(p.number)
	switch {
	case ctx.Err() != nil:
		return slot.VersionRef{}, interrupted(ctx, errUnfinished)
	case len(roots) == 0 || len(r.unread) > 0 && p.root == "":
		return slot.VersionRef{}, rpc.Errorf(Unavailable, "version %d of %q cannot be found now: %v", p.number, h.name.id.Label, cmp.Or(r.err, errOtherVersion))
	case len(roots) == 1 && !undecided:
		return slot.VersionRef{Number: p.number, Root: roots[0]}, nil
	}
	var choices []string
	for _, root := range roots {
		choices = append(choices, pinByRoot(h.name.id, slot.VersionRef{Number: p.number, Root: root}))
	}
	why := fmt.Sprintf("%d writes tried to be version %d, and nothing that is left says which was committed", len(roots), p.number)
	if undecided {
		why = fmt.Sprintf("the keepers have %q at version %d, so a later write can still become version %d", h.name.id.Label, h.head.Number, p.number)
	}
	err := *errAmbiguous
	err.Message = fmt.Sprintf("%s. What hosts have can be read as %s", why, strings.Join(choices, " and "))
	return slot.VersionRef{}, &err
}

var errAmbiguous = &rpc.Error{Code: Unavailable, Cause: "ambiguous_version"}

// pinnedSnapshot asks the keepers for the head only once, as it can do without.
func (n *Name) pinnedSnapshot(ctx context.Context) (*Snapshot, error) {
	asking, cancel := context.WithTimeout(ctx, n.client.lookupTime())
	state, err := api.AskOfFile(asking, n.client.keepers, api.ReadName, api.NameRequest{Name: n.id, EvenIfUnsure: true})
	cancel()
	if CodeOf(err) == NotFound {
		return nil, err
	} else if state.NeverLost && n.pinned.number > state.Head.Number && n.pinned.root == "" {
		return nil, rpc.Errorf(NotFound, "%q has only %d versions", n.id.Label, state.Head.Number)
	}
	return history{n, state.Head}.snapshot(ctx, n.pinned)
}

func (h history) snapshot(ctx context.Context, p pin) (*Snapshot, error) {
	ref, confirmed, err := h.resolve(ctx, p)
	if err != nil {
		return nil, err
	}
	s, err := h.name.client.snapshotAt(ctx, h.name.id, ref)
	if err == nil {
		s.unconfirmed = !confirmed && p.root == "" && h.head.Number == 0
	}
	return s, err
}

// resolve finds the version that a pin stands for, until ctx's deadline if it has one.
func (h history) resolve(ctx context.Context, p pin) (_ slot.VersionRef, confirmed bool, _ error) {
	c := h.name.client
	for retry := newPatience(ctx, c).unlessHurried(c.timing().untilDeadline(ctx)); ; {
		if p.root == "" {
			if ref, ok := h.confirmed(ctx, p.number); ok {
				return ref, true, nil
			}
		}
		if ref, err := h.only(ctx, p); err == nil || errors.Is(err, errAmbiguous) || !retry(ctx) {
			return ref, false, err
		}
	}
}

// pinByRoot returns the text that opens one version and no other.
func pinByRoot(name slot.Name, ref slot.VersionRef) string {
	return fmt.Sprintf("%v@%d.%.16s", name, ref.Number, ref.Root)
}

// Highest returns the highest version that can be found, by asking for one number after another. It is for when
// [Name.Snapshot] has failed with [ErrNoKeeper]. It may be older than the latest, or one that was never acknowledged.
func (n *Name) Highest(ctx context.Context) (*Snapshot, error) {
	var highest uint32
	for ctx.Err() == nil {
		higher := n.highestAmong(ctx, numbersAbove(highest))
		if higher == 0 {
			break
		}
		highest = higher
	}
	if highest == 0 || ctx.Err() != nil {
		return nil, interrupted(ctx, fmt.Errorf("%w, and no host that answered has a version of %q", ErrNoKeeper, n.id.Label))
	}
	return history{name: n}.snapshot(ctx, pin{number: highest})
}

// numbersAbove returns, in order, about a hundred numbers to look for once one has been found. They lie ever further apart,
// so that each round leaves an eighth of the way to go, and the last are those at which the name may have been resumed.
func numbersAbove(found uint32) (numbers []uint32) {
	const resumes = 4
	step := uint64(found) / slot.ResumeStep * slot.ResumeStep
	for ahead := uint64(1); uint64(found)+ahead < min(step+slot.ResumeStep, math.MaxUint32); ahead += max(ahead/8, 1) {
		numbers = append(numbers, found+uint32(ahead))
	}
	for i := uint64(1); i <= resumes && step+i*slot.ResumeStep <= math.MaxUint32; i++ {
		numbers = append(numbers, uint32(step+i*slot.ResumeStep))
	}
	return numbers
}

// highestAmong returns the highest of some numbers that a signed version has, or zero.
func (n *Name) highestAmong(ctx context.Context, numbers []uint32) uint32 {
	c, found := n.client, make([]uint32, len(numbers)+1)
	ids := make([]ContentID, len(numbers))
	for i, number := range numbers {
		ids[i] = n.id.Version(number).ID()
	}
	defer c.Expect(ids)()
	var searches sync.WaitGroup
	for i, number := range numbers {
		searches.Go(func() {
			err := c.newSearch(ids[i]).run(WithoutRetries(ctx), func(ctx context.Context, loc api.Location) (bool, error) {
				_, err := c.gatherer.Statement(ctx, loc, c.trust().Network())
				return false, err
			})
			if err == nil {
				found[i] = number
			}
		})
	}
	searches.Wait()
	return slices.Max(found)
}
