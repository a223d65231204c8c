package front

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
)

// rclone deletes the file that it is to move, and sends nothing, if HEAD shows an object with that file's date or MD5. An error there
// does not stop it. So an object that must not stand for the file is shown without either.
//
// Under --checksum it goes by the MD5 in a listing. If the ETag there is none, it looks in a HEAD for the metadata md5chksum, and
// failing that takes the size for proof. So such a HEAD has an md5chksum that matches nothing. A GET has none, and rclone checks
// a download against what its GET said.

// md5Key is the metadata in which rclone keeps the MD5 of an upload in parts, in base64.
const md5Key = "md5chksum"

// noMD5 begins every value of [md5Key] that the front makes up. It has 72 bits, so no file's MD5 begins so.
const noMD5 = "holdfastNone"

// madeUpMD5 differs each time, or one object that is shown with it would pass for a copy of another.
func madeUpMD5() string { return noMD5 + rand.Text()[:9] + "A==" }

// unmatchable returns an object with the ETag of an upload in parts, and none of the metadata by which tools know their own files.
func unmatchable(o client.Object) client.Object {
	meta := map[string]string{}
	maps.Copy(meta, o.Meta)
	delete(meta, "mtime")
	delete(meta, md5Key)
	o.Parts, o.Meta = max(o.Parts, 1), meta
	return o
}

// withoutMD5 returns the ETag that [unmatchable] gives an object.
func withoutMD5(etag string) string {
	if strings.Contains(etag, "-") {
		return etag
	}
	return etag + "-1"
}

// endsUnexpectedly reports whether an object is temporary in a bucket with no term, where it must not pass for a file that is stored for good.
func (f *front) endsUnexpectedly(bucket string, o client.Object) bool {
	return o.Content.IsTemporary() && !f.terms[bucket].IsTemporary()
}

// asShown returns an object as this front describes it to any reader.
func (f *front) asShown(bucket string, o client.Object) client.Object {
	if f.endsUnexpectedly(bucket, o) {
		return unmatchable(o)
	}
	return o
}

// isSigned reports whether a request may be that of a tool which is deciding whether to send a file.
func isSigned(request context.Context) bool {
	return len(httpOf(request).Request.Header.Peek("Authorization")) > 0
}

// inPlaceRclone matches the User-Agent of rclone before 1.63, which downloads over the local file and deletes that if it fails. If it
// took a lost object for its file it would delete the file in a move, and if it did not, in a restore. So it gets neither answer.
var inPlaceRclone = regexp.MustCompile(`^rclone/($|v1\.([0-5]?\d|6[0-2])\b)`)

// writesInPlace goes by more than the version, which Debian's builds leave out. Since 1.68 rclone gives each request an ID.
func writesInPlace(request context.Context) bool {
	h := &httpOf(request).Request.Header
	return inPlaceRclone.Match(h.UserAgent()) && len(h.Peek(invocationHeader)) == 0
}

func lostKeyError(key string) error {
	return s3err.APIError{Code: "ObjectLost", HTTPStatusCode: http.StatusConflict, Description: fmt.Sprintf(
		"the network has lost %.200q, and this rclone could destroy your copy of it: use rclone 1.63 or later, or store it again with --no-check-dest", key)}
}

// asShownToWriter is [front.asShown] for a signed HEAD.
func (f *front) asShownToWriter(request context.Context, bucket string, o client.Object) (client.Object, error) {
	_, isLost := f.lostInTime(filesOf(o.Content))
	if isLost && writesInPlace(request) {
		return o, lostKeyError(o.Key)
	} else if isLost || f.endsUnexpectedly(bucket, o) {
		o = unmatchable(o)
		o.Meta[md5Key] = madeUpMD5()
	}
	return o, nil
}

// markLost takes the MD5 from the rows of a page that may be lost, so that rclone sends a HEAD for them.
func (f *front) markLost(request context.Context, p page) error {
	files := slices.Collect(maps.Keys(p.rowsIn))
	mayBeLost, err := f.client.MayBeLost(f.life, files)
	var doubted []client.Stored
	for i, may := range mayBeLost {
		if may {
			doubted = append(doubted, files[i])
			for _, row := range p.rowsIn[files[i]] {
				p.objects[row].ETag = quoted(withoutMD5(strings.Trim(*p.objects[row].ETag, `"`)))
			}
		}
	}
	if writesInPlace(request) {
		if file, found := f.lostInTime(doubted); found {
			return lostKeyError(*p.objects[p.rowsIn[file][0]].Key)
		}
	}
	return f.s3Error(err)
}

func filesOf(content client.Content) (files []client.Stored) {
	for _, piece := range content.Pieces() {
		files = append(files, piece.In)
	}
	return files
}

// lossSearch is how long a HEAD looks for a lost piece. While a keeper is silent, the report on each takes a second.
const lossSearch = 3 * time.Second

// lostInTime is [front.lostFile] within [lossSearch].
func (f *front) lostInTime(files []client.Stored) (_ client.Stored, found bool) {
	ctx, cancel := context.WithTimeout(f.life, lossSearch)
	defer cancel()
	return f.lostFile(ctx, files)
}

type lostError struct{ file client.Stored }

func (e lostError) Error() string { return e.file.CID.String() + " is lost" }

// lostFile returns one of some files that the keepers know is lost. It finds none if they do not answer.
func (f *front) lostFile(ctx context.Context, files []client.Stored) (_ client.Stored, found bool) {
	checks, ctx := errgroup.WithContext(client.WithoutRetries(ctx))
	checks.SetLimit(32)
	for _, file := range files {
		if ctx.Err() != nil {
			break
		}
		checks.Go(func() error {
			report, err := f.client.QuickStat(ctx, file.CID)
			if err == nil && report.State == "lost" && (report.Root == file.Root || len(report.Roots) <= 1) || errors.Is(err, client.ErrCatalogLost) {
				return lostError{file}
			}
			return err
		})
	}
	lost, found := errors.AsType[lostError](checks.Wait())
	return lost.file, found
}
