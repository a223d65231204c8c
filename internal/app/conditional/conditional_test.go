package conditional

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

var (
	modified = time.Date(2026, 5, 1, 12, 0, 0, 500, time.UTC)
	current  = Validators{ETag: "abc", Modified: modified, UnchangedSince: func(date time.Time) bool { return date.Unix() >= modified.Unix() }}
)

func date(offset time.Duration) string { return current.Modified.Add(offset).Format(http.TimeFormat) }

func TestReadsAreAnsweredAsByTheStandardLibrary(t *testing.T) {
	tags := []string{"", "*", `"abc"`, `W/"abc"`, `"x"`, `"x", "abc"`, `"x,abc,y"`}
	dates := []string{"", "yesterday", date(-time.Second), date(0), date(time.Second)}
	headers := []http.Header{{}}
	for name, values := range map[string][]string{
		"If-Match": tags, "If-None-Match": tags, "If-Modified-Since": dates, "If-Unmodified-Since": dates,
		"If-Range": {"", `"abc"`, `W/"abc"`, `"x"`}, "Range": {"", "bytes=2-4", "bytes=10-"},
	} {
		for _, without := range headers {
			for _, value := range values[1:] {
				with := without.Clone()
				with.Set(name, value)
				headers = append(headers, with)
			}
		}
	}
	for _, header := range headers {
		want := httptest.NewRecorder()
		want.Header().Set("ETag", `"abc"`)
		http.ServeContent(want, &http.Request{Method: "GET", Header: header}, "", current.Modified, strings.NewReader("0123456789"))
		r := Of(header.Values)
		got := Part{Status: r.CheckRead(current)}
		if got.Status == 0 {
			got = r.Part(current, 10)
		}
		if got.Status != want.Code || got.ContentRange() != want.Header().Get("Content-Range") {
			t.Fatalf("%v: got %+v, want %d %v", header, got, want.Code, want.Header())
		}
	}
}

func TestADateResumesNothing(t *testing.T) {
	if got := (Request{Range: "bytes=5-", IfRange: date(0)}).Part(current, 10); got.Status != 200 {
		t.Errorf("got %+v", got)
	}
}

func TestWrites(t *testing.T) {
	for _, c := range []struct {
		Request
		overFile, overNothing bool
	}{
		{Request{}, true, true},
		{Request{IfMatch: "*"}, true, false},
		{Request{IfMatch: "abc"}, true, false},
		{Of(http.Header{"If-Match": {`"x"`, `"abc"`}}.Values), true, false},
		{Request{IfMatch: `W/"abc"`}, false, false},
		{Request{IfMatch: `"abc`}, false, false},
		{Request{IfNoneMatch: "*"}, false, true},
		{Request{IfNoneMatch: `W/"abc"`}, false, true},
		{Request{IfNoneMatch: `"x"`}, true, true},
		{Request{IfUnmodifiedSince: date(0)}, true, true},
		{Request{IfUnmodifiedSince: date(-time.Second)}, false, true},
		{Request{IfUnmodifiedSince: date(-time.Second), IfMatch: `"abc"`}, true, false},
		{Request{IfModifiedSince: date(time.Second)}, true, true},
	} {
		if overFile, overNothing := c.AllowsWrite(&current), c.AllowsWrite(nil); overFile != c.overFile || overNothing != c.overNothing {
			t.Errorf("%+v: got %v and %v", c, overFile, overNothing)
		}
	}
}

func FuzzPart(f *testing.F) {
	for _, header := range []string{"bytes=0-0", "bytes=-5", "bytes=5-", "bytes=-", "bytes=1-9223372036854775807", "lines=1-2"} {
		f.Add(header, uint32(10))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		p := Request{Range: header}.Part(current, int64(size))
		if p.From < 0 || p.From > p.To || p.To > int64(size) || p.Status == 206 && p.From == p.To || p.Status == 200 && p.To-p.From != int64(size) {
			t.Fatalf("%q of %d bytes: %+v", header, size, p)
		}
	})
}
