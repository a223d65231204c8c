package front

import (
	"context"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

func (f *front) stat(bucket, key string) (client.Object, error) {
	snapshot, err := f.latest(bucket)
	if err != nil {
		return client.Object{}, err
	}
	o, err := snapshot.Stat(f.life, key)
	if client.CodeOf(err) == client.NotFound {
		return o, s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	return o, f.s3Error(err)
}

// describe answers a GET but for its body, which is the content from an offset on. A failed condition comes with the headers for a 304.
func (f *front) describe(request context.Context, in *s3.GetObjectInput) (_ *s3.GetObjectOutput, _ client.Content, from int64, _ error) {
	o, err := f.stat(*in.Bucket, *in.Key)
	if err != nil {
		return nil, o.Content, 0, err
	}
	h := headersOf(o)
	out := &s3.GetObjectOutput{
		ETag: quoted(o.ETag()), LastModified: modified(o.Attributes), AcceptRanges: new("bytes"), Metadata: h.user,
		ContentType: h.contentType, ContentEncoding: h.encoding, ContentDisposition: h.disposition,
		ContentLanguage: h.language, CacheControl: h.cacheControl, ExpiresString: h.expires,
	}
	conditions := conditionsOf(request, "")
	if err := conditions.checkRead(&o); err != nil {
		return out, o.Content, 0, err
	}
	if since, err := http.ParseTime(conditions.IfModifiedSince); err == nil && !out.LastModified.After(since) {
		out.LastModified = new(o.Written().UTC()) // `wget -N` drops an answer that is dated no later than its copy.
	}
	part := conditions.part(&o)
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

func (f *front) GetObject(request context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	out, content, from, err := f.describe(request, in)
	if err == nil {
		out.Body, err = f.fetch(content, from, *out.ContentLength)
	}
	return out, err
}

func (f *front) HeadObject(request context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	get, _, _, err := f.describe(request, &s3.GetObjectInput{Bucket: in.Bucket, Key: in.Key, ChecksumMode: in.ChecksumMode})
	if get == nil {
		return nil, err
	}
	out := &s3.HeadObjectOutput{
		ETag: get.ETag, LastModified: get.LastModified, AcceptRanges: get.AcceptRanges, Metadata: get.Metadata,
		ContentType: get.ContentType, ContentEncoding: get.ContentEncoding, ContentDisposition: get.ContentDisposition,
		ContentLanguage: get.ContentLanguage, CacheControl: get.CacheControl, ExpiresString: get.ExpiresString,
		ContentLength: get.ContentLength, ContentRange: get.ContentRange, ChecksumType: get.ChecksumType,
	}
	checksumIn(get).addTo(out)
	return out, err
}

// GetObjectTagging says that an object has no tags. aws-cli asks before it copies a large one.
func (f *front) GetObjectTagging(_ context.Context, bucket, key, _ string) (map[string]string, error) {
	_, err := f.stat(bucket, key)
	return nil, err
}
