package front

import (
	"cmp"
	"context"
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

func (f *front) CreateMultipartUpload(_ context.Context, in s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	if _, err := f.existing(*in.Bucket); err != nil {
		return out, err
	}
	h := headers{in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata}
	out.Bucket, out.Key = *in.Bucket, *in.Key
	out.UploadId, err = f.uploads.add(&upload{
		bucket: strings.Clone(*in.Bucket), key: strings.Clone(*in.Key), attributes: h.attributes(),
		algorithm: types.ChecksumAlgorithm(strings.Clone(string(in.ChecksumAlgorithm))),
		kind:      types.ChecksumType(strings.Clone(string(in.ChecksumType))),
	})
	return out, err
}

func (f *front) UploadPart(_ context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	u, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return nil, err
	}
	algorithm := cmp.Or(in.ChecksumAlgorithm, u.algorithm)
	if u.algorithm != "" && algorithm != u.algorithm {
		return nil, s3err.GetChecksumTypeMismatchErr(u.algorithm, algorithm)
	}
	p, err := f.receive(in.Body, *in.ContentLength, algorithm, checksumIn(in))
	if err != nil {
		return nil, err
	}
	u.parts.Store(*in.PartNumber, p)
	out := &s3.UploadPartOutput{ETag: quoted(p.content.ETag())}
	p.checksum.addTo(out)
	return out, nil
}

// UploadPartCopy reads the range and stores it again, since the part's ETag is the MD5 of those bytes.
func (f *front) UploadPartCopy(_ context.Context, in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, _ error) {
	u, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return out, err
	}
	source, err := f.copySource(*in.CopySource, backend.PreConditions{
		IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch, IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
	})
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
	p, err := f.receive(body, length, u.algorithm, checksum{})
	if err != nil {
		return out, err
	}
	u.parts.Store(*in.PartNumber, p)
	out.ETag, out.LastModified = quoted(p.content.ETag()), time.Now().UTC()
	p.checksum.addTo(&out)
	return out, nil
}

func (f *front) CompleteMultipartUpload(_ context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, version string, _ error) {
	u, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return out, "", err
	}
	o, err := u.join(in)
	if err != nil {
		return out, "", err
	} else if err := f.put(u.bucket, o, in.IfMatch, in.IfNoneMatch); err != nil {
		return out, "", err // The upload stays, so the client can try again without sending its parts.
	}
	f.uploads.remove(*in.UploadId)
	out.Bucket, out.Key, out.ETag = in.Bucket, in.Key, quoted(o.Content.ETag())
	parseChecksum(o.Checksum).addTo(&out)
	return out, "", nil
}

// join returns the object that a request to complete the upload describes, if it has the size and checksum given there.
func (u *upload) join(in *s3.CompleteMultipartUploadInput) (client.Object, error) {
	parts, err := u.chosenParts(*in.UploadId, in.MultipartUpload.Parts)
	if err != nil {
		return client.Object{}, err
	}
	contents := make([]client.Content, len(parts))
	for i, p := range parts {
		contents[i] = p.content
	}
	o := client.Object{Key: u.key, Content: client.Join(contents...), Attributes: u.attributes}
	given := checksumIn(in)
	sum, err := joinChecksums(cmp.Or(u.algorithm, given.algorithm), cmp.Or(u.kind, in.ChecksumType, given.kind()), parts)
	switch o.Checksum = sum.String(); {
	case err != nil:
	case !sum.satisfies(given):
		err = s3err.GetChecksumBadDigestErr(given.algorithm)
	case in.MpuObjectSize != nil && *in.MpuObjectSize != o.Content.Size():
		err = s3err.GetIncorrectMpObjectSizeErr(o.Content.Size(), *in.MpuObjectSize)
	}
	return o, err
}

func (u *upload) chosenParts(id string, chosen []types.CompletedPart) (parts []part, _ error) {
	var last int32
	for _, c := range chosen {
		number, etag := aws.ToInt32(c.PartNumber), aws.ToString(c.ETag)
		stored, _ := u.parts.Load(number)
		p, ok := stored.(part)
		if !ok || !backend.AreEtagsSame(etag, p.content.ETag()) || !p.checksum.satisfies(checksumIn(&c)) {
			return nil, s3err.GetInvalidPartErr(id, number, etag)
		} else if number <= last {
			return nil, s3err.GetInvalidPartOrderErr(id)
		}
		parts, last = append(parts, p), number
	}
	return parts, nil
}

// AbortMultipartUpload forgets the upload. Parts that were stored stay stored.
func (f *front) AbortMultipartUpload(_ context.Context, in *s3.AbortMultipartUploadInput) error {
	_, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err == nil {
		f.uploads.remove(*in.UploadId)
	}
	return err
}
