package upload

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Each part of a temporary file is kept for a term from its own acknowledgement. So the file's term counts from the
// start of its upload, and an upload that is slow enough would be acknowledged with its first parts gone.

// ErrTooSlow is documented in the public package.
var ErrTooSlow error = &rpc.Error{Code: rpc.Failed, Cause: "too_slow",
	Message: "half of its term has passed since its upload began, so it is not acknowledged: store it again, on a quicker link or for a longer term"}

// CheckHalfLeft refuses an upload that began half of its term ago. It goes by the steady clock, so no wrong date fails a store.
func CheckHalfLeft(term settings.Term, began time.Time) error {
	if term.IsTemporary() && time.Since(began) > term.Duration()/2 {
		return ErrTooSlow
	}
	return nil
}

// begun returns the options of an upload that begins now, unless it has begun already.
func (o Options) begun() Options {
	if o.began.IsZero() {
		o.began = time.Now()
	}
	return o
}

// noteEnd comes after each acknowledgement, be it of a file or of one of its parts.
func (o Options) noteEnd() error {
	if !o.Term.IsTemporary() {
		return nil
	} else if err := CheckHalfLeft(o.Term, o.began); err != nil {
		return err
	}
	*o.Ends = o.began.Add(o.Term.Duration()).UTC().Truncate(time.Second)
	return nil
}
