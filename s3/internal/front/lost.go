package front

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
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
	r := httpOf(request)
	if !r.IsHead() || len(r.Request.Header.Peek("Authorization")) == 0 {
		return f.asShown(bucket, o), ""
	}
	ctx, cancel := context.WithTimeout(f.life, lossSearch)
	defer cancel()
	_, isLost, isDoubted := f.lostPiece(ctx, o.Content)
	if isRclone(&r.Request.Header) {
		return shownToRclone(o, rcloneView{
			isOld:  len(r.Request.Header.Peek("Amz-Sdk-Invocation-Id")) == 0,
			isLost: isLost, isDoubted: isDoubted, isOutOfPlace: f.isOutOfPlace(bucket, o),
		})
	} else if isLost {
		return unmatchable(o), ""
	}
	return f.asShown(bucket, o), ""
}

// lossSearch is how long a HEAD looks for a lost piece. While a keeper is silent, the report on each takes a second.
const lossSearch = 3 * time.Second

type lostError struct{ cid client.ContentID }

func (e lostError) Error() string { return e.cid.String() + " is lost" }

// lostPiece returns a stored file of a content that the keepers know is lost. It finds none if they do not answer.
// The content is doubted unless they say that all of it can be read.
func (f *front) lostPiece(ctx context.Context, content client.Content) (_ client.ContentID, found, isDoubted bool) {
	checks, ctx := errgroup.WithContext(client.WithoutRetries(ctx))
	checks.SetLimit(32)
	var readable atomic.Int64
	pieces := content.Pieces()
	for _, piece := range pieces {
		if ctx.Err() != nil {
			break
		}
		checks.Go(func() error {
			report, err := f.client.QuickStat(ctx, piece.In.CID)
			isOurs := err == nil && (report.Root == piece.In.Root || len(report.Roots) <= 1)
			if isOurs && report.State == "lost" || errors.Is(err, client.ErrCatalogLost) {
				return lostError{piece.In.CID}
			} else if err == nil && (!isOurs || report.State != "unavailable") {
				readable.Add(1)
			}
			return err
		})
	}
	lost, found := errors.AsType[lostError](checks.Wait())
	return lost.cid, found, readable.Load() < int64(len(pieces))
}
