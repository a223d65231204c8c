package front

import (
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/ferrowood/holdfast/client"
)

// maxPageBytes of XML end a page early, as S3 allows. versitygw sends no more than 4 MiB.
const maxPageBytes = 3 << 20

// maxPagePieces end a page early too, as their rows must be fetched: these take 12 MB.
const maxPagePieces = 100_000

// maxPassing is how long a page may take to pass over ended rows. Clients wait a minute.
const maxPassing = 20 * time.Second

// xmlBytes is the most that a key's entry in a page can take, with every byte escaped.
func xmlBytes(key string) int { return 400 + 5*len(key) }

type page struct {
	objects   []s3response.Object
	prefixes  []types.CommonPrefix
	count     int32
	bytes     int
	pieces    int
	last      string
	passed    string // an ended key beyond last, if the page stopped there
	truncated bool
}

// list returns a whole page of the latest version, or an error. It has no object that has ended.
// Only a listing that has tokens gets a page that is empty though keys remain: some clients that use markers take that for the end.
func (f *front) list(request context.Context, bucket string, options client.ListOptions, limit int32, hasTokens bool) (p page, _ error) {
	began := time.Now()
	snapshot, err := f.latest(bucket)
	if err != nil || limit == 0 {
		return page{}, err
	}
	for o, err := range snapshot.ListRunning(f.life, options) {
		if err == nil && o.HasEnded {
			if time.Since(began) > maxPassing && (hasTokens || p.count > 0) {
				p.truncated, p.passed = true, o.Key
				return p, nil
			} else if err := callerOf(request).checkWaiting(); err != nil {
				return page{}, err
			}
			continue
		} else if err == nil {
			err = checkListable(request, o.Key)
		}
		switch {
		case p.count == limit || p.bytes > maxPageBytes || p.pieces > maxPagePieces: // A page that ends just before a gap is whole, and the next one fails.
			p.truncated = true
			return p, nil
		case err != nil:
			return page{}, f.s3Error(err)
		case o.IsPrefix:
			p.prefixes = append(p.prefixes, types.CommonPrefix{Prefix: new(o.Key)})
		default: // A pointer into o would keep all of its pieces until the page is sent.
			p.pieces += len(o.Content.Pieces())
			p.objects = append(p.objects, s3response.Object{
				Key: new(o.Key), ETag: quoted(f.asShown(bucket, o).ETag()), LastModified: modified(o.Attributes), Size: new(o.Content.Size()), StorageClass: types.ObjectStorageClassStandard,
			})
		}
		p.count, p.bytes, p.last = p.count+1, p.bytes+xmlBytes(o.Key), o.Key
	}
	if p.count == 0 {
		return p, f.checkEmptyFolder(request, snapshot, options)
	}
	return p, nil
}

func checkListable(request context.Context, key string) error {
	if !fitsXML(key) && len(httpOf(request).QueryArgs().Peek("encoding-type")) == 0 {
		return invalidRequest(fmt.Sprintf("XML cannot hold the key %+q: list with encoding-type=url", key))
	}
	return nil
}

// fitsXML reports whether a key would be listed as it is. A client that went on from an altered key could skip others.
func fitsXML(key string) bool {
	return utf8.ValidString(key) && !strings.ContainsFunc(key, func(r rune) bool {
		control := r < ' ' && r != '\t' && r != '\n' && r != '\r'
		return control || r == 0xfffe || r == 0xffff // which XML 1.0 cannot write, even escaped
	})
}

func (f *front) ListObjects(request context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	p, err := f.list(request, *in.Bucket, client.ListOptions{Prefix: *in.Prefix, Delimiter: *in.Delimiter, After: *in.Marker}, *in.MaxKeys, false)
	out := s3response.ListObjectsResult{
		Name: in.Bucket, Prefix: in.Prefix, Delimiter: backend.GetPtrFromString(*in.Delimiter), MaxKeys: in.MaxKeys,
		Contents: p.objects, CommonPrefixes: p.prefixes, IsTruncated: &p.truncated,
	}
	if p.truncated {
		out.NextMarker = &p.last
	}
	return out, err
}

// passedToken begins a token whose key was not listed, so that its folder may be yet. No base64 has it.
const passedToken = "."

func (f *front) ListObjectsV2(request context.Context, in *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	token, passed := strings.CutPrefix(*in.ContinuationToken, passedToken)
	last, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return s3response.ListObjectsV2Result{}, invalidRequest("the continuation token is not one that a listing gave")
	}
	options := client.ListOptions{Prefix: *in.Prefix, Delimiter: *in.Delimiter, After: max(*in.StartAfter, string(last))}
	if passed {
		options.After, options.From = *in.StartAfter, string(last)
	}
	p, err := f.list(request, *in.Bucket, options, *in.MaxKeys, true)
	out := s3response.ListObjectsV2Result{
		Name: in.Bucket, Prefix: in.Prefix, Delimiter: backend.GetPtrFromString(*in.Delimiter), MaxKeys: in.MaxKeys,
		StartAfter: backend.GetPtrFromString(*in.StartAfter), ContinuationToken: backend.GetPtrFromString(*in.ContinuationToken),
		Contents: p.objects, CommonPrefixes: p.prefixes, KeyCount: &p.count, IsTruncated: &p.truncated,
	}
	if p.passed != "" {
		out.NextContinuationToken = new(passedToken + base64.RawURLEncoding.EncodeToString([]byte(p.passed)))
	} else if p.truncated {
		out.NextContinuationToken = new(base64.RawURLEncoding.EncodeToString([]byte(p.last)))
	}
	return out, err
}
