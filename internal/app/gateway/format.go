package gateway

import (
	"mime"
	"net/http"
	"strconv"
	"strings"
)

// The types that a file is served as. Its bytes are the same in both, since its content ID names a raw block.
const (
	plainType = "application/octet-stream"
	rawType   = "application/vnd.ipld.raw"
)

// contentTypeFor returns the type to answer a fetch with, or else the status to refuse it with. A caller
// that asks for another of IPFS's formats would parse the file's own bytes as that format. Any other
// type in Accept is disregarded, as many clients send one by default.
func contentTypeFor(r *http.Request) (contentType string, refusal int) {
	if format := r.URL.Query().Get("format"); format == "raw" {
		return rawType, 0
	} else if format != "" {
		return "", http.StatusBadRequest
	}
	var takesPlain, wantsOther bool
	for accepted := range strings.SplitSeq(strings.Join(r.Header.Values("Accept"), ","), ",") {
		kind, params, _ := mime.ParseMediaType(accepted) // One that is malformed matches nothing.
		switch weight, err := strconv.ParseFloat(params["q"], 64); {
		case err == nil && weight == 0:
		case kind == rawType:
			return rawType, 0
		case kind == plainType, kind == "application/*", kind == "*/*":
			takesPlain = true
		case strings.HasPrefix(kind, "application/vnd.ipld."), strings.HasPrefix(kind, "application/vnd.ipfs."), kind == "application/x-tar":
			wantsOther = true
		}
	}
	if wantsOther && !takesPlain {
		return "", http.StatusNotAcceptable
	}
	return plainType, 0
}
