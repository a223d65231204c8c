//go:build unix

package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestSecretKeysNeedNotTravel(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4})
	t.Run("an operator makes its own key", func(t *testing.T) { testOwnKey(t, d) })
	t.Run("the admin lists without the network's", func(t *testing.T) { testObserver(t, d) })
	t.Run("an edited deadline is refused", func(t *testing.T) { testEditedDeadline(t, d) })
}

func testOwnKey(t *testing.T, d dev) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	newKey := func(status int, file string) *outcome {
		return want(t, status, "operator", "new-key", "--json", filepath.Join(d.Dir, "network", "reader.toml"), in(file))
	}
	id := lines[struct{ ID string }](t, newKey(0, "own.pem"))[0].ID
	newKey(2, "own.pem")
	newKey(0, "other.pem")

	admit := func(status int, key, quota, file string) {
		want(t, status, "operator", "add", "--dir", d.networkDir(), "--public-key", key, "--quota", quota, "-o", in(file), "explorer")
	}
	admit(2, "no ID", "1MB", "grant")
	admit(2, d.Keepers()[0].ID, "1MB", "grant")
	admit(0, id, "1MB", "grant")
	admit(0, id, "1MB", "the same again")
	admit(2, id, "1TB", "a second quota")
	if grant, err := os.ReadFile(in("grant")); err != nil || bytes.Contains(grant, []byte("PRIVATE KEY")) {
		t.Fatalf("the grant is %q (%v)", grant, err)
	}

	want(t, 2, "operator", "accept", in("other.pem"), in("grant"), in("explorer.toml"))
	want(t, 0, "operator", "accept", in("own.pem"), in("grant"), in("explorer.toml"))
	want(t, 2, "operator", "accept", in("own.pem"), in("grant"), in("explorer.toml"))
	for name, c := range map[string]struct{ size, status int }{"small": {1000, 0}, "over the quota": {2e6, 6}} {
		check(t, os.WriteFile(in(name), make([]byte, c.size), 0o600))
		want(t, c.status, "put", "--config", in("explorer.toml"), in(name))
	}
	listed := lines[admin.Operator](t, want(t, 0, "operator", "list", "--json", "--dir", d.networkDir()))
	if !slices.ContainsFunc(listed, func(o admin.Operator) bool { return o.ID.String() == id && o.Name == "explorer" && o.Used > 0 }) {
		t.Errorf("the operators are %v", listed)
	}

	want(t, 0, "operator", "add", "--dir", d.networkDir(), "--names-of", id, "-o", in("by ID.toml"), "heir")
	want(t, 0, "operator", "add", "--dir", d.networkDir(), "--names-of", "explorer", "-o", in("by name.toml"), "second-heir") // B3261
}

// copyOf returns a folder with some of the files of a network's.
func copyOf(t *testing.T, network string, names ...string) string {
	dir := t.TempDir()
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(network, name))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	return dir
}

func testObserver(t *testing.T, d dev) {
	dir := copyOf(t, d.networkDir(), "network.toml", "observer.pem")
	for line, shows := range map[string]string{"operator list": "operator", "invitation list": "guest", "failed-joins": ""} {
		if o := want(t, 0, append(strings.Fields(line), "--dir", dir)...); !strings.Contains(o.stdout.String(), shows) {
			t.Errorf("%s gave %v", line, o)
		}
	}
	want(t, 2, "operator", "add", "--dir", dir, "mallory")

	key, err := config.LoadKeyFile(filepath.Join(dir, "observer.pem"))
	check(t, err)
	operator, err := config.LoadClient(d.Config)
	check(t, err)
	observing, operating, keeper := rpc.NewClient(key, rpc.ClientOptions{}), rpc.NewClient(operator.Self, rpc.ClientOptions{}), operator.Keepers[0]
	defer observing.Close()
	defer operating.Close()
	if _, err := api.SetQuota.Do(context.Background(), observing, keeper, api.Quota{Operator: operator.Self.ID(), Bytes: 1}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("an observer that set a quota got %v", err)
	}
	if _, err := api.ListOperators.Do(context.Background(), operating, keeper, rpc.None{}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("an operator that listed the others got %v", err)
	}

	older := copyOf(t, d.networkDir(), "network.toml", "key.pem")
	want(t, 0, "keeper", "announce", "--dir", older)
	check(t, os.Remove(config.KeyFile(older)))
	want(t, 0, "operator", "list", "--dir", older)
}

func testEditedDeadline(t *testing.T, d dev) {
	dir := copyOf(t, d.networkDir(), "network.toml", "key.pem")
	text, err := os.ReadFile(filepath.Join(dir, "network.toml"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "network.toml"), bytes.Replace(text, []byte(`deadline = "`), []byte(`deadline = "6h`), 1), 0o600))
	if o := want(t, 2, "keeper", "announce", "--dir", dir); !strings.Contains(o.stderr.String(), "deadline cannot be changed") {
		t.Error(o)
	}
}
