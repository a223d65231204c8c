package main

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"strings"
	"testing"
)

// begin creates a multipart upload, and returns the path and query that name it.
func (f server) begin(t *testing.T, path string, headers ...string) string {
	t.Helper()
	var created struct{ UploadId string }
	check(t, xml.Unmarshal([]byte(f.want(t, 200, "POST "+path+"?uploads", "", headers...).body), &created))
	return path + "?uploadId=" + created.UploadId
}

// storedAtOnce is a first part that is long enough to show that its upload is no key file.
var storedAtOnce = strings.Repeat("\x00new", 128)

// storePart sends part 1, and then a part that clears its end, so a front that holds nothing stores it. It returns the second answer.
func (f server) storePart(t *testing.T, upload, data string) answer {
	t.Helper()
	f.want(t, 200, "PUT "+upload+"&partNumber=1", data)
	return f.do("PUT "+upload+"&partNumber=2", storedAtOnce)
}

func (f server) wantPartStored(t *testing.T, upload, data string) {
	t.Helper()
	if got := f.storePart(t, upload, data); got.status != 200 {
		t.Fatalf("the part got %d: %s", got.status, got.body)
	}
}

func partXML(number int, data string) string {
	return fmt.Sprintf(`<Part><PartNumber>%d</PartNumber><ETag>"%x"</ETag></Part>`, number, md5.Sum([]byte(data)))
}

func completion(parts ...string) string {
	return "<CompleteMultipartUpload>" + strings.Join(parts, "") + "</CompleteMultipartUpload>"
}

// rawSums returns the checksums of some parts end to end.
func rawSums(algorithm string, parts ...string) (all []byte) {
	for _, p := range parts {
		all, _ = base64.StdEncoding.AppendDecode(all, []byte(sum(algorithm, p)))
	}
	return all
}

func testMultipart(t *testing.T, a, b server) {
	first, second, last := random(300_000), random(200_000), random(10)
	whole := first + second + last
	a.want(t, 200, "PUT /parts/source", "x"+second)
	for algorithm, want := range map[string]string{
		"CRC64NVME": sum("CRC64NVME", whole),
		"SHA256":    sum("SHA256", string(rawSums("SHA256", first, second, last))) + "-3",
	} {
		path, header := "/parts/"+algorithm, "X-Amz-Checksum-"+algorithm+": "
		u := a.begin(t, path, "X-Amz-Checksum-Algorithm: "+algorithm, "X-Amz-Meta-Epoch: 21")
		a.want(t, 200, "PUT "+u+"&partNumber=9", last)
		a.want(t, 200, "PUT "+u+"&partNumber=1", "replaced")
		a.want(t, 200, "PUT "+u+"&partNumber=5", "left out")
		a.want(t, 200, "PUT "+u+"&partNumber=2", "", "X-Amz-Copy-Source: parts/source", "X-Amz-Copy-Source-Range: bytes=1-")
		a.want(t, 200, "PUT "+u+"&partNumber=1", first, header+sum(algorithm, first))
		a.want(t, 400, "PUT "+u+"&partNumber=1", "damaged", header+sum(algorithm, first))
		chosen := completion(partXML(1, first), partXML(2, second), partXML(9, last))
		a.want(t, 400, "POST "+u, chosen, header+sum(algorithm, "other"))
		b.want(t, 404, "GET "+path, "")
		a.want(t, 200, "POST "+u, chosen, header+want)

		b.wantObject(t, path, whole)
		b.wantChecksum(t, path, algorithm, want)
		got := b.want(t, 206, "GET "+path, "", "Range: bytes=299990-500004")
		etag := fmt.Sprintf(`"%x-3"`, md5.Sum(rawSums("MD5", first, second, last)))
		if got.body != whole[299_990:500_005] || got.header.Get("ETag") != etag || got.header.Get("X-Amz-Meta-Epoch") != "21" {
			t.Errorf("a range over three parts has %d bytes and %v", len(got.body), got.header)
		}
	}
}

func testRefusedMultipart(t *testing.T, a, b server) {
	u := a.begin(t, "/refused/a")
	a.want(t, 200, "PUT "+u+"&partNumber=1", "one")
	a.want(t, 200, "PUT "+u+"&partNumber=2", "two")
	b.want(t, 200, "PUT /refused/a", "kept")
	one, two := partXML(1, "one"), partXML(2, "two")
	wrongSum := strings.Replace(one, "<ETag>", "<ChecksumCRC32>AAAAAA==</ChecksumCRC32><ETag>", 1)
	for _, parts := range []string{two + one, one + one, partXML(1, "two"), one + partXML(3, ""), wrongSum} {
		a.want(t, 400, "POST "+u, completion(parts))
	}
	good := completion(one, two)
	a.want(t, 400, "POST "+u, good, "X-Amz-Mp-Object-Size: 7")
	a.want(t, 412, "POST "+u, good, "If-None-Match: *")
	a.want(t, 404, "POST "+strings.Replace(u, "/a?", "/b?", 1), good)
	b.want(t, 404, "POST "+u, good)
	a.want(t, 204, "DELETE "+u, "")
	a.want(t, 404, "POST "+u, good)
	b.wantObject(t, "/refused/a", "kept")
}
