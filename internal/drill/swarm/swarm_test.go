package swarm

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// script stands in for holdfast.
func script(t *testing.T, text string) string {
	if runtime.GOOS == "windows" {
		skip.Because(t, "needs a shell")
	}
	path := filepath.Join(t.TempDir(), "holdfast")
	if err := os.WriteFile(path, []byte("#!/bin/sh\n"+text), 0o755); err != nil {
		t.Fatal(err)
	}
	return path
}

// carelessDev starts two nodes, and leaves them behind when it is stopped.
const carelessDev = `
node() { echo '{"role":"host","addr":"127.0.0.2:1","dir":"'$1'","pid":'$2',"argv":["sleep","600"]}'; }
sleep 600 & a=$!
sleep 600 & b=$!
echo '{"nodes":['$(node $3 $a),$(node $3 $b)']}' > $3/new && mv $3/new $3/swarm.json
wait`

func TestCloseLeavesNothingBehind(t *testing.T) {
	s, err := Start(t.Context(), Options{Holdfast: script(t, carelessDev)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	restarted, paused := s.Hosts()[0], s.Hosts()[1]
	first := restarted.current()
	if err := restarted.Restart(); err != nil || first.running() || !restarted.Running() {
		t.Fatalf("restart: %v; old process runs: %v; new: %v", err, first.running(), restarted.Running())
	}
	if err := paused.Pause(); err != nil || !paused.Running() {
		t.Fatalf("pause: %v; runs: %v", err, paused.Running())
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if restarted.Running() || paused.Running() || s.dev.running() {
		t.Error("a process is left")
	}
	if _, err := os.Stat(s.Dir); err == nil {
		t.Error("the folder is left")
	}
}

func TestStartIgnoresAnOldListing(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "swarm.json"), []byte("{}"), 0o644)
	_, err := Start(t.Context(), Options{Holdfast: script(t, "echo out of luck; exit 1"), Dir: dir})
	if err == nil || !strings.Contains(err.Error(), "out of luck") {
		t.Errorf("got %v, want dev's last words", err)
	}
}

func TestStatKeepsWhatItGot(t *testing.T) {
	s := &Swarm{Holdfast: script(t, `echo '{"cid":"a","state":"whole"}'; echo '{"cid":"b","code":"not_found"}'; exit 3`)}
	reports, err := s.Stat(t.Context(), "a", "b")
	if err == nil || len(reports) != 1 || reports[0].CID != "a" {
		t.Errorf("got %v, %v", reports, err)
	}
}

func TestWithFlag(t *testing.T) {
	for _, argv := range []string{"host --dir d", "host --link 1mbit --dir d", "host --link=1mbit --dir d"} {
		got := WithFlag(strings.Fields(argv), "--link", "2mbit")
		if !slices.Equal(got, strings.Fields("host --dir d --link 2mbit")) {
			t.Errorf("%s became %v", argv, got)
		}
	}
}

// A node writes to "log" if dev started it, and to "drill.log" if the drill did.
func TestCloseReportsALoggedPanic(t *testing.T) {
	for _, log := range []string{"log", "drill.log", "dev.log"} {
		s, err := Start(t.Context(), Options{Holdfast: script(t, "echo "+guard.ErrPanic.Error()+" >> $3/"+log+carelessDev)})
		if err != nil {
			t.Fatal(err)
		}
		if err := s.Close(); err == nil || !strings.Contains(err.Error(), guard.ErrPanic.Error()) {
			t.Errorf("with a panic in %s, Close gave %v", log, err)
		}
	}
}
