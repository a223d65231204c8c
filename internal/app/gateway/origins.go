package gateway

import (
	"net/http"
	"strings"
)

// allowOtherOrigins lets any web page read files and names, which are public. It reports whether that has answered the request.
// Nothing allows another method or route, a token or a cookie, so a browser lets no page store.
func allowOtherOrigins(w http.ResponseWriter, r *http.Request) (answered bool) {
	if !strings.HasPrefix(r.URL.Path, "/ipfs/") && !strings.HasPrefix(r.URL.Path, namesPrefix) {
		return false
	}
	switch h := w.Header(); {
	case r.Method == http.MethodGet, r.Method == http.MethodHead:
		h.Set("Access-Control-Allow-Origin", "*") // also with no Origin, as a cache may give this answer to a page
		h.Set("Access-Control-Expose-Headers", "*")
	case r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != "":
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Allow-Methods", "GET, HEAD")
		h.Set("Access-Control-Allow-Headers", "Accept, Cache-Control, If-Match, If-Modified-Since, If-None-Match, If-Range, If-Unmodified-Since, Range")
		h.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
		return true
	}
	return false
}
