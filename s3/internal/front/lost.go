package front

import (
	"context"
	"errors"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
)

// rclone deletes the file that it is to move, and sends nothing, if HEAD shows an object with that file's date or MD5. An error there
// does not stop it. So an object that must not stand for the file is shown without either. It is given no false date, since filters and restores
// act on that too: see journal/bugs/b5700-false-dates-made-rclone-destroy-sound-data.md.

// unmatchable returns an object with the ETag of an upload in parts, and none of the metadata by which tools know their own files.
func unmatchable(o client.Object) client.Object {
	o.Parts, o.Meta = max(o.Parts, 1), maps.Clone(o.Meta)
	delete(o.Meta, "mtime")
	delete(o.Meta, "md5chksum")
	return o
}

// asShown returns an object as this front describes it. In a bucket with no term, a temporary one must not pass for a file that is stored for good.
func (f *front) asShown(bucket string, o client.Object) client.Object {
	if o.Content.IsTemporary() && !f.terms[bucket].IsTemporary() {
		return unmatchable(o)
	}
	return o
}

// isWritersHead reports whether a request may be that of a tool which is deciding whether to send a file.
func isWritersHead(request context.Context) bool {
	r := httpOf(request)
	return r.IsHead() && len(r.Request.Header.Peek("Authorization")) > 0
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
