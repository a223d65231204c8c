package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// worstFirst ranks the codes. A file that cannot be had outranks all else, since a
// script that looks only at the exit status must not miss it.
var worstFirst = []rpc.Code{rpc.NotFound, rpc.Unavailable, rpc.Denied, rpc.Busy, rpc.Usage, rpc.Failed}

// rank is lower for a worse error. The end of a term is no fault, and must hide none. An interruption says nothing of a file, and comes last.
func rank(err error) int {
	if errors.Is(err, context.Canceled) {
		return len(worstFirst) + 1
	} else if errors.Is(err, client.ErrExpired) {
		return len(worstFirst)
	}
	return slices.Index(worstFirst, codeOf(err))
}

// maxNamed is how many failures are named again at the end of a command.
const maxNamed = 10

// failures collects what went wrong in a command that carries on regardless.
type failures struct {
	count       int
	byCode      map[rpc.Code]int
	worst       []namedError // at most maxNamed, the worst first
	interrupted bool
	mayPass     bool // some failure may not recur
}

type namedError struct {
	name string
	err  error
}

func (f *failures) add(name string, err error) {
	if f.count++; f.byCode == nil {
		f.byCode = map[rpc.Code]int{}
	}
	f.byCode[codeOf(err)]++
	f.mayPass = f.mayPass || bulk.MayPassLater(err)
	f.interrupted = f.interrupted || errors.Is(err, context.Canceled)
	if len(f.worst) == maxNamed && rank(err) >= rank(f.worst[maxNamed-1].err) {
		return
	}
	f.worst = append(f.worst, namedError{name, fmt.Errorf("%s: %w", name, err)})
	slices.SortStableFunc(f.worst, func(a, b namedError) int { return rank(a.err) - rank(b.err) })
	f.worst = f.worst[:min(len(f.worst), maxNamed)]
}

// tell says at once that an item failed, unless it is the only one: then the
// command's own error says it. What was cut short, or not tried, is only counted.
func (f *failures) tell(w io.Writer, name string, err error, total int64) {
	if f.add(name, err); total > 1 && !errors.Is(err, context.Canceled) && !errors.Is(err, bulk.ErrNotTried) {
		fmt.Fprintf(w, "holdfast: %s: %v\n", name, err)
	}
}

// stoppedBy is the error of a command that cannot go on. It hides no worse failure.
func (f *failures) stoppedBy(err error) error {
	if f.count == 0 || rank(err) <= rank(f.worst[0].err) {
		return err
	}
	return rpc.Errorf(codeOf(f.worst[0].err), "%v. The worst failure until then was %v", err, f.worst[0].err)
}

// err sums the failures up, under the code of the worst.
func (f *failures) err(total int64) error {
	switch {
	case f.count == 0:
		return nil
	case total == 1:
		return itemized{f.worst[0].err}
	}
	var counts []string
	for _, code := range worstFirst {
		if n := f.byCode[code]; n > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", n, code))
		}
	}
	message := fmt.Sprintf("%d of %d were not done (%s):", f.count, total, strings.Join(counts, ", "))
	for _, named := range f.worst {
		message += "\n  " + named.name
	}
	if more := f.count - len(f.worst); more > 0 {
		message += fmt.Sprintf("\n  and %d more", more)
	}
	worst := f.worst[0].err
	if !errors.Is(worst, context.Canceled) {
		message += "\nThe worst failure was " + worst.Error() + adviceFor(worst)
	}
	if f.interrupted {
		message += "\nIt was interrupted. Run the same command to go on from here."
	} else if f.mayPass {
		message += "\nRun the same command later to try them again."
	}
	return itemized{rpc.Errorf(codeOf(worst), "%s", message)}
}
