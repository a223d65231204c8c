package main

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// TestProtocol writes through one front, and reads through another.
func TestProtocol(t *testing.T) {
	s := startSwarm(t, 1)
	a, b := startFront(t, s.Config), startFront(t, s.Config)
	for bucket, test := range map[string]func(*testing.T, server, server){
		"buckets": testBuckets, "objects": testObjects, "list": testListings, "sums": testChecksums,
		"auth": testSignatures, "rest": testUnsupported, "parts": testMultipart, "refused": testRefusedMultipart,
		"whole": testUnderstood, "acl": testPrivateACLs, "if": testConditions, "dates": testDates, "self": testCopyOntoItself, "again": testRepeatedComplete,
		"mirror": testMirrorOfAnOverwrite, "retries": testDatesOfRetries, "unfinished": testUnfinishedUploads, "truth": testVersioningAndACLs,
	} {
		t.Run(bucket, func(t *testing.T) {
			a.want(t, 200, "PUT /"+bucket, "")
			test(t, a, b)
		})
	}
}

func testBuckets(t *testing.T, a, b server) {
	b.want(t, 409, "PUT /buckets", "")
	for _, request := range []string{"HEAD /My_label", "GET /My_label", "GET /My_label/a", "PUT /My_label/a", "DELETE /My_label/a"} {
		b.want(t, 404, request, "")
	}
	a.want(t, 200, "PUT /My_label", "")
	b.want(t, 200, "HEAD /My_label", "")
	b.want(t, 400, "GET /buckets%401", "")
	got, err := b.sdk().ListBuckets(t.Context(), &s3.ListBucketsInput{MaxBuckets: aws.Int32(1)})
	check(t, err)
	if len(got.Buckets) != 1 || *got.Buckets[0].Name != "My_label" || got.ContinuationToken == nil {
		t.Errorf("the first page of buckets is %+v", got)
	}
}

func testObjects(t *testing.T, a, b server) {
	for _, size := range []int{0, 1000, 300_000} {
		data := random(size)
		kept := []string{"Content-Type: text/html", "Content-Encoding: zstd", "X-Amz-Meta-Ledger: 7"}
		etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte(data)))
		a.want(t, 200, "PUT /objects/a", data, append(kept, "X-Amz-Acl: public-read")...)
		a.want(t, 200, "PUT /objects/copy", "", "X-Amz-Copy-Source: objects/a")
		for _, path := range []string{"/objects/a", "/objects/copy"} {
			b.wantObject(t, path, data)
			got := b.want(t, 200, "HEAD "+path, "").header
			for _, header := range append(kept, "ETag: "+etag, fmt.Sprint("Content-Length: ", size), "Content-Security-Policy: default-src 'none'; sandbox") {
				if key, value, _ := strings.Cut(header, ": "); got.Get(key) != value {
					t.Errorf("%s lacks %s: %v", path, header, got)
				}
			}
		}
		if size > 0 && b.want(t, 206, "GET /objects/a", "", "Range: bytes=10-899", "If-Match: "+etag).body != data[10:900] {
			t.Error("a range has the wrong bytes")
		}
		b.want(t, 416, "GET /objects/a", "", "Range: bytes=300000-")
		b.want(t, 304, "GET /objects/a", "", "If-None-Match: "+etag)
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			b.want(t, 412, method+" /objects/a", "", `If-Match: "other"`)
		}
	}
	for sent, want := range map[string]string{"aws-chunked": "", "gzip, aws-chunked": "gzip", "aws-chunked, deflate, gzip": "deflate, gzip"} {
		a.want(t, 200, "PUT /objects/a", "not in chunks", "Content-Encoding: "+sent)
		if got := b.want(t, 200, "HEAD /objects/a", "").header.Get("Content-Encoding"); got != want {
			t.Errorf("what was sent as %q has the encoding %q", sent, got)
		}
	}
	a.want(t, 204, "DELETE /objects/a", "")
	b.want(t, 404, "GET /objects/a", "")
	b.want(t, 200, "HEAD /objects/copy", "")
	_, err := a.sdk().DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: new("objects"), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("a")}, {Key: new("copy")}}},
	})
	check(t, err)
	b.want(t, 404, "HEAD /objects/copy", "")
}

