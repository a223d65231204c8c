package names

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// versionsAtOnce is the most versions that are read together on the way down a name's history.
const versionsAtOnce = 32

// Ancestry yields a version, and then each that it follows from, down to the first. An error ends it.
func (v *Version) Ancestry(ctx context.Context) iter.Seq2[*Version, error] {
	return func(yield func(*Version, error) bool) {
		h := history{&Name{names: v.names, ID: v.Name}, v.Ref}
		for at, count := v.Ref, uint64(4); at.Number > 0; count = min(2*count, versionsAtOnce) {
			refs, next, err := h.runFrom(ctx, at, count)
			versions, failures := make([]*Version, len(refs)), make([]error, len(refs))
			var reads sync.WaitGroup
			for i, ref := range refs {
				reads.Go(func() { versions[i], failures[i] = v.names.versionAt(ctx, v.Name, ref) })
			}
			reads.Wait()
			for i := range refs {
				if !yield(versions[i], failures[i]) || failures[i] != nil {
					return
				}
			}
			if at = next; err != nil {
				yield(nil, errs.Interrupted(ctx, err))
				return
			}
		}
	}
}

// runFrom returns at most count versions with consecutive numbers from top down, each the parent of the one before, and the parent of the last.
func (h history) runFrom(ctx context.Context, top slot.VersionRef, count uint64) (refs []slot.VersionRef, next slot.VersionRef, _ error) {
	next = top
	for i, r := range h.candidatesDownFrom(ctx, top.Number, min(count, top.Number, top.Number%slot.ResumeStep+1)) {
		if next.Number != top.Number-uint64(i) {
			break
		}
		v, found := r.signed[next.Root]
		if !found {
			return refs, next, h.errMissing(ctx, next.Number, r)
		}
		refs, next = append(refs, next), v.Parent
	}
	return refs, next, nil
}

// onDay returns the last version that was made before the end of the name's day. Numbers decide the order, and dates are only their
// writers' word. So there is an answer only if that version and all before it are dated before the end, and all after it are not.
func (n *Name) onDay(newestFirst iter.Seq2[*Version, error]) (*Version, error) {
	end, day := n.day.AddDate(0, 0, 1).Unix(), n.day.Format(time.DateOnly)
	refuse := func(number uint64, why string) error {
		return rpc.Errorf(rpc.Usage, "nothing shows which version %q was at on %s, since version %d %s: choose a number from `holdfast log %[1]s`", n.ID.Label, day, number, why)
	}
	for v, err := range newestFirst {
		switch {
		case err != nil:
			return nil, err
		case v.Record.WrittenS == 0:
			return nil, refuse(v.Ref.Number, "has no date")
		case v.Record.WrittenS < end && v.Record.EarlierS >= end:
			return nil, refuse(v.Ref.Number, "is dated before an earlier one")
		case v.Record.WrittenS < end:
			return v, nil
		case v.Ref.Number%slot.ResumeStep == 0:
			return nil, refuse(v.Ref.Number, "is a later resume, before which versions may have been forgotten")
		}
	}
	return nil, rpc.Errorf(rpc.NotFound, "%q was begun after %s", n.ID.Label, day)
}

// parseDay refuses a day that has not begun anywhere, as that is a slip.
func parseDay(text string) (time.Time, error) {
	const furthestZone = 14 * time.Hour
	day, err := time.Parse(time.DateOnly, text)
	if err != nil || day.IsZero() {
		return day, rpc.Errorf(rpc.Usage, "%.80q is neither the number of a version nor a date such as 2027-01-02", text)
	} else if time.Until(day) > furthestZone {
		return day, rpc.Errorf(rpc.Usage, "%s is still to come", text)
	}
	return day, nil
}
