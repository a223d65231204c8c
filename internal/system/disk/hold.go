package disk

import (
	"os"
	"regexp"
)

// heldPath matches what [Hold] returns on Linux.
var heldPath = regexp.MustCompile(`/proc/self/fd/\d+`)

// Shown returns a text with each path from [Hold] put as a person knows it.
func Shown(text string) string {
	return heldPath.ReplaceAllStringFunc(text, func(held string) string {
		if path, err := os.Readlink(held); err == nil {
			return path
		}
		return held
	})
}

// ShownError is [Shown] for an error, which may be nil.
func ShownError(err error) error {
	if err == nil || !heldPath.MatchString(err.Error()) {
		return err
	}
	return shownError{err, Shown(err.Error())}
}

type shownError struct {
	cause error
	text  string
}

func (e shownError) Error() string { return e.text }
func (e shownError) Unwrap() error { return e.cause }