func testListings(t *testing.T, a, b server) {
	keys := []string{"a", "a/", "a//b", "a/b", "b +é?%41&<", "c/d/e", "c/f"}
	for _, key := range keys {
		_, err := a.sdk().PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("list"), Key: &key, Body: strings.NewReader(key)})
		check(t, err)
	}
	for _, key := range keys {
		a.wantObject(t, (&url.URL{Path: "/list/" + key}).EscapedPath(), key)
	}
	for _, c := range []struct {
		prefix, delimiter, after string
		want                     []string
	}{
		{"", "", "", keys},
		{"", "/", "", []string{"a", "a/", keys[4], "c/"}},
		{"c/", "/", "", []string{"c/d/", "c/f"}},
		{"a", "", "a/", keys[2:4]},
		{"z", "", "", nil},
	} {
		var v1, v2 []string
		for in := (s3.ListObjectsInput{Bucket: new("list"), Prefix: &c.prefix, Delimiter: &c.delimiter, Marker: &c.after, MaxKeys: aws.Int32(2)}); ; {
			page, err := b.sdk().ListObjects(t.Context(), &in)
			check(t, err)
			if v1 = append(v1, keysOf(page.Contents, page.CommonPrefixes)...); !*page.IsTruncated {
				break
			}
			in.Marker = &v1[len(v1)-1]
		}
		in := s3.ListObjectsV2Input{Bucket: new("list"), Prefix: &c.prefix, Delimiter: &c.delimiter, StartAfter: &c.after, MaxKeys: aws.Int32(2)}
		for pages := s3.NewListObjectsV2Paginator(b.sdk(), &in); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			check(t, err)
			v2 = append(v2, keysOf(page.Contents, page.CommonPrefixes)...)
		}
		if !slices.Equal(v1, c.want) || !slices.Equal(v2, c.want) {
			t.Errorf("%q: v1 lists %q, and v2 %q", c, v1, v2)
		}
	}
	a.want(t, 200, "PUT /list/x%01", "")
	b.want(t, 400, "GET /list", "")
	if got := b.want(t, 200, "GET /list?encoding-type=url", "").body; !strings.Contains(got, "x%01") {
		t.Errorf("a key with a control character is not in %s", got)
	}
}

func keysOf(objects []types.Object, prefixes []types.CommonPrefix) (keys []string) {
	for _, o := range objects {
		keys = append(keys, *o.Key)
	}
	for _, p := range prefixes {
		keys = append(keys, *p.Prefix)
	}
	slices.Sort(keys)
	return keys
}

// sum returns a checksum as S3's headers have it.
func sum(algorithm, data string) string {
	h := map[string]hash.Hash{
		"MD5": md5.New(), "SHA1": sha1.New(), "SHA256": sha256.New(), "CRC32": crc32.NewIEEE(),
		"CRC32C": crc32.New(crc32.MakeTable(crc32.Castagnoli)), "CRC64NVME": crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)),
	}[algorithm]
	io.WriteString(h, data)
	return base64.StdEncoding.EncodeToString(h.Sum(nil))
}

