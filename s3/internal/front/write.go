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

// writing returns the change that gives a key an object, if the request's conditions hold in the version just before.
// Only a bucket with a term takes temporary content, so a copy into any other is refused.
func (f *front) writing(request context.Context, bucket string, o client.Object) client.Change {
	change := client.Change{Object: o, Temporary: f.terms[bucket].IsTemporary()}
	if given := conditionsOf(request, ""); given != (conditions{}) {
		change.If = given.checkWrite
	}
	return change
}

// applyAndTellEnd goes by what the key was given. If it had the same bytes for good, they stay so.
func (f *front) applyAndTellEnd(request context.Context, bucket string, change client.Change) error {
	var written client.Content
	change.Decided = func(content client.Content) { written = content }
	err := f.apply(request, bucket, change)
	if err == nil {
		tellEnd(request, written)
	}
	return err
}

func (f *front) PutObject(request context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, _ error) {
	if _, err := f.existing(*in.Bucket); err != nil { // before the body takes any quota
		return out, err
	}
	sent, err := newBody(in.Body, *in.ContentLength, in.ChecksumAlgorithm, checksumIn(&in))
	if err != nil {
		return out, err
	}
	body, err := f.receive(sent, client.WithFileName(*in.Key), client.WithTerm(f.terms[*in.Bucket]))
	if err != nil {
		return out, err
	}
	h := headers{in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata}
	o := client.Object{Key: *in.Key, Content: body.content, Attributes: h.attributes()}
	o.Checksum, o.Modified = body.checksum.String(), firstAttemptOf(request)
	if err := f.applyAndTellEnd(request, *in.Bucket, f.writing(request, *in.Bucket, o)); err != nil {
		return out, err
	}
	out.ETag, out.ChecksumType = *quoted(o.Content.ETag()), body.checksum.kind()
	body.checksum.addTo(&out)
	return out, nil
}

// copySource returns the object that an x-amz-copy-source header names, if it meets the request's conditions.
func (f *front) copySource(request context.Context, source string) (bucket string, o client.Object, _ error) {
	bucket, key, version, err := backend.ParseCopySource(source)
	if err != nil {
		return "", o, err
	} else if version != "" {
		return "", o, notImplemented("versions of objects")
	} else if o, err = f.stat(bucket, key); err != nil {
		return "", o, err
	}
	return bucket, o, conditionsOf(request, ofCopySource).checkSource(new(f.asShown(bucket, o)))
}

// errCopyOntoItself is Amazon's answer too. A move is a copy and a delete, so one onto the same key would otherwise leave nothing.
var errCopyOntoItself = invalidRequest("this copies an object onto itself, and changes none of its metadata")

