package gateway

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"
)

// part is what of a file a request gets.
type part struct {
	status   int
	from, to int64 // to is not included
}

// partOf applies a Range header to a file. One that is malformed, or has several
// ranges, gets the whole file, as RFC 9110 allows.
//
// [http.ServeContent] would do this, but it sends the status before it reads,
// and does not tell its reader where the range ends.
func partOf(header string, size int64) part {
	whole := part{http.StatusOK, 0, size}
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	first, last, isRange := strings.Cut(strings.TrimSpace(spec), "-")
	from, hasFrom := offset(first)
	end, hasEnd := offset(last)
	to := size
	switch {
	case !isBytes || !isRange || size == 0:
		return whole
	case first == "" && hasEnd:
		from = max(size-end, 0)
	case hasFrom && hasEnd && from <= end:
		to = min(end, size-1) + 1
	case !hasFrom || last != "":
		return whole
	}
	if from >= size {
		return part{status: http.StatusRequestedRangeNotSatisfiable}
	}
	return part{http.StatusPartialContent, from, to}
}

// offset reads a run of digits. One too long for a number lies past any file's end.
func offset(s string) (int64, bool) {
	n, err := strconv.ParseUint(s, 10, 63)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return int64(n), err == nil
}
