package conditional

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
)

// Part is what of a file a read gets.
type Part struct {
	Status   int   // 200, 206 or 416
	From, To int64 // To is not included
	Size     int64 // of the whole file
}

// ContentRange returns that header's value, or nothing for the whole file.
func (p Part) ContentRange() string {
	switch p.Status {
	case http.StatusPartialContent:
		return fmt.Sprintf("bytes %d-%d/%d", p.From, p.To-1, p.Size)
	case http.StatusRequestedRangeNotSatisfiable:
		return fmt.Sprintf("bytes */%d", p.Size)
	}
	return ""
}

// Part applies Range and If-Range to a file that has passed [Request.CheckRead]. A Range that is malformed, or has
// several ranges, gets the whole file. So does a date in If-Range: two states of a file can share a second.
func (r Request) Part(current Validators, size int64) Part {
	whole := Part{http.StatusOK, 0, size, size}
	if r.IfRange != "" && !current.hasTag(r.IfRange) {
		return whole
	}
	spec, isBytes := strings.CutPrefix(strings.ToLower(r.Range), "bytes=")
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
		return Part{Status: http.StatusRequestedRangeNotSatisfiable, Size: size}
	}
	return Part{http.StatusPartialContent, from, to, size}
}

// offset reads a run of digits. One too long for a number lies past any file's end.
func offset(s string) (int64, bool) {
	n, err := strconv.ParseUint(s, 10, 63)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return int64(n), err == nil
}
