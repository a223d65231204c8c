//go:build unix

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// B51.
func TestFilesAreReadWithEveryKeeperGone(t *testing.T) {
	t.Parallel()
	const partSize = 1 << 20
	d, list := startDev(t, swarm.Options{Hosts: 6, K: 2, N: 4, PartSize: partSize}), filepath.Join(t.TempDir(), "list")
	files := someFiles(70, 1000, 300_000, 2*partSize+1, 5)
	files, unknown := files[:3], files[3]
	d.tryPut(done, files, "--list", list)
	reader, err := config.LoadClient(filepath.Join(d.networkDir(), "reader.toml"))
	check(t, err)
	asker := rpc.NewClient(reader.Self, rpc.ClientOptions{})
	defer asker.Close()
	for _, host := range d.Hosts() {
		before(t, time.Now().Add(time.Minute), func() error {
			return hasPageOf(t.Context(), asker, d.peerOf(host), len(d.Hosts()))
		})
	}
	want(t, done, "invitation", "refresh", "--dir", d.networkDir())

	published, _, err := config.LoadInvitation(filepath.Join(d.networkDir(), "guest-invitation.txt"))
	check(t, err)
	current, stale := filepath.Join(t.TempDir(), "current.txt"), filepath.Join(t.TempDir(), "stale.txt")
	check(t, published.Save(current))
	published.Hosts = nil
	check(t, published.Save(stale))

	holders := d.holders(files[0])
	d.kill(append(d.Keepers(), holders[:2]...)...)

	restore := func(status int, flags ...string) {
		t.Helper()
		into := t.TempDir()
		if want(t, status, append([]string{"get", "--list", list, "--into", into}, flags...)...); status == done {
			for _, f := range files {
				check(t, f.CheckFile(filepath.Join(into, f.CID)))
			}
		}
	}
	restore(done, "--config", current)
	restore(unavailable, "--config", stale)
	restore(usage, "--config", stale, "--host", "http://"+holders[2].Addr.String())
	restore(done, "--config", stale, "--host", holders[2].Addr.String())
	restore(done, "--config", stale) // It has saved the hosts that it met.
	want(t, unavailable, "get", "--config", current, unknown.CID)
	want(t, denied, "put", "--config", current, list)
	awaitPage(t, d.Gateway+"/ipfs/"+files[1].CID, http.StatusOK)
	awaitPage(t, d.Gateway+"/ipfs/"+unknown.CID, http.StatusServiceUnavailable)
}

// hasPageOf returns nil if a host's page of the roster names so many hosts.
func hasPageOf(ctx context.Context, asker *rpc.Client, host rpc.Peer, hosts int) error {
	located, err := api.Locate.Do(ctx, asker, host, api.LocateRequest{})
	if len(located.Pages) == 0 {
		return fmt.Errorf("%v has no page: %v", host, err)
	}
	shown, err := api.ShowRoster.Do(ctx, asker, host, api.RosterRequest{Page: located.Pages[0]})
	if page, _ := shown.Page.Peek(); len(page.Hosts) != hosts {
		return fmt.Errorf("the page of %v has %d hosts: %v", host, len(page.Hosts), err)
	}
	return nil
}
