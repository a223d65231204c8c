package clients

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"sync/atomic"
	"testing"
)

// dyingAt returns the URL of a proxy that kills the server behind it at the fifth request.
func dyingAt(t *testing.T, server string, kill func() error) (_ string, isDead func() bool) {
	const fatal = 5
	target, err := url.Parse(server)
	check(t, err)
	var requests atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == fatal {
			if err := kill(); err != nil {
				t.Error(err)
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL, func() bool { return requests.Load() >= fatal }
}

// B2613
func testMirrorOutlivesItsServer(t *testing.T, n *network) {
	gateway, err := n.swarm.StartGateway(t.Context(), netip.MustParseAddr("127.0.0.1"))
	check(t, err)
	dyingGateway, _ := dyingAt(t, "http://"+gateway.Addr.String(), gateway.Kill)
	dyingFront, frontIsDead := dyingAt(t, n.url, n.front.Process.Kill)
	setenv(t, "DYING_GATEWAY="+dyingGateway, "DYING_FRONT="+dyingFront, "RCLONE_LOW_LEVEL_RETRIES=1")
	script(`mkdir files
		for i in $(seq 100); do echo $i > files/$i; done
		holdfast put --name mirror files
		rclone sync front:mirror mirror
		diff -r files mirror

		rclone sync --http-url $DYING_GATEWAY/names/mirror/ :http: mirror 2> refusal && exit 1
		diff -r files mirror
		grep '403 Forbidden' refusal

		RCLONE_CONFIG_FRONT_ENDPOINT=$DYING_FRONT rclone sync --s3-list-chunk 10 front:mirror mirror && exit 1
		diff -r files mirror

		echo 2 > files/1
		holdfast put --name mirror files
		holdfast get --name mirror --replace --into mirror
		diff -r files mirror`)(t, n, "")
	if !frontIsDead() {
		t.Error("the sync failed before the front was killed")
	}
}
