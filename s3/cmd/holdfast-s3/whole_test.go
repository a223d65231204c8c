package main

import (
	"crypto/md5"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// holdingNothing has a front store each part as it comes, as it does when TMPDIR is short or the upload is large.
const holdingNothing = "--hold-mib=0"

const contentIDHeader = "X-Holdfast-Cid"

func idOf(data string) client.ContentID { return merkle.Sum([]byte(data)) }

func (f server) uploadInParts(t *testing.T, path string, parts []string) {
	t.Helper()
	order := make([]int, len(parts))
	for i := range order {
		order[i] = len(parts) - 1 - i
	}
	if failed := f.sendParts(f.begin(t, path), parts, order, 1, false); len(failed) > 0 {
		t.Fatalf("%.400v", failed)
	}
}

// wantParts reads an object by the numbers of its parts, as Amazon's transfer manager does.
func (f server) wantParts(t *testing.T, key string, parts ...string) {
	t.Helper()
	head, err := f.sdk().HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("b"), Key: &key, PartNumber: aws.Int32(1)})
	if check(t, err); int(max(aws.ToInt32(head.PartsCount), 1)) != len(parts) || *head.ContentLength != int64(len(parts[0])) {
		t.Errorf("%s has %d parts, the first of %d bytes", key, aws.ToInt32(head.PartsCount), *head.ContentLength)
	}
	from, size := 0, len(strings.Join(parts, ""))
	for i, part := range parts {
		got, err := f.sdk().GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("b"), Key: &key, PartNumber: new(int32(i + 1))})
		check(t, err)
		data, err := io.ReadAll(got.Body)
		got.Body.Close()
		if check(t, err); string(data) != part || size > 0 && aws.ToString(got.ContentRange) != fmt.Sprintf("bytes %d-%d/%d", from, from+len(part)-1, size) {
			t.Errorf("part %d of %s has %d bytes, at %s", i+1, key, len(data), aws.ToString(got.ContentRange))
		}
		from += len(part)
	}
	f.want(t, 416, fmt.Sprintf("GET /b/%s?partNumber=%d", key, len(parts)+1), "")
}

func TestAnUploadInPartsIsStoredAsOneFile(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4})
	f := startFront(t, s.Config, "--hold-mib=6") // Each part counts as 2 MiB.
	f.want(t, 200, "PUT /b", "")
	c, err := client.Open(s.Config)
	check(t, err)
	defer c.Close()

	t.Run("with its content ID, and the ETag of its parts", func(t *testing.T) {
		data := random(500_000)
		parts := cutInto(200_000, data)
		f.uploadInParts(t, "/b/whole", parts)
		for _, method := range []string{"HEAD", "GET"} {
			got := f.unsigned().want(t, 200, method+" /b/whole", "").header
			if got.Get(contentIDHeader) != idOf(data).String() || got.Get("ETag") != fmt.Sprintf(`"%x-3"`, md5.Sum(rawSums("MD5", parts...))) {
				t.Errorf("%s: %v", method, got)
			}
		}
		_, err := c.Find(t.Context(), idOf(data))
		check(t, err)
		if _, err := c.Find(t.Context(), idOf(parts[1])); client.CodeOf(err) != client.NotFound {
			t.Errorf("a part was stored too: %v", err)
		}
		f.wantParts(t, "whole", data)
	})
	t.Run("or as parts, when there is no room", func(t *testing.T) {
		parts := cutInto(200_000, random(900_000))
		f.uploadInParts(t, "/b/split", parts)
		if id := f.want(t, 200, "HEAD /b/split", "").header.Get(contentIDHeader); id != "" {
			t.Errorf("it claims the ID %s", id)
		}
		f.wantParts(t, "split", parts...)
	})
	t.Run("and the room is given back", func(t *testing.T) {
		aborted, data := f.begin(t, "/b/again"), random(600_000)
		f.want(t, 200, "PUT "+aborted+"&partNumber=1", "never stored")
		f.want(t, 204, "DELETE "+aborted, "")
		f.uploadInParts(t, "/b/again", cutInto(200_000, data))
		if id := f.want(t, 200, "HEAD /b/again", "").header.Get(contentIDHeader); id != idOf(data).String() {
			t.Errorf("its ID is %q", id)
		}
	})
	t.Run("an object that came whole has one part, and a packed one no ID", func(t *testing.T) {
		for _, data := range []string{"", "small"} {
			f.want(t, 200, "PUT /b/plain", data)
			f.wantParts(t, "plain", data)
			if id := f.want(t, 200, "HEAD /b/plain", "").header.Get(contentIDHeader); id != "" {
				t.Errorf("%q claims the ID %s", data, id)
			}
		}
	})
	t.Run("a front that died lists no part, and has lost no object", func(t *testing.T) {
		u := f.begin(t, "/b/whole")
		f.want(t, 200, "PUT "+u+"&partNumber=1", "new")
		check(t, f.process.Kill())
		next := startFront(t, s.Config)
		next.want(t, 404, "GET "+u, "")
		if got := next.want(t, 200, "GET /b?uploads", "").body; strings.Contains(got, "<Upload>") {
			t.Errorf("it lists %s", got)
		}
		if got := next.want(t, 200, "GET /b/whole", ""); got.header.Get(contentIDHeader) != idOf(got.body).String() || len(got.body) != 500_000 {
			t.Errorf("the object has %d bytes, and %v", len(got.body), got.header)
		}
	})
}

