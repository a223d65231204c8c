package main

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// at returns the front as it is reached by a host name.
func (f server) at(host string) server { f.host = host; return f }

// sdkAt returns Amazon's client with its default style of request. Every host name leads to the front.
func (f server) sdkAt(host string) (*s3.Client, *http.Client) {
	web := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(f.url, "http://"))
	}}}
	return s3.New(f.sdk().Options(), func(o *s3.Options) { o.BaseEndpoint, o.UsePathStyle, o.HTTPClient = new("http://"+host), false, web }), web
}

func TestBucketsInHostNames(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 8, Keepers: 1, K: 2, N: 4})
	plain, told := startFront(t, s.Config), startFront(t, s.Config, "--domain", "S3.example.test.", "--domain", "era.s3.example.test")
	for _, path := range []string{"/history", "/era", "/main.net", "/Upper"} {
		plain.want(t, 200, "PUT "+path, "")
	}
	for _, path := range []string{"/history/era/1", "/era/1", "/main.net/a"} {
		plain.want(t, 200, "PUT "+path, path)
	}
	t.Run("are served under a domain", func(t *testing.T) { testUnderADomain(t, told) })
	t.Run("work with Amazon's defaults", func(t *testing.T) { testDefaultStyle(t, told) })
	t.Run("are refused elsewhere", func(t *testing.T) {
		testUnknownDomain(t, plain, "s3.example.test")
		testUnknownDomain(t, told, "s3.example.test.other.test")
		plain.want(t, 404, "HEAD /era/new", "")
		plain.want(t, 404, "HEAD /DONE", "")
		var misread error
		if plain.unsigned().do("GET /era/1", "").status == 200 { // as a proxy that hides the name passes on history.s3.example.test/era/1
			misread = errors.New("one bucket has another's object")
		}
		knownbug.Shows(t, "B2742", misread)
	})
	t.Run("leave ordinary names alone", func(t *testing.T) {
		told.want(t, 200, "PUT /history/plain", "", "X-Forwarded-Host: s3.example.test")
		for _, f := range []server{plain, plain.at("localhost:9000"), plain.at("history"), plain.at("[::1]:9000"), told.at("s3.example.test"), told.at("era.s3.example.test")} {
			f.wantObject(t, "/history/era/1", "/history/era/1")
			f.want(t, 409, "PUT /history", "")
			f.want(t, 200, "PUT /history/plain", "", "X-Forwarded-Host: localhost:9000")
			for _, request := range []string{"GET /", "GET /?x-id=ListBuckets&prefix=h&max-buckets=5", "GET /history?list-type=2&prefix=era/"} {
				f.want(t, 200, request, "")
			}
		}
	})
}

func testUnderADomain(t *testing.T, f server) {
	for _, host := range []string{"history.s3.example.test", "history.s3.example.test:9000", "HISTORY.S3.Example.test.:443"} {
		f.at(host).wantObject(t, "/era/1", "/history/era/1")
		f.at(host).want(t, 200, "PUT /DONE", host)
		f.wantObject(t, "/history/DONE", host)
	}
	f.at("main.net.s3.example.test").wantObject(t, "/a", "/main.net/a")
	f.at("main.net.era.s3.example.test").wantObject(t, "/a", "/main.net/a")
	f.at("Upper.s3.example.test").want(t, 501, "GET /", "")
	for _, request := range []string{"GET /", "GET /?list-type=2", "HEAD /", "GET /era/1", "PUT /era/new", "PUT /DONE"} {
		f.at("missing.s3.example.test").want(t, 404, request, "")
	}
	history := f.at("history.s3.example.test")
	history.want(t, 400, "PUT /../era/1", "other")
	history.want(t, 501, "PUT /a", "secret", "X-Amz-Acl: private")
	history.want(t, 501, "DELETE /", "")
	history.unsigned().want(t, 403, "PUT /a", "")
	f.want(t, 501, "GET /era/1", "", "X-Forwarded-Host: missing.s3.example.test")

	signed := history.wire(t, "PUT /a", "for history")
	for _, altered := range []string{
		strings.Replace(signed, "Host: history.", "Host: main.net.", 1),
		strings.Replace(signed, "PUT /a", "PUT http://main.net.s3.example.test/a", 1),
	} {
		conn := f.dial(t)
		if conn.send(t, altered); conn.status(t)/100 != 4 {
			t.Errorf("a request for another bucket than was signed is not refused: %s", altered)
		}
	}
	f.wantObject(t, "/main.net/a", "/main.net/a")
}

