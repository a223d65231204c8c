package front

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// operation is a kind of request, and all that the front understands of it. versitygw passes over
// what it does not know, and so would take an append for a plain PUT, say, or publish a secret in the clear.
type operation struct {
	name    string
	route   string // see [routeOf]
	params  string // that a write's query must have; it may have no other but [commonParams]
	headers names  // which of [meaningfulHeaders] it may have, beside [commonHeaders]
}

var operations = []operation{
	{"a read of a bucket", "read bucket", "", "if-none-match if-modified-since if-unmodified-since if-range range" + checksums}, // which has no validators
	{"a read of an object", "read object", "", "if-range range" + preconditions + checksums},
	{"a read of a part", "read object", "partNumber", "range" + preconditions + checksums}, // versitygw refuses the range, as Amazon does
	{"CreateBucket", "PUT bucket", "", "x-amz-bucket-object-lock-enabled x-amz-object-ownership" + checksums},
	{"PutObject", "PUT object", "", preconditions + checksums},
	{"CopyObject", "PUT copy", "", "x-amz-metadata-directive x-amz-tagging-directive x-amz-checksum-algorithm" + preconditions + copyHeaders},
	{"DeleteObject", "DELETE object", "", "x-amz-if-match-size x-amz-if-match-last-modified-time" + preconditions + checksums},
	{"DeleteObjects", "POST bucket", "delete", checksums},
	// Some clients repeat a copy's directives when they make it in parts.
	{"CreateMultipartUpload", "POST object", "uploads", "x-amz-checksum-algorithm x-amz-checksum-type x-amz-metadata-directive x-amz-tagging-directive"},
	{"UploadPart", "PUT object", "partNumber uploadId", checksums},
	{"UploadPartCopy", "PUT copy", "partNumber uploadId", "x-amz-copy-source-range x-amz-metadata-directive x-amz-tagging-directive" + copyHeaders},
	{"CompleteMultipartUpload", "POST object", "uploadId", "x-amz-mp-object-size" + preconditions + checksums},
	{"AbortMultipartUpload", "DELETE object", "uploadId", checksums},
}

const (
	// meaningfulHeaders can change what a request asks for. Any other, such as a proxy adds, passes.
	meaningfulHeaders names = "x-amz-* if if-* range content-range x-update-range x-http-method x-http-method-override x-method-override"
	// commonHeaders sign a request, tell of its sender, or mean nothing where they do not apply.
	commonHeaders names = "x-amz-date x-amz-content-sha256 x-amz-security-token x-amz-user-agent x-amz-api-version x-amz-sdk-* x-amz-te x-amz-cf-* " +
		"x-amz-request-payer x-amz-expected-bucket-owner x-amz-optional-object-attributes x-amz-bypass-governance-retention x-amz-checksum-mode " +
		"x-amz-acl x-amz-storage-class x-amz-tagging x-amz-meta-*"
	commonParams names = "x-id x-amz-acl X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires X-Amz-SignedHeaders X-Amz-Signature " + payloadHash
	// unsupportedReadParams are those of S3 that versitygw would pass over. A read may have any other, as links often do.
	unsupportedReadParams names = "versionId partNumber session abac metadataTable metadataConfiguration"

	preconditions names = " if-match if-none-match if-unmodified-since if-modified-since" // RFC 9110 has a write disregard the last.
	checksums     names = " x-amz-checksum-* " + chunkHeaders
	chunkHeaders  names = "x-amz-trailer x-amz-decoded-content-length"
	copyHeaders   names = " x-amz-copy-source x-amz-source-expected-bucket-owner x-amz-copy-source-if-match x-amz-copy-source-if-none-match" +
		" x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since"
	// neverEmpty would be taken for absent if they were empty, as from a variable that is not set.
	neverEmpty names = "if-* x-amz-if-* x-amz-copy-source* uploadId partNumber"

	payloadHash, unsignedPayload = "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD"
)

// hasLength is for the headers as they came, since fasthttp adds a length of zero.
var hasLength = regexp.MustCompile(`(?im)^content-length *:`)

// names is a list of headers or parameters, with spaces between. One that ends in * stands for all that begin so.
type names string

func (list names) has(name string) bool {
	for pattern := range strings.FieldsSeq(string(list)) {
		if start, isOpen := strings.CutSuffix(pattern, "*"); name == pattern || isOpen && strings.HasPrefix(name, start) {
			return true
		}
	}
	return false
}

