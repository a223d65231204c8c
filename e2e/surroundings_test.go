//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestAKeeperWorksThoughNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(r, w *os.File){
		"closed": func(r, _ *os.File) { r.Close() },
		"full": func(_, w *os.File) {
			w.SetWriteDeadline(time.Now().Add(time.Second))
			w.Write(make([]byte, 4<<20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			admin, port := t.TempDir(), freePorts(4)
			want(t, done, "init", "--dir", admin, loopback(port))
			r, w, err := os.Pipe()
			check(t, err)
			defer r.Close()
			defer w.Close()
			spoil(r, w)
			keeper := exec.Command(holdfast, "keeper", "--dir", filepath.Join(admin, "keeper-1"), "--metrics", loopback(port+3))
			keeper.Stderr = w
			check(t, keeper.Start())
			defer keeper.Wait()
			defer keeper.Process.Kill()
			awaitPage(t, "http://"+loopback(port+3)+"/readyz", 200, "ok")
		})
	}
}
