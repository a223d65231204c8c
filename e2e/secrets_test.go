//go:build unix

package e2e

import (
	"archive/tar"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestNoByteOfAKeyReachesAHost(t *testing.T) {
	t.Parallel()
	const partSize, secret, public = 1 << 20, "MADE-UP-", "history-"
	d, dir := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, PartSize: partSize}), t.TempDir()
	wantOnHosts := func(text string, want bool) {
		t.Helper()
		if got, err := d.HostsHave(text); got != want || err != nil {
			t.Errorf("the hosts have %q: %v, %v", text, got, err)
		}
	}
	// Its first half lies in the tar's ninth part, which is past those that a stream holds back, and only its second shows what it is.
	key := `{"address":"` + strings.Repeat(secret, 500) + `","priv_key":{}}`
	var archive strings.Builder
	w := tar.NewWriter(&archive)
	for _, member := range [][2]string{{"blocks.db", strings.Repeat(public, (9*partSize-3072)/len(public))}, {"config/key.json", key}} {
		check(t, w.WriteHeader(&tar.Header{Name: member[0], Size: int64(len(member[1]))}))
		io.WriteString(w, member[1])
	}
	check(t, w.Close())
	operator, err := os.ReadFile(d.Config)
	check(t, err)

	for _, input := range []string{key, archive.String(), string(operator), "\x00a block with a copy of " + string(operator)} {
		for _, args := range [][]string{{"-"}, {"--name", "piped/a", "-"}} {
			put := exec.CommandContext(t.Context(), holdfast, append([]string{"put", "--config", d.Config}, args...)...)
			put.Stdin = strings.NewReader(input)
			if out, _ := put.CombinedOutput(); put.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), "--allow-secrets") {
				t.Errorf("put %v: %v: %s", args, put.ProcessState, out)
			}
		}
		reply, err := http.Post(d.Gateway+"/files", "", strings.NewReader(input))
		check(t, err)
		if body, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusUnprocessableEntity || !strings.Contains(string(body), `"cause":"secret"`) {
			t.Errorf("the gateway answered %s: %s", reply.Status, body)
		}
		reply.Body.Close()
	}
	wantOnHosts(public, true)

	secrets := fileTree{"key.json": key, "snapshot.tar": archive.String(), "copy.toml": string(operator)}
	for i, where := range [][]string{{"--list", filepath.Join(dir, "list")}, {"--name", "node"}} {
		folder, block := t.TempDir(), strings.Repeat(where[0], 20)
		for name, data := range secrets {
			check(t, os.WriteFile(filepath.Join(folder, name), []byte(data), 0o600))
		}
		check(t, os.WriteFile(filepath.Join(folder, "block"), []byte(block), 0o600))
		put := append([]string{"put", "--config", d.Config, "--remove", "--min-age", "0s", folder}, where...)
		want(t, 1, put...)
		secrets.wantIn(t, folder)
		wantOnHosts(block, true)
		excluding := append(put, "--exclude", "*.t[ao]*", "--exclude", "key.json")
		want(t, 2, excluding...) // The block has gone, so that is all of the files.
		check(t, os.WriteFile(filepath.Join(folder, "block"), []byte(block), 0o600))
		want(t, done, excluding...)
		secrets.wantIn(t, folder)
		wantOnHosts(secret, false)
		wantOnHosts("PRIVATE KEY", false)
		if i == 1 {
			want(t, done, append(put, "--allow-secrets")...)
			wantOnHosts(secret, true)
		}
	}
}
