package gateway

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAPageOnAnotherOriginMayOnlyRead(t *testing.T) {
	const origin, allowed = "Origin: https://explorer.example", "Access-Control-Allow-Origin"
	s := &shelf{}
	url, path := serve(t, s, Config{Token: "secret"}), "/ipfs/"+s.add([]byte("history")).String()
	for _, path := range []string{path, "/ipfs/malformed"} {
		if res, _ := do(t, "GET", url+path, "", origin); res.Header.Get(allowed) != "*" || res.Header.Get("Access-Control-Expose-Headers") != "*" {
			t.Errorf("a page cannot read %s: %v", path, res.Header)
		}
	}
	res, _ := do(t, "OPTIONS", url+path, "", origin, "Access-Control-Request-Method: GET", "Access-Control-Request-Headers: authorization,range")
	if headers := res.Header.Get("Access-Control-Allow-Headers"); res.StatusCode != 204 || res.Header.Get("Access-Control-Allow-Methods") != "GET, HEAD" ||
		!strings.Contains(headers, "Range") || strings.Contains(headers, "Authorization") || res.Header.Get("Access-Control-Allow-Credentials") != "" {
		t.Errorf("the preflight got %s %v", res.Status, res.Header)
	}
	for _, request := range []string{"OPTIONS /files", "POST /files", "POST " + path, "GET /healthz"} {
		method, path, _ := strings.Cut(request, " ")
		if res, _ := do(t, method, url+path, "", origin, "Access-Control-Request-Method: POST"); res.Header.Get(allowed) != "" {
			t.Errorf("a page is allowed %s", request)
		}
	}
}

func TestKubosProbeIsAnsweredWithoutTheSwarm(t *testing.T) {
	url := serve(t, &shelf{refusal: rpc.Errorf(rpc.Unavailable, "no keeper")}, Config{})
	for _, method := range []string{"GET", "HEAD"} {
		if res, body := do(t, method, url+"/ipfs/bafkqaaa?format=raw", ""); res.StatusCode != 200 || body != "" || res.Header.Get("Content-Type") != rawType {
			t.Errorf("%s: %s %q %v", method, res.Status, body, res.Header)
		}
	}
}
