package front

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/ferrowood/holdfast/client"
)

func (f *front) CreateMultipartUpload(request context.Context, in s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	if _, err := f.existing(*in.Bucket); err != nil {
		return out, err
	}
	h := headers{in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata}
	attributes := h.attributes()
	attributes.Modified = firstAttemptOf(request)
	out.Bucket, out.Key = *in.Bucket, *in.Key
	out.UploadId, err = f.uploads.add(&upload{
		bucket: strings.Clone(*in.Bucket), key: strings.Clone(*in.Key), attributes: attributes, term: f.terms[*in.Bucket], parts: map[int32]*part{},
		spooled: map[int32]*part{}, partSearch: partSearch{search: f.client.NewSecretSearch(strings.Clone(*in.Key))},
		algorithm: types.ChecksumAlgorithm(strings.Clone(string(in.ChecksumAlgorithm))),
		kind:      types.ChecksumType(strings.Clone(string(in.ChecksumType))),
	})
	return out, err
}

func (f *front) UploadPart(request context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	u, err := f.uploads.unfinished(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return nil, err
	}
	algorithm := cmp.Or(in.ChecksumAlgorithm, u.algorithm)
	if u.algorithm != "" && algorithm != u.algorithm {
		return nil, s3err.GetChecksumTypeMismatchErr(u.algorithm, algorithm)
	}
	sent, err := newBody(in.Body, *in.ContentLength, algorithm, checksumIn(in))
	if err != nil {
		return nil, err
	}
	p, err := f.takePart(callerOf(request), u, *in.PartNumber, sent)
	if err != nil {
		return nil, err
	}
	out := &s3.UploadPartOutput{ETag: quoted(p.etag)}
	p.checksum.addTo(out)
	return out, nil
}

// UploadPartCopy reads the range and stores it again, since the part's ETag is the MD5 of those bytes.
func (f *front) UploadPartCopy(request context.Context, in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, _ error) {
	u, err := f.uploads.unfinished(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return out, err
	}
	bucket, source, err := f.copySource(request, *in.CopySource)
	if err != nil {
		return out, err
	}
	from, length, err := backend.ParseCopySourceRange(source.Content.Size(), *in.CopySourceRange)
	if err != nil {
		return out, err
	}
	length = min(length, source.Content.Size()-from) // versitygw counts a byte too many in a range with no end.
	body, err := f.fetch(source.Content, from, length)
	if err != nil {
		return out, err
	}
	defer body.Close()
	sent, err := newBody(body, length, u.algorithm, checksum{})
	if err != nil {
		return out, err
	}
	p, err := f.takePart(callerOf(request), u, *in.PartNumber, sent)
	if err != nil {
		return out, err
	}
	if bucket == u.bucket && source.Key == u.key && !u.changes(source) {
		p.ofItself.Store(&stretch{from, source.Content.Size()})
	}
	out.ETag, out.LastModified = quoted(p.etag), time.Now().UTC()
	p.checksum.addTo(&out)
	return out, nil
}

// CompleteMultipartUpload gives a request that is repeated the first one's answer, and does not write again.
func (f *front) CompleteMultipartUpload(request context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, version string, _ error) {
	u, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return out, "", err
	} else if u.received.Load() > quickBytes || u.listed.Load() > quickParts || u.unstored.Load() > quickSpooled {
		keepCallerWaiting(request)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := f.settle(request, u); err != nil {
		return out, "", err
	} else if !u.ended.Load() {
		if err := f.complete(request, u, in); err != nil {
			return out, "", err // The upload stays, so the client can try again without sending its parts.
		}
	} else if u.completed == nil || u.completed.parts != digestOf(in.MultipartUpload.Parts) {
		return out, "", s3err.GetNoSuchUploadErr(u.id)
	}
	out.Bucket, out.Key, out.ETag = in.Bucket, in.Key, quoted(u.completed.etag)
	u.completed.checksum.addTo(&out)
	return out, "", nil
}

// completion is what is remembered of a request to complete an upload.
type completion struct {
	parts    [sha256.Size]byte // see [digestOf]
	etag     string
	checksum checksum
	version  uint64 // see [client.UnsureError]
}

func digestOf(parts []types.CompletedPart) [sha256.Size]byte {
	var list []byte
	for _, p := range parts {
		list = fmt.Appendf(list, "%d %q", aws.ToInt32(p.PartNumber), strings.Trim(aws.ToString(p.ETag), `"`))
	}
	return sha256.Sum256(list)
}

// complete writes an upload to its key, and ends it. The caller holds its lock.
func (f *front) complete(request context.Context, u *upload, in *s3.CompleteMultipartUploadInput) error {
	o, err := f.join(u, in)
	if err == nil {
		err = f.checkNoneLost(o.Content)
	}
	if err != nil {
		return err
	}
	tried := &completion{parts: digestOf(in.MultipartUpload.Parts), etag: o.Content.ETag(), checksum: parseChecksum(o.Checksum)}
	err = f.tryToApply(request, u.bucket, f.writing(request, u.bucket, o))
	if unsure, ok := errors.AsType[*client.UnsureError](err); ok {
		tried.version, u.inDoubt = unsure.Version, tried
	} else if err == nil {
		u.end(tried)
	} else if errors.Is(err, client.ErrExpired) { // It is a part that is gone, and not the key.
		err = client.ErrTooSlow
	}
	return f.s3Error(err)
}

