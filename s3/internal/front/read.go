package front

import (
	"context"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/conditional"
)

// contentIDHeader has the ID by which an object's bytes can be fetched, if there is one. It is no metadata, which clients would copy to other objects.
const contentIDHeader = "X-Holdfast-Cid"

// stat takes an object that has ended for absent.
func (f *front) stat(bucket, key string) (client.Object, error) {
	snapshot, err := f.latest(bucket)
	if err != nil {
		return client.Object{}, err
	}
	o, err := snapshot.Stat(f.life, key)
	if client.CodeOf(err) == client.NotFound {
		return o, s3err.GetAPIError(s3err.ErrNoSuchKey)
	} else if err == nil {
		err = f.client.CheckRunning(f.life, o.Content)
	}
	return o, f.s3Error(err)
}

// describe answers a GET but for its body, which is the content from an offset on. A failed condition comes with the headers for a 304.
func (f *front) describe(request context.Context, in *s3.GetObjectInput) (_ *s3.GetObjectOutput, _ client.Content, from int64, _ error) {
	o, err := f.stat(*in.Bucket, *in.Key)
	if err != nil {
		return nil, o.Content, 0, err
	}
	if o = f.asShown(*in.Bucket, o); isWritersHead(request) && f.seemsLost(o.Content) {
		o = unmatchable(o)
	}
	h := headersOf(o)
	out := &s3.GetObjectOutput{
		ETag: quoted(o.ETag()), LastModified: modified(o.Attributes), AcceptRanges: new("bytes"), Metadata: h.user,
		ContentType: h.contentType, ContentEncoding: h.encoding, ContentDisposition: h.disposition,
		ContentLanguage: h.language, CacheControl: h.cacheControl, ExpiresString: h.expires,
	}
	if cid := o.Content.Stored().CID; cid != (client.ContentID{}) {
		httpOf(request).Response.Header.Set(contentIDHeader, cid.String())
	}
	tellEnd(request, o.Content)
	conditions := conditionsOf(request, "")
	if err := conditions.checkRead(&o); err != nil {
		return out, o.Content, 0, err
	}
	if since, err := http.ParseTime(conditions.IfModifiedSince); err == nil {
		out.LastModified = dateAfter(o, since)
	}
	part := conditions.part(&o)
	if in.PartNumber != nil {
		if part, out.PartsCount, err = numberedPart(o, *in.PartNumber); err != nil {
			return nil, o.Content, 0, err
		}
	}
	out.ContentLength = new(part.To - part.From)
	switch {
	case part.Status == http.StatusRequestedRangeNotSatisfiable:
		httpOf(request).Response.Header.Set("Content-Range", part.ContentRange())
		return out, o.Content, 0, s3err.GetInvalidRangeErr(conditions.Range, part.Size)
	case part.Status == http.StatusPartialContent:
		out.ContentRange = new(part.ContentRange())
	case in.ChecksumMode == types.ChecksumModeEnabled:
		sum := parseChecksum(o.Checksum)
		sum.addTo(out)
		out.ChecksumType = sum.kind()
	}
	return out, o.Content, part.From, nil
}

// numberedPart returns a part of an object, and how many it has if it was uploaded in parts. They are
// the pieces in which it is stored, so an upload that was stored as one file has one.
func numberedPart(o client.Object, number int32) (part conditional.Part, count *int32, _ error) {
	part.Size = o.Content.Size()
	pieces := o.Content.Pieces()
	if o.Parts == 0 || len(pieces) == 0 {
		pieces = []client.Piece{{Size: part.Size}}
	}
	if int(number) > len(pieces) {
		return part, nil, s3err.APIError{Code: "InvalidPartNumber", Description: fmt.Sprintf("the object's last part is number %d", len(pieces)), HTTPStatusCode: http.StatusRequestedRangeNotSatisfiable}
	}
	for _, p := range pieces[:number] {
		part.From, part.To = part.To, part.To+p.Size
	}
	if part.Status = http.StatusPartialContent; part.Size == 0 { // No range can say that.
		part.Status = http.StatusOK
	}
	if o.Parts > 0 {
		count = new(int32(len(pieces)))
	}
	return part, count, nil
}

func (f *front) GetObject(request context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	out, content, from, err := f.describe(request, in)
	if err == nil {
		out.Body, err = f.fetch(content, from, *out.ContentLength)
	}
	return out, err
}

func (f *front) HeadObject(request context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	get, _, _, err := f.describe(request, &s3.GetObjectInput{Bucket: in.Bucket, Key: in.Key, ChecksumMode: in.ChecksumMode, PartNumber: in.PartNumber})
	if get == nil {
		return nil, err
	}
	out := &s3.HeadObjectOutput{
		ETag: get.ETag, LastModified: get.LastModified, AcceptRanges: get.AcceptRanges, Metadata: get.Metadata,
		ContentType: get.ContentType, ContentEncoding: get.ContentEncoding, ContentDisposition: get.ContentDisposition,
		ContentLanguage: get.ContentLanguage, CacheControl: get.CacheControl, ExpiresString: get.ExpiresString,
		ContentLength: get.ContentLength, ContentRange: get.ContentRange, ChecksumType: get.ChecksumType, PartsCount: get.PartsCount,
	}
	checksumIn(get).addTo(out)
	return out, err
}

// GetObjectTagging says that an object has no tags. aws-cli asks before it copies a large one.
func (f *front) GetObjectTagging(_ context.Context, bucket, key, _ string) (map[string]string, error) {
	_, err := f.stat(bucket, key)
	return nil, err
}
