package front

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/ferrowood/holdfast/client"
)

// put writes an object, if the conditions hold in the version just before the one that has it.
func (f *front) put(bucket string, o client.Object, ifMatch, ifNoneMatch *string) error {
	change := client.Change{Object: o}
	if ifMatch != nil || ifNoneMatch != nil {
		change.If = func(current *client.Object) error {
			if current == nil {
				return backend.EvaluateObjectPutPreconditions("", ifMatch, ifNoneMatch, false)
			}
			return backend.EvaluateObjectPutPreconditions(current.ETag(), ifMatch, ifNoneMatch, true)
		}
	}
	return f.apply(bucket, change)
}

func (f *front) PutObject(_ context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, _ error) {
	if _, err := f.existing(*in.Bucket); err != nil { // before the body takes any quota
		return out, err
	}
	body, err := f.receive(in.Body, *in.ContentLength, in.ChecksumAlgorithm, checksumIn(&in))
	if err != nil {
		return out, err
	}
	h := headers{in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata}
	o := client.Object{Key: *in.Key, Content: body.content, Attributes: h.attributes()}
	o.Checksum = body.checksum.String()
	if err := f.put(*in.Bucket, o, in.IfMatch, in.IfNoneMatch); err != nil {
		return out, err
	}
	out.ETag, out.ChecksumType = *quoted(o.Content.ETag()), body.checksum.kind()
	body.checksum.addTo(&out)
	return out, nil
}

// copySource returns the object that an x-amz-copy-source header names, if it meets the conditions.
func (f *front) copySource(source string, conditions backend.PreConditions) (client.Object, error) {
	bucket, key, version, err := backend.ParseCopySource(source)
	if err != nil {
		return client.Object{}, err
	} else if version != "" {
		return client.Object{}, notImplemented("versions of objects")
	}
	o, err := f.stat(bucket, key)
	if err != nil {
		return o, err
	}
	return o, backend.EvaluateCopySourcePreconditions(o.ETag(), *modified(o), conditions)
}

// CopyObject gives another key the same stored bytes, and so the same ETag and checksum.
func (f *front) CopyObject(_ context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, _ error) {
	o, err := f.copySource(*in.CopySource, backend.PreConditions{
		IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch, IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return out, err
	} else if in.ChecksumAlgorithm != "" && in.ChecksumAlgorithm != parseChecksum(o.Checksum).algorithm {
		return out, notImplemented("a copy that changes the checksum's algorithm")
	}
	o.Key, o.Modified = *in.Key, time.Now()
	if in.MetadataDirective == types.MetadataDirectiveReplace {
		a := headers{in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata}.attributes()
		o.ContentType, o.Meta = a.ContentType, a.Meta
	}
	out.CopyObjectResult = &s3response.CopyObjectResult{ETag: quoted(o.ETag()), LastModified: modified(o)}
	return out, f.put(*in.Bucket, o, in.IfMatch, in.IfNoneMatch)
}

// deletion of a key that is absent succeeds, whatever its conditions.
func deletion(key string, conditions backend.ObjectDeletePreconditions) client.Change {
	change := client.Change{Object: client.Object{Key: key}, Delete: true}
	if conditions.IsSet() {
		change.If = func(current *client.Object) error {
			if current == nil {
				return nil
			}
			return backend.EvaluateObjectDeletePreconditions(current.ETag(), current.Modified, current.Content.Size(), conditions)
		}
	}
	return change
}

func (f *front) DeleteObject(_ context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	conditions := backend.ObjectDeletePreconditions{IfMatch: in.IfMatch, IfMatchLastModTime: in.IfMatchLastModifiedTime, IfMatchSize: in.IfMatchSize}
	return &s3.DeleteObjectOutput{}, f.apply(*in.Bucket, deletion(*in.Key, conditions))
}

// DeleteObjects deletes all of its keys or none.
func (f *front) DeleteObjects(_ context.Context, in *s3.DeleteObjectsInput) (out s3response.DeleteResult, _ error) {
	var changes []client.Change
	for _, o := range in.Delete.Objects {
		if aws.ToString(o.VersionId) != "" {
			return out, notImplemented("versions of objects")
		}
		changes = append(changes, deletion(*o.Key, backend.ObjectDeletePreconditions{IfMatch: o.ETag, IfMatchLastModTime: o.LastModifiedTime, IfMatchSize: o.Size}))
		out.Deleted = append(out.Deleted, types.DeletedObject{Key: o.Key})
	}
	return out, f.apply(*in.Bucket, changes...)
}