// settle finds out what became of a completion that failed on its way, and ends the upload if that took effect.
// An empty version keeps it from doing so later, as its commit is conditional on an earlier one. The caller holds the lock.
func (f *front) settle(request context.Context, u *upload) error {
	if u.inDoubt == nil {
		return nil
	} else if err := f.apply(request, u.bucket); err != nil {
		return err
	}
	name, err := f.client.OpenName(fmt.Sprintf("%s@%d", u.bucket, u.inDoubt.version))
	if err != nil {
		return f.s3Error(err)
	}
	version, err := name.Snapshot(f.life)
	if err != nil {
		return f.s3Error(err)
	}
	o, err := version.Stat(f.life, u.key)
	if err != nil && client.CodeOf(err) != client.NotFound {
		return f.s3Error(err)
	} else if o.Modified.Equal(u.attributes.Modified) && o.ETag() == u.inDoubt.etag {
		u.end(u.inDoubt)
	}
	u.inDoubt = nil
	return nil
}

// checkNoneLost refuses content with a part that the keepers know is lost. One that is only unavailable fails its proofs, and may be tried again.
func (f *front) checkNoneLost(content client.Content) error {
	if cid, found := f.lostPiece(f.life, content); found {
		return s3err.APIError{Code: "InvalidPart", Description: fmt.Sprintf("the part %v cannot be read; upload it again", cid), HTTPStatusCode: http.StatusBadRequest}
	}
	return nil // If keepers do not answer, the write will say so.
}

// join stores and returns the object that a request to complete the upload describes, if it has the size and checksum given there.
func (f *front) join(u *upload, in *s3.CompleteMultipartUploadInput) (client.Object, error) {
	if u.refusal != nil {
		return client.Object{}, u.refusal
	}
	parts, err := u.chosenParts(*in.UploadId, in.MultipartUpload.Parts)
	if err == nil && copyOntoItself(parts) {
		err = errCopyOntoItself
	} else if err == nil {
		err = f.searchChosen(u, parts)
	}
	if err != nil {
		return client.Object{}, err
	}
	var size int64
	for _, p := range parts {
		size += p.size
	}
	o := client.Object{Key: u.key, Attributes: u.attributes}
	given := checksumIn(in)
	sum, err := joinChecksums(cmp.Or(u.algorithm, given.algorithm), cmp.Or(u.kind, in.ChecksumType, given.kind()), parts)
	switch o.Checksum = sum.String(); {
	case err != nil:
	case !sum.satisfies(given):
		err = s3err.GetChecksumBadDigestErr(given.algorithm)
	case in.MpuObjectSize != nil && *in.MpuObjectSize != size:
		err = s3err.GetIncorrectMpObjectSizeErr(size, *in.MpuObjectSize)
	default:
		o.Content, err = f.storeParts(parts, u.term)
	}
	return o, err
}

// changes reports whether the upload has any metadata that an object lacks. To leave some out is no change: with
// a copy in parts, aws-cli sends none or only what it was shown. Nor is another content type, which it guesses from the key.
func (u *upload) changes(o client.Object) bool {
	for key, value := range u.attributes.Meta {
		if o.Meta[key] != value {
			return true
		}
	}
	return false
}

// copyOntoItself reports whether some parts are all of their key's object, in order.
func copyOntoItself(parts []*part) bool {
	var at, size int64
	for _, p := range parts {
		source := p.ofItself.Load()
		if source == nil || source.from != at {
			return false
		}
		at, size = at+p.size, source.objectSize
	}
	return len(parts) > 0 && at == size
}

func (u *upload) chosenParts(id string, chosen []types.CompletedPart) (parts []*part, _ error) {
	var last int32
	for _, c := range chosen {
		number, etag := aws.ToInt32(c.PartNumber), aws.ToString(c.ETag)
		p, ok := u.parts[number]
		if !ok || !backend.AreEtagsSame(etag, p.etag) || !p.checksum.satisfies(checksumIn(&c)) {
			return nil, s3err.GetInvalidPartErr(id, number, etag)
		} else if number <= last {
			return nil, s3err.GetInvalidPartOrderErr(id)
		}
		parts, last = append(parts, p), number
	}
	return parts, nil
}

// AbortMultipartUpload succeeds only if the upload has not changed its key, and never will. Parts that were stored stay stored.
func (f *front) AbortMultipartUpload(request context.Context, in *s3.AbortMultipartUploadInput) error {
	u, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := f.settle(request, u); err != nil {
		return err
	} else if u.ended.Load() {
		return s3err.GetNoSuchUploadErr(u.id)
	}
	u.end(nil)
	return nil
}