// refuseUnsupported lets a request pass only if it is understood whole.
func refuseUnsupported(c fiber.Ctx) error {
	op, refusal := operationOf(c)
	if refusal == nil {
		refusal = op.checkHeaders(c)
	}
	if refusal != nil {
		return refuse(c, *refusal)
	}
	return c.Next()
}

func refuse(c fiber.Ctx, why s3err.APIError) error {
	c.Set("Content-Type", fiber.MIMEApplicationXML)
	return c.Status(why.HTTPStatusCode).Send(why.XMLBody(utils.EnsureRequestIDs(c)))
}

func isRead(c fiber.Ctx) bool {
	return c.Method() == http.MethodGet || c.Method() == http.MethodHead || c.Method() == http.MethodOptions
}

// routeOf returns a request's method, or "read", and whether it is for a bucket, an object or a copy to one.
func routeOf(c fiber.Ctx) string {
	path, _ := url.PathUnescape(string(c.Request().URI().PathOriginal())) // versitygw refuses one that is malformed.
	target := "object"
	if !strings.Contains(strings.Trim(path, "/"), "/") {
		target = "bucket"
	} else if len(c.Request().Header.PeekAll("X-Amz-Copy-Source")) > 0 {
		target = "copy"
	}
	if isRead(c) {
		return "read " + target
	}
	return c.Method() + " " + target
}

// operationOf finds the operation that has a request's route and exactly its parameters.
func operationOf(c fiber.Ctx) (operation, *s3err.APIError) {
	var params []string
	for key, value := range c.Request().URI().QueryArgs().All() {
		param := string(key)
		if isRead(c) && !unsupportedReadParams.has(param) {
			continue
		} else if refusal := checkValue(param, string(value)); refusal != nil {
			return operation{}, refusal
		} else if !commonParams.has(param) {
			params = append(params, param)
		}
	}
	slices.Sort(params)
	route := routeOf(c)
	for _, op := range operations {
		if op.route == route && slices.Equal(strings.Fields(op.params), params) {
			return op, nil
		}
	}
	return operation{}, new(notImplemented(fmt.Sprintf("this operation: %s, with the parameters %q", route, params)))
}

func (op operation) checkHeaders(c fiber.Ctx) *s3err.APIError {
	hash := c.Get(payloadHash, unsignedPayload)
	if !isRead(c) && hash != unsignedPayload && c.Request().URI().QueryArgs().Has("X-Amz-Signature") {
		return new(notImplemented(payloadHash + " with a presigned URL")) // versitygw would not check it.
	}
	if op.route == "PUT object" && !hasLength.Match(c.Request().Header.RawHeaders()) && !strings.HasPrefix(hash, "STREAMING-") {
		return new(s3err.GetAPIError(s3err.ErrMissingContentLength)) // Its body would be taken for empty.
	}
	seen := map[string]bool{}
	for key, value := range c.Request().Header.All() {
		header := strings.ToLower(string(key))
		switch {
		case !meaningfulHeaders.has(header):
		case !commonHeaders.has(header) && !op.headers.has(header):
			return new(notImplemented("the header " + header + " in " + op.name))
		case isRead(c):
		case seen[header] && neverEmpty.has(header) && !strings.HasSuffix(header, "-match"):
			return new(invalidRequest("the header " + header + " is given twice"))
		case chunkHeaders.has(header) && !strings.HasPrefix(hash, "STREAMING-"):
			return new(invalidRequest("the header " + header + " needs a body in chunks, with an " + payloadHash + " that says so"))
		default:
			if refusal := checkValue(header, string(value)); refusal != nil {
				return refusal
			}
			seen[header] = true
		}
	}
	return nil
}

// checkValue checks a header or parameter of a write.
func checkValue(name, value string) *s3err.APIError {
	switch {
	case name == "x-amz-acl" && value != "" && value != "public-read" && value != "public-read-write":
		return new(notImplemented("the ACL " + value + ": anyone can read a bucket. Send public-read, or no ACL; for rclone, add --s3-acl public-read"))
	case name == "x-amz-tagging" && value != "":
		return new(notImplemented("tags"))
	case name == payloadHash && value != unsignedPayload:
		return new(notImplemented(payloadHash + " in a query"))
	case value == "" && neverEmpty.has(name):
		return new(invalidRequest(name + " is empty"))
	case strings.HasSuffix(name, "-since") && standardDate(value) == "":
		return new(invalidRequest(name + " is not a date such as " + http.TimeFormat))
	}
	return nil
}