// CopyObject gives another key the same stored bytes, and so the same ETag, checksum and end.
// Within a bucket it copies what the source has in the version just before its own, so it undoes no other write.
// A copy onto a temporary object's own key begins a new term, as tools send that in place of a file whose bytes are unchanged.
func (f *front) CopyObject(request context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, _ error) {
	bucket, first, err := f.copySource(request, *in.CopySource)
	if err != nil {
		return out, err
	}
	conditions, result := conditionsOf(request, ofCopySource), new(s3response.CopyObjectResult)
	algorithm, replaces := types.ChecksumAlgorithm(strings.Clone(string(in.ChecksumAlgorithm))), in.MetadataDirective == types.MetadataDirectiveReplace
	if !replaces && bucket == *in.Bucket && first.Key == *in.Key {
		return out, errCopyOntoItself
	}
	given := headers{in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata}.attributes()

	began := startOf(request)
	change, within := f.writing(request, *in.Bucket, client.Object{Key: *in.Key, Content: first.Content}), bucket == *in.Bucket
	bucket = strings.Clone(bucket)
	renews := within && first.Key == *in.Key && first.Content.IsTemporary() && change.Temporary
	if renews {
		keepCallerWaiting(request)
		if change.Content, err = f.storeAgain(first.Content, f.terms[bucket]); err != nil {
			return out, err
		}
	} else if within {
		change.From = first.Key
	}
	fresh := change.Content
	change.Describe = func(source, current *client.Object) (a client.Attributes, _ error) {
		if !within {
			source = &first
		} else if renews && current != nil && current.Content.Sum() != first.Content.Sum() {
			return a, slowDown("the object was replaced while it was copied")
		} else if renews {
			source = current
		}
		if source == nil {
			return a, s3err.GetAPIError(s3err.ErrNoSuchKey)
		} else if err := conditions.checkSource(new(f.asShown(bucket, *source))); err != nil {
			return a, err
		} else if algorithm != "" && algorithm != parseChecksum(source.Checksum).algorithm {
			return a, notImplemented("a copy that changes the checksum's algorithm")
		}
		if a = source.Attributes; replaces {
			a.ContentType, a.Meta = given.ContentType, given.Meta
		}
		if renews && fresh.Sum() != first.Content.Sum() { // Its parts have become one file.
			a.MD5, a.Parts, a.Checksum = fresh.MD5(), 0, ""
		}
		if a.Modified.Before(began) || a.Modified.After(time.Now()) {
			a.Modified = began
		} else { // A copy that seemed older than its source would be made again at each sync.
			a.Modified = a.Modified.Add(time.Nanosecond)
		}
		result.ETag, result.LastModified = quoted(a.ETag()), modified(a)
		return a, nil
	}
	if err := f.applyAndTellEnd(request, *in.Bucket, change); err != nil {
		return out, err
	}
	return s3response.CopyObjectOutput{CopyObjectResult: result}, nil
}

// storeAgain stores some content's bytes for a term from now. They are public already.
func (f *front) storeAgain(content client.Content, term client.Term) (client.Content, error) {
	body, err := f.fetch(content, 0, content.Size())
	if err != nil {
		return content, err
	}
	defer body.Close()
	fresh, err := f.client.Upload(f.life, body, client.WithExpectedSize(content.Size()), client.WithTerm(term), client.WithoutSearch(), client.WithReadBack())
	return fresh, f.s3Error(err)
}

// deletion has the conditions of HTTP, and those that S3 adds. One that expects an object fails for a key that is absent, so of several that race one wins.
func deletion(request context.Context, key string, more backend.ObjectDeletePreconditions) client.Change {
	change, given := client.Change{Object: client.Object{Key: key}, Delete: true}, conditionsOf(request, "")
	if more.IsSet() || given != (conditions{}) {
		change.If = func(current *client.Object) error {
			if current == nil && (more.IsSet() || given.IfMatch != "" || given.IfUnmodifiedSince != "") {
				return s3err.GetAPIError(s3err.ErrNoSuchKey)
			} else if current == nil {
				return nil
			}
			return cmp.Or(given.checkWrite(current), backend.EvaluateObjectDeletePreconditions(current.ETag(), current.Modified, current.Content.Size(), more))
		}
	}
	return change
}

func (f *front) DeleteObject(request context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	conditions := backend.ObjectDeletePreconditions{IfMatchLastModTime: in.IfMatchLastModifiedTime, IfMatchSize: in.IfMatchSize}
	return &s3.DeleteObjectOutput{}, f.apply(request, *in.Bucket, deletion(request, *in.Key, conditions))
}

// DeleteObjects deletes all of its keys or none.
func (f *front) DeleteObjects(request context.Context, in *s3.DeleteObjectsInput) (out s3response.DeleteResult, _ error) {
	var changes []client.Change
	for _, o := range in.Delete.Objects {
		if aws.ToString(o.VersionId) != "" {
			return out, notImplemented("versions of objects")
		}
		changes = append(changes, deletion(request, *o.Key, backend.ObjectDeletePreconditions{IfMatch: o.ETag, IfMatchLastModTime: o.LastModifiedTime, IfMatchSize: o.Size}))
		out.Deleted = append(out.Deleted, types.DeletedObject{Key: o.Key})
	}
	return out, f.apply(request, *in.Bucket, changes...)
}