func testDefaultStyle(t *testing.T, f server) {
	sdk, web := f.sdkAt("s3.example.test:9000")
	ctx, bucket, key := t.Context(), new("fresh"), new("era/b +é?%41&<")
	wantAt := func(url, want string) {
		t.Helper()
		resp, err := web.Get(url)
		check(t, err)
		defer resp.Body.Close()
		if got, _ := io.ReadAll(resp.Body); string(got) != want {
			t.Errorf("%s gives %.300q", url, got)
		}
	}
	_, err := sdk.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	check(t, err)
	_, err = sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("text")})
	check(t, err)
	link, err := s3.NewPresignClient(sdk).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	if check(t, err); !strings.HasPrefix(link.URL, "http://fresh.s3.") {
		t.Fatalf("the client's default is no longer the host name: %s", link.URL)
	}
	wantAt(link.URL, "text")
	_, err = sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("era/1")})
	check(t, err)
	f.wantObject(t, "/fresh/copy", "/era/1")

	begun, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("parts")})
	check(t, err)
	part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("one")})
	check(t, err)
	done, err := sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: begun.Key, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}})
	check(t, err)
	wantAt(*done.Location, "one")

	_, err = sdk.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("copy")}}}})
	check(t, err)
	page, err := sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})
	if check(t, err); strings.Join(keysOf(page.Contents, nil), "\n") != *key+"\nparts" {
		t.Errorf("it lists %q", keysOf(page.Contents, nil))
	}
}

func testUnknownDomain(t *testing.T, f server, domain string) {
	wantRefusal := func(f server, request string, headers ...string) {
		t.Helper()
		if got := f.want(t, 501, request, "", headers...); !strings.HasPrefix(request, "HEAD") && !strings.Contains(got.body, "--domain") {
			t.Errorf("%s at %s: the refusal gives no remedy: %s", request, f.host, got.body)
		}
	}
	for _, host := range []string{"history." + domain, "HISTORY." + domain + ".:9000", "main.net." + domain, "upper." + domain, "missing." + domain, "missing.localhost:9000", "missing.127.0.0.1"} {
		for _, request := range []string{"GET /", "GET /era/1", "PUT /era/new", "PUT /DONE", "DELETE /era/1"} {
			wantRefusal(f.at(host), request)
			wantRefusal(f, request, "X-Forwarded-Host: "+host)
			wantRefusal(f, request, `Forwarded: for=192.0.2.1;host="`+host+`"`)
		}
	}
	missing := f.at("missing." + domain)
	for _, request := range []string{"GET /?list-type=2", "GET /?prefix=era/", "GET /?max-keys=1000", "GET /?location", "HEAD /", "PUT /", "PUT /DONE?x-id=PutObject", "GET /era?x-id=GetObject"} {
		wantRefusal(missing, request)
		wantRefusal(f, request) // as behind a proxy that hides the name
	}
	wantRefusal(missing, "PUT /DONE", "Content-MD5: "+sum("MD5", ""))
	sdk, _ := f.sdkAt(domain)
	for _, bucket := range []string{"history", "missing"} {
		if _, err := sdk.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket}); err == nil {
			t.Errorf("Amazon's client was given a listing of %s", bucket)
		}
		if _, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("DONE"), Body: strings.NewReader("")}); err == nil {
			t.Errorf("Amazon's client was told that %s has a new key", bucket)
		}
	}
}
