package front

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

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

// asShownToWriter is [front.asShown] for a signed HEAD.
func (f *front) asShownToWriter(bucket string, o client.Object) client.Object {
	if f.endsUnexpectedly(bucket, o) || f.seemsLost(o.Content) {
		o = unmatchable(o)
		o.Meta[md5Key] = madeUpMD5()
	}
	return o
}

// markLost takes the MD5 from the rows of a page that may be lost, so that rclone sends a HEAD for them.
func (f *front) markLost(p page) error {
	files := slices.Collect(maps.Keys(p.rowsIn))
	mayBeLost, err := f.client.MayBeLost(f.life, files)
	for i, may := range mayBeLost {
		for _, row := range p.rowsIn[files[i]] {
			if etag := strings.Trim(*p.objects[row].ETag, `"`); may {
				p.objects[row].ETag = quoted(withoutMD5(etag))
			}
		}
	}
	return f.s3Error(err)
}

// lossSearch is how long a HEAD looks for a lost piece. While a keeper is silent, the report on each takes a second.
const lossSearch = 3 * time.Second

// seemsLost reports whether some of a content is found to be lost within [lossSearch].
func (f *front) seemsLost(content client.Content) bool {
	ctx, cancel := context.WithTimeout(f.life, lossSearch)
	defer cancel()
	_, found := f.lostPiece(ctx, content)
	return found
}

type lostError struct{ cid client.ContentID }

func (e lostError) Error() string { return e.cid.String() + " is lost" }

// lostPiece returns a stored file of a content that the keepers know is lost. It finds none if they do not answer.
func (f *front) lostPiece(ctx context.Context, content client.Content) (_ client.ContentID, found bool) {
	checks, ctx := errgroup.WithContext(client.WithoutRetries(ctx))
	checks.SetLimit(32)
	for _, piece := range content.Pieces() {
		if ctx.Err() != nil {
			break
		}
		checks.Go(func() error {
			report, err := f.client.QuickStat(ctx, piece.In.CID)
			if err == nil && report.State == "lost" && (report.Root == piece.In.Root || len(report.Roots) <= 1) || errors.Is(err, client.ErrCatalogLost) {
				return lostError{piece.In.CID}
			}
			return err
		})
	}
	lost, found := errors.AsType[lostError](checks.Wait())
	return lost.cid, found
}
