package front

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"
)

// ListParts lists only what a Complete could use. A front that has been restarted has no such upload.
func (f *front) ListParts(_ context.Context, in *s3.ListPartsInput) (out s3response.ListPartsResult, _ error) {
	u, err := f.uploads.get(*in.UploadId, *in.Bucket, *in.Key)
	if err != nil {
		return out, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := u.checkOpen(); err != nil {
		return out, err
	}
	after, _ := strconv.Atoi(*in.PartNumberMarker) // versitygw has checked it, but it may be empty.
	out = s3response.ListPartsResult{
		Bucket: u.bucket, Key: u.key, UploadID: u.id, ChecksumAlgorithm: u.algorithm, ChecksumType: u.kind,
		StorageClass: types.StorageClassStandard, PartNumberMarker: after, MaxParts: int(*in.MaxParts),
	}
	out.Owner.ID, out.Initiator.ID = f.owner, f.owner
	for _, number := range slices.Sorted(maps.Keys(u.parts)) {
		if int(number) <= after {
			continue
		} else if len(out.Parts) == out.MaxParts {
			out.IsTruncated = out.MaxParts > 0
			break
		}
		p := u.parts[number]
		listed := s3response.Part{PartNumber: int(number), LastModified: p.arrived.UTC(), ETag: *quoted(p.etag), Size: p.size}
		p.checksum.addTo(&listed)
		out.Parts, out.NextPartNumberMarker = append(out.Parts, listed), int(number)
	}
	return out, nil
}

// ListMultipartUploads lists the uploads that this front has. Those of one key are in the order of their IDs, which is that of their starts.
func (f *front) ListMultipartUploads(request context.Context, in *s3.ListMultipartUploadsInput) (out s3response.ListMultipartUploadsResult, _ error) {
	if _, err := f.existing(*in.Bucket); err != nil {
		return out, err
	}
	out = s3response.ListMultipartUploadsResult{
		Bucket: *in.Bucket, Prefix: aws.ToString(in.Prefix), Delimiter: aws.ToString(in.Delimiter),
		KeyMarker: aws.ToString(in.KeyMarker), UploadIDMarker: aws.ToString(in.UploadIdMarker), MaxUploads: int(*in.MaxUploads),
	}
	lastKey, lastID, bytes := out.KeyMarker, out.UploadIDMarker, 0
	for _, u := range f.uploads.unfinishedIn(out.Bucket) {
		rest, matches := strings.CutPrefix(u.key, out.Prefix)
		key, id := u.key, u.id
		if folder, _, ok := strings.Cut(rest, out.Delimiter); ok && out.Delimiter != "" {
			key, id = out.Prefix+folder+out.Delimiter, ""
		}
		if !matches || key < lastKey || key == lastKey && (lastID == "" || id <= lastID) {
			continue
		} else if len(out.Uploads)+len(out.CommonPrefixes) == out.MaxUploads || bytes > maxPageBytes {
			out.IsTruncated, out.NextKeyMarker, out.NextUploadIDMarker = out.MaxUploads > 0, lastKey, lastID
			break
		} else if err := checkListable(request, key); err != nil {
			return out, err
		}
		if lastKey, lastID, bytes = key, id, bytes+xmlBytes(key); id == "" {
			out.CommonPrefixes = append(out.CommonPrefixes, s3response.CommonPrefix{Prefix: key})
			continue
		}
		listed := s3response.Upload{
			Key: key, UploadID: id, Initiated: u.began.UTC(), StorageClass: types.StorageClassStandard, ChecksumAlgorithm: u.algorithm, ChecksumType: u.kind,
		}
		listed.Owner.ID, listed.Initiator.ID = f.owner, f.owner
		out.Uploads = append(out.Uploads, listed)
	}
	return out, nil
}

func (s *uploads) unfinishedIn(bucket string) (list []*upload) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetAbandoned()
	for _, u := range s.byID {
		if u.bucket == bucket && !u.ended.Load() {
			list = append(list, u)
		}
	}
	slices.SortFunc(list, func(a, b *upload) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.id, b.id)) })
	return list
}
