package front

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
)

// rclone deletes the file that it is to move, and sends nothing, if HEAD shows an object with that file's date or MD5. An error there
// does not stop it. So an object that must not stand for the file is shown without either.

// unmatchable returns an object with the ETag of an upload in parts, and none of the metadata by which tools know their own files.
func unmatchable(o client.Object) client.Object {
	meta := map[string]string{}
	maps.Copy(meta, o.Meta)
	o.Parts, o.Meta = max(o.Parts, 1), meta
	delete(o.Meta, "mtime")
	delete(o.Meta, "md5chksum")
	return o
}

// isOutOfPlace reports whether an object is temporary in a bucket with no term. It must not pass for a file that is stored for good.
func (f *front) isOutOfPlace(bucket string, o client.Object) bool {
	return o.Content.IsTemporary() && !f.terms[bucket].IsTemporary()
}

// asShown returns an object as this front describes it.
func (f *front) asShown(bucket string, o client.Object) client.Object {
	if f.isOutOfPlace(bucket, o) {
		return unmatchable(o)
	}
	return o
}

// asShownTo is [front.asShown] for a HEAD or a GET. A signed HEAD may be that of a tool which is deciding whether to send a file.
func (f *front) asShownTo(request context.Context, bucket string, o client.Object) (client.Object, types.StorageClass) {
	r, shown := httpOf(request), f.asShown(bucket, o)
	if !r.IsHead() || len(r.Request.Header.Peek("Authorization")) == 0 {
		return shown, ""
	} else if isLost := f.seemsLost(o.Content); isLost || f.isOutOfPlace(bucket, o) {
		if shown = unmatchable(o); isRclone(&r.Request.Header) {
			shown.Meta["mtime"] = dateOfNoFile(o)
			if isLost {
				return lostForRclone(shown, o, len(r.Request.Header.Peek("Amz-Sdk-Invocation-Id")) == 0) // 1.68 was the first to send that.
			}
		}
	}
	return shown, ""
}

func isRclone(h *fasthttp.RequestHeader) bool {
	return bytes.HasPrefix(h.UserAgent(), []byte("rclone/"))
}

// dateOfNoFile returns a date a little before an object's own, and another each time. With none, rclone would
// go by Last-Modified, which a restore gives to the file, and a move of that file would store nothing.
func dateOfNoFile(o client.Object) string {
	date, err := strconv.ParseFloat(o.Meta["mtime"], 64)
	if err != nil {
		date = float64(o.Modified.Unix())
	}
	return fmt.Sprintf("%.6f", date-3-57*rand.Float64()) // FAT's dates have steps of two seconds.
}

// lostForRclone tells an rclone that downloads in place the MD5, or it would do so over the last copy. It then wants only to set the date.
// On a file it does. In the class GLACIER it cannot, and sends the file again. No readable object gets that class, which rclone passes on to copies.
func lostForRclone(shown, o client.Object, downloadsInPlace bool) (client.Object, types.StorageClass) {
	if sum, ok := o.Meta["md5chksum"]; downloadsInPlace && o.Parts == 0 {
		shown.Meta["md5chksum"] = base64.StdEncoding.EncodeToString(o.MD5[:])
	} else if downloadsInPlace && ok {
		shown.Meta["md5chksum"] = sum
	}
	return shown, types.StorageClassGlacier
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