func testChecksums(t *testing.T, a, b server) {
	for _, size := range []int{0, 1000, 128<<10 + 1, 5 << 20} {
		data, path := random(size), fmt.Sprint("/sums/", size)
		withTrailer := func(status int, summed string) {
			body := fmt.Sprintf("0\r\nx-amz-checksum-crc32c:%s\r\n\r\n", sum("CRC32C", summed))
			if size > 0 {
				body = fmt.Sprintf("%x\r\n%s\r\n%s", size, data, body)
			}
			a.want(t, status, "PUT "+path, body, "Content-Encoding: aws-chunked", "X-Amz-Trailer: x-amz-checksum-crc32c",
				"X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", fmt.Sprint("X-Amz-Decoded-Content-Length: ", size))
		}
		for _, algorithm := range []string{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			a.want(t, 400, "PUT "+path, data, "X-Amz-Checksum-"+algorithm+": "+sum(algorithm, "other"))
		}
		a.want(t, 400, "PUT "+path, data, "Content-MD5: "+sum("MD5", "other"))
		a.want(t, 400, "PUT "+path, data, fmt.Sprintf("X-Amz-Content-Sha256: %x", sha256.Sum256([]byte("other"))))
		withTrailer(400, "other")
		b.want(t, 404, "GET "+path, "")

		a.want(t, 200, "PUT "+path, data, "Content-MD5: "+sum("MD5", data), "X-Amz-Checksum-Crc64nvme: "+sum("CRC64NVME", data))
		withTrailer(200, data)
		b.wantObject(t, path, data)
		b.wantChecksum(t, path, "CRC32C", sum("CRC32C", data))
	}
}

func (f server) wantChecksum(t *testing.T, path, algorithm, want string) {
	t.Helper()
	if got := f.want(t, 200, "HEAD "+path, "", "X-Amz-Checksum-Mode: ENABLED").header.Get("X-Amz-Checksum-" + algorithm); got != want {
		t.Errorf("the %s of %s is %q, want %q", algorithm, path, got, want)
	}
}

func testSignatures(t *testing.T, a, b server) {
	presigned, err := s3.NewPresignClient(a.sdk()).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("auth"), Key: new("a")})
	check(t, err)
	put := "PUT " + strings.TrimPrefix(presigned.URL, a.url)
	a.unsigned().want(t, 200, put, "kept")
	a.unsigned().want(t, 501, put, "other", fmt.Sprintf("X-Amz-Content-Sha256: %x", sha256.Sum256(nil)))

	// A presigned body has no checksum, so only its length shows that it was cut short.
	addr := strings.TrimPrefix(a.url, "http://")
	conn, err := net.Dial("tcp", addr)
	check(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 300000\r\n\r\n%s", put, addr, random(200_000))
	conn.(*net.TCPConn).CloseWrite()
	if got, _ := io.ReadAll(conn); !strings.Contains(string(got), "IncompleteBody") {
		t.Errorf("a body that was cut short got %s", got)
	}

	u, wrongKey := a.begin(t, "/auth/a"), a
	wrongKey.keys.SecretAccessKey = "wrong"
	for _, stranger := range []server{a.unsigned(), wrongKey} {
		for _, request := range []string{"PUT /auth/a", "DELETE /auth/a", "PUT /another", "POST /auth/a?uploads", "POST /auth?delete", "PUT " + u + "&partNumber=1", "POST " + u, "DELETE " + u} {
			stranger.want(t, 403, request, "")
		}
		stranger.want(t, 403, "PUT /auth/b", "", "X-Amz-Copy-Source: auth/a")
	}
	b.wantObject(t, "/auth/a", "kept")
	for _, request := range []string{"GET /auth", "GET /auth/?list-type=2", "HEAD /auth", "HEAD /auth/a"} {
		b.unsigned().want(t, 200, request, "")
	}
}

func testUnsupported(t *testing.T, a, b server) {
	a.want(t, 200, "PUT /rest/a", "kept")
	for _, request := range []string{
		"DELETE /rest", "GET /rest?versions", "PUT /rest?policy", "POST /rest", "PUT /rest/a?tagging",
		"PUT /rest/a?renameObject", "GET /rest/a?versionId=1", "DELETE /rest/a?versionId=1",
	} {
		if got := a.want(t, 501, request, "").body; !strings.Contains(got, "<Code>NotImplemented</Code>") {
			t.Errorf("%s: %s", request, got)
		}
	}
	for _, header := range []string{"X-Amz-Server-Side-Encryption: AES256", "X-Amz-Tagging: a=b", "X-Amz-Write-Offset-Bytes: 4", "X-Amz-Object-Lock-Legal-Hold: ON"} {
		a.want(t, 501, "PUT /rest/a", "other", header)
	}
	b.wantObject(t, "/rest/a", "kept")
}
