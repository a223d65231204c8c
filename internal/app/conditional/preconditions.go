// Package conditional applies a request's preconditions and range to a file, as
// sections 13 and 14 of RFC 9110 say, for the gateway and the S3 front alike.
//
// [http.ServeContent] would do that for reads, but it sends the status before
// it reads, and does not tell its reader where the range ends.
package conditional

import (
	"net/http"
	"regexp"
	"strings"
	"time"
)

// Request holds the headers that make a request conditional or partial. One that is empty was not sent.
type Request struct {
	IfMatch, IfNoneMatch               string
	IfModifiedSince, IfUnmodifiedSince string
	IfRange, Range                     string
}

// Of reads a request's headers through a function that returns every line of one, such as [http.Header.Values].
func Of(values func(name string) []string) Request {
	get := func(name string) string { return strings.Join(values(name), ",") }
	return Request{
		IfMatch: get("If-Match"), IfNoneMatch: get("If-None-Match"),
		IfModifiedSince: get("If-Modified-Since"), IfUnmodifiedSince: get("If-Unmodified-Since"),
		IfRange: get("If-Range"), Range: get("Range"),
	}
}

// Validators tell one state of a file from another.
type Validators struct {
	ETag     string    // strong, and without its quotes; empty if there is none
	Modified time.Time // zero if there is none
	// UnchangedSince reports whether it is certain that the file has not changed since a date. It is nil if dates say nothing of the file.
	UnchangedSince func(time.Time) bool
}

// CheckRead returns the status that the preconditions give a GET or HEAD of a file that exists: 304, 412, or 0 to go on.
func (r Request) CheckRead(current Validators) (status int) {
	switch {
	case r.expectsAnother(&current):
		return http.StatusPreconditionFailed
	case r.IfNoneMatch != "":
		if current.isIn(r.IfNoneMatch, weakly) {
			return http.StatusNotModified
		}
	default:
		if modified, isKnown := current.modifiedSince(r.IfModifiedSince); isKnown && !modified {
			return http.StatusNotModified
		}
	}
	return 0
}

// AllowsWrite reports whether the preconditions let a file be changed. If not, the answer is 412. A file that does not exist is nil.
func (r Request) AllowsWrite(current *Validators) bool {
	return !r.expectsAnother(current) && !current.isIn(r.IfNoneMatch, weakly)
}

// expectsAnother reports whether If-Match fails, or without one, If-Unmodified-Since.
func (r Request) expectsAnother(current *Validators) bool {
	if r.IfMatch != "" {
		return !current.isIn(r.IfMatch, strongly)
	}
	modified, _ := current.modifiedSince(r.IfUnmodifiedSince)
	return modified
}

// modifiedSince knows nothing if the date is malformed or the file has none. The condition is then disregarded.
func (v *Validators) modifiedSince(date string) (modified, isKnown bool) {
	since, err := http.ParseTime(date)
	if err != nil || v == nil || v.UnchangedSince == nil {
		return false, false
	}
	return !v.UnchangedSince(since), true
}

// comparison says whether a weak tag can match.
type comparison bool

const (
	strongly comparison = false
	weakly   comparison = true
)

// entityTag matches one member of a list. It may have commas between its quotes, or lack the quotes, as S3 allows.
var entityTag = regexp.MustCompile(`(W/)?"[^"]*"|[^,\s]+`)

// isIn reports whether a list of entity tags, or "*", names the file.
func (v *Validators) isIn(list string, how comparison) bool {
	if v == nil {
		return false
	}
	for _, tag := range entityTag.FindAllString(list, -1) {
		tag, isWeak := strings.CutPrefix(tag, "W/")
		if (tag == "*" || v.hasTag(tag)) && (!isWeak || how == weakly) {
			return true
		}
	}
	return false
}

func (v *Validators) hasTag(tag string) bool {
	return v.ETag != "" && (tag == v.ETag || tag == `"`+v.ETag+`"`)
}
