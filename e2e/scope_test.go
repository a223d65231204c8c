//go:build unix

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// Loopback is as private as an address can be.
func TestTheAdminSignsWhetherHostsNeedPublicAddresses(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: 30 * time.Second})
	admin, file := filepath.Join(d.Dir, "network"), someFiles(2783, 1000)[0]
	d.put(file)
	holder := d.holders(file)[0]
	awaitOutput := func(text string, args ...string) {
		t.Helper()
		before(t, time.Now().Add(waitLimit), func() error {
			if o := run(t, args...); !strings.Contains(o.stdout.String(), text) {
				return fmt.Errorf("no %q in %v", text, o)
			}
			return nil
		})
	}
	awaitOutput(`"scope":"private"`, "scope", "--json", "--dir", admin)
	want(t, usage, "scope", "--dir", admin, "secret")

	want(t, done, "scope", "--dir", admin, "public")
	awaitOutput("4 hosts with", "status", "--config", d.Config)
	awaitOutput(`"state":"repairing"`, "stat", "--json", "--config", d.Config, file.CID)
	awaitOutput("--advertise", "host", "status", "--dir", holder.Dir)
	d.get(file)

	want(t, done, "scope", "--dir", admin, "private")
	awaitOutput(`"state":"whole"`, "stat", "--json", "--config", d.Config, file.CID)
	d.put(someFiles(2784, 1000)...)
}
