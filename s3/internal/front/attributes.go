package front

import (
	"maps"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/backend"

	"github.com/ferrowood/holdfast/client"
)

// headers are what a writer says of an object, and its readers are told.
type headers struct {
	contentType, encoding, disposition, language, cacheControl, expires *string

	user map[string]string // x-amz-meta-*
}

// standard returns the fields that are stored among an object's metadata, by their keys there.
// A header's name cannot have a colon, so no user's key is one of these.
func (h *headers) standard() map[string]**string {
	return map[string]**string{
		"http:content-encoding": &h.encoding, "http:content-disposition": &h.disposition, "http:content-language": &h.language,
		"http:cache-control": &h.cacheControl, "http:expires": &h.expires,
	}
}

// attributes shares no memory with the request.
func (h headers) attributes() client.Attributes {
	meta := map[string]string{}
	for key, value := range h.user {
		meta[strings.Clone(key)] = strings.Clone(value)
	}
	for key, field := range h.standard() {
		if value := aws.ToString(*field); value != "" {
			meta[key] = strings.Clone(value)
		}
	}
	return client.Attributes{ContentType: strings.Clone(aws.ToString(h.contentType)), Meta: meta}
}

func headersOf(o client.Object) headers {
	h := headers{contentType: &o.ContentType, user: maps.Clone(o.Meta)}
	if o.ContentType == "" {
		h.contentType = new("application/octet-stream")
	}
	for key, field := range h.standard() {
		*field = backend.GetPtrFromString(o.Meta[key])
	}
	h.encoding = backend.GetPtrFromString(withoutChunks(aws.ToString(h.encoding)))
	maps.DeleteFunc(h.user, func(key, _ string) bool { return strings.HasPrefix(key, "http:") })
	return h
}

// withoutChunks drops aws-chunked from a Content-Encoding. It tells how a body was sent, and no stored object is in such chunks.
func withoutChunks(encoding string) string {
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encoding, ","), func(coding string) bool {
		return strings.EqualFold(strings.TrimSpace(coding), "aws-chunked")
	}), ","))
}

func quoted(etag string) *string { return new(`"` + etag + `"`) }
