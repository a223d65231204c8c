package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// downgrade replaces a node with a server that, like release 0f04413, gives no protocol in its replies.
func (d dev) downgrade(node *swarm.Node) (stop func()) {
	d.kill(node)
	key, err := config.LoadKey(node.Dir)
	check(d.t, err)
	listener, err := tls.Listen("tcp", node.Addr.String(), &tls.Config{Certificates: []tls.Certificate{key.TLSCertificate()}})
	check(d.t, err)
	refuse := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnprocessableEntity) }
	server := &http.Server{Handler: http.HandlerFunc(refuse), ErrorLog: log.New(io.Discard, "", 0)}
	go server.Serve(listener)
	stop = func() { server.Close() }
	d.t.Cleanup(stop)
	return stop
}

func TestStatusShowsVersionsAndWhoIsTooOld(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: deadline})
	warnsOfAge := func(r api.SwarmReport) bool {
		return strings.Contains(strings.Join(r.Warnings, "\n"), "1 hosts run a version of holdfast that is too old")
	}
	allCurrent := func(r api.SwarmReport) bool {
		differs := func(h api.HostReport) bool { return h.Version != r.KeeperVersions[0].Version }
		return len(r.KeeperVersions) == 1 && !slices.ContainsFunc(r.Hosts, differs) && !warnsOfAge(r)
	}
	d.awaitStatus("one version", allCurrent)
	table := fmt.Sprintf(`VERSION +KEEPERS +HOSTS\n.*protocol %d\)? +1 +4\n`, rpc.ThisProtocol)
	if got := want(t, done, "status", "--config", d.Config); !regexp.MustCompile(table).Match(got.stdout.Bytes()) {
		t.Errorf("no table of versions in %v", got)
	}

	host := d.Hosts()[0]
	stop := d.downgrade(host)
	d.awaitStatus("the old host", func(r api.SwarmReport) bool {
		return warnsOfAge(r) && slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool {
			return h.ID.String() == host.ID && h.Version.Protocol == rpc.FirstProtocol
		})
	})
	stop()
	check(t, host.Restart())
	d.awaitStatus("that the host was upgraded", allCurrent)

	d.downgrade(d.Keepers()[0])
	if got := want(t, unavailable, "status", "--config", d.Config); !strings.Contains(got.stderr.String(), "too old, and must be upgraded") {
		t.Errorf("the old keeper is not named in %v", got)
	}
}
