package front

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/ferrowood/holdfast/client"
)

// open returns a bucket's name, and whether it is known to exist. It makes no call.
func (f *front) open(bucket string) (_ *client.Name, exists bool, _ error) {
	if name, ok := f.names.Load(bucket); ok {
		return name.(*client.Name), true, nil
	}
	name, err := f.client.OpenName(strings.Clone(bucket))
	if err != nil || strings.ContainsAny(bucket, "~@") { // Those would give another operator's name, or an old version.
		return nil, false, s3err.GetBucketErr(s3err.ErrInvalidBucketName, bucket)
	}
	return name, false, nil
}

// latest returns a version of a bucket that has every acknowledged write.
func (f *front) latest(bucket string) (*client.Snapshot, error) {
	name, exists, err := f.open(bucket)
	if err != nil {
		return nil, err
	}
	snapshot, err := name.Snapshot(f.life)
	if client.CodeOf(err) == client.NotFound {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucket, bucket)
	} else if err == nil && !exists {
		f.names.LoadOrStore(strings.Clone(bucket), name)
	}
	return snapshot, f.s3Error(err)
}

// existing returns the name that all writes to a bucket share. Names are never deleted, so it asks the keepers only once.
func (f *front) existing(bucket string) (*client.Name, error) {
	if name, exists, err := f.open(bucket); exists || err != nil {
		return name, err
	} else if _, err := f.latest(bucket); err != nil {
		return nil, err
	}
	name, _, err := f.open(bucket)
	return name, err
}

// apply returns nil once a version with all of the changes is acknowledged. It is a condition of
// theirs that the caller still waits: one that has gone may have sent a later write since.
func (f *front) apply(request context.Context, bucket string, changes ...client.Change) error {
	return f.s3Error(f.tryToApply(request, bucket, changes...))
}

// tryToApply is [front.apply] with the client's own error.
func (f *front) tryToApply(request context.Context, bucket string, changes ...client.Change) error {
	name, err := f.existing(bucket)
	if err != nil {
		return err
	}
	bucket = strings.Clone(bucket)
	for i := range changes {
		changes[i].Key, changes[i].OnlyRunning = strings.Clone(changes[i].Key), true
		if condition := changes[i].If; condition != nil {
			changes[i].If = func(current *client.Object) error {
				if current != nil {
					current = new(f.asShown(bucket, *current))
				}
				return condition(current)
			}
		}
	}
	if len(changes) > 0 {
		changes[len(changes)-1].While = callerOf(request).checkWaiting
	}
	_, err = name.Apply(f.life, changes...)
	return err
}

func (f *front) CreateBucket(_ context.Context, in *s3.CreateBucketInput, _ []byte) error {
	if aws.ToBool(in.ObjectLockEnabledForBucket) || len(in.CreateBucketConfiguration.Tags) > 0 {
		return notImplemented("object locks or tags")
	}
	name, _, err := f.open(*in.Bucket)
	if err == nil {
		err = name.Create(f.life)
	}
	if errors.Is(err, client.ErrNameExists) {
		return s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, *in.Bucket)
	}
	return f.s3Error(err)
}

func (f *front) HeadBucket(_ context.Context, in *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	_, err := f.latest(*in.Bucket)
	return &s3.HeadBucketOutput{}, err
}

// ListBuckets dates every bucket to 1970, as a name does not record when it began.
func (f *front) ListBuckets(_ context.Context, in s3response.ListBucketsInput) (s3response.ListAllMyBucketsResult, error) {
	out := s3response.ListAllMyBucketsResult{Owner: s3response.CanonicalUser{ID: in.Owner}, Prefix: in.Prefix}
	names, err := f.client.Names(f.life)
	last := in.ContinuationToken
	for _, name := range names {
		if name.Label <= last || !strings.HasPrefix(name.Label, in.Prefix) {
			continue
		} else if len(out.Buckets.Bucket) == int(in.MaxBuckets) {
			out.ContinuationToken = last
			break
		}
		last = name.Label
		out.Buckets.Bucket = append(out.Buckets.Bucket, s3response.ListAllMyBucketsEntry{Name: name.Label, CreationDate: time.Unix(0, 0).UTC()})
	}
	return out, f.s3Error(err)
}

// GetObjectLockConfiguration is called by versitygw for every write.
func (f *front) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}