func testUnfinishedUploads(t *testing.T, a, _ server) {
	var begun []string
	for _, key := range []string{"a", "a", "d/1", "d/2", "z"} {
		begun = append(begun, a.begin(t, "/unfinished/"+key))
	}
	a.want(t, 204, "DELETE "+a.begin(t, "/unfinished/aborted"), "")
	for delimiter, want := range map[string][]string{"": begun, "/": {begun[0], begun[1], "d/", begun[4]}} {
		var got []string
		for pages := s3.NewListMultipartUploadsPaginator(a.sdk(), &s3.ListMultipartUploadsInput{Bucket: new("unfinished"), Delimiter: &delimiter, MaxUploads: aws.Int32(1)}); pages.HasMorePages() && len(got) < 9; {
			page, err := pages.NextPage(t.Context())
			check(t, err)
			for _, u := range page.Uploads {
				got = append(got, "/unfinished/"+*u.Key+"?uploadId="+*u.UploadId)
			}
			for _, p := range page.CommonPrefixes {
				got = append(got, *p.Prefix)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with the delimiter %q: got %q, want %q", delimiter, got, want)
		}
	}

	for _, number := range []int{7, 1, 3} {
		a.want(t, 200, fmt.Sprint("PUT ", begun[0], "&partNumber=", number), strings.Repeat("x", number))
	}
	_, id, _ := strings.Cut(begun[0], "uploadId=")
	var listed []string
	for pages := s3.NewListPartsPaginator(a.sdk(), &s3.ListPartsInput{Bucket: new("unfinished"), Key: new("a"), UploadId: &id, MaxParts: aws.Int32(2)}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		check(t, err)
		for _, p := range page.Parts {
			if listed = append(listed, fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", *p.PartNumber, *p.ETag)); *p.Size != int64(*p.PartNumber) {
				t.Errorf("part %d has %d bytes", *p.PartNumber, *p.Size)
			}
		}
	}
	a.unsigned().want(t, 403, "GET "+begun[0], "")
	a.unsigned().want(t, 403, "GET /unfinished?uploads", "")
	a.want(t, 200, "POST "+begun[0], completion(listed...))
	a.wantObject(t, "/unfinished/a", strings.Repeat("x", 11))
	a.want(t, 404, "GET "+begun[0], "")
	a.want(t, 404, "GET /missing?uploads", "")
}

func testVersioningAndACLs(t *testing.T, a, b server) {
	a.want(t, 200, "PUT /truth/a", "a")
	versioning, err := b.sdk().GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: new("truth")})
	if check(t, err); versioning.Status != "" {
		t.Errorf("versioning is %s", versioning.Status)
	}
	if object, bucket := b.want(t, 200, "GET /truth/a?acl", "").body, b.want(t, 200, "GET /truth?acl", "").body; object != bucket || !strings.Contains(object, "AllUsers") {
		t.Errorf("the object has %s, and its bucket %s", object, bucket)
	}
	b.want(t, 404, "GET /truth/absent?acl", "")
	b.want(t, 404, "GET /missing?versioning", "")
	b.want(t, 501, "PUT /truth?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
}
