package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/zeebo/blake3"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// The product has its own tree over another library's kernels: it shares no
// line of BLAKE3 with the one used here.
func TestContentIDIsTheFilesBLAKE3(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: n})
	files := someFiles(1, 0, 1, 1023, 1024, 1025, 16<<10+1, 256<<10-1, 256<<10, 256<<10+1, 5<<20+3)
	acknowledged := d.tryPut(done, files)
	for _, f := range files {
		hasher := blake3.New()
		io.Copy(hasher, f.Reader())
		hash, err := multihash.Encode(hasher.Sum(nil), multihash.BLAKE3)
		check(t, err)
		if line := (putLine{Path: f.CID, CID: cid.NewCidV1(cid.Raw, hash).String(), Size: f.Size}); !slices.Contains(acknowledged, line) {
			t.Errorf("want %+v among %+v", line, acknowledged)
		}
	}
	d.get(files...)
}

func TestAnyKSlotsGiveTheFileAndFewerNothing(t *testing.T) {
	t.Parallel()
	const whole, lastStripe = 1 << 30, 1 << 10
	for _, c := range []struct {
		killed, corrupted int
		spoilt            int64 // bytes at the end of each corrupted slot
	}{
		{n - k, 0, 0},
		{0, n - k, whole},
		{8, n - k - 8, whole},
		{n - k + 1, 0, 0},
		{0, n - k + 1, whole},
		{8, n - k - 7, lastStripe}, // The fetch fails only when it is nearly done.
	} {
		t.Run(fmt.Sprintf("%d killed and %d corrupted", c.killed, c.corrupted), func(t *testing.T) {
			t.Parallel()
			d, f := startDev(t, swarm.Options{Hosts: n}), load.NewFile(2, 3<<20+100<<10)
			d.put(f)

			// The low indexes go, since those are the slots that need no decoding.
			// With the keeper paused, nothing is repaired in the meantime.
			holders, keeper := d.holders(f), d.Keepers()[0]
			check(t, keeper.Pause())
			d.kill(holders[:c.killed]...)
			for i := c.killed; i < c.killed+c.corrupted; i++ {
				d.overwrite(holders[i], f, i, c.spoilt)
			}
			check(t, keeper.Resume())

			dir := t.TempDir()
			get := []string{"get", "--config", d.config, f.CID, "-o", filepath.Join(dir, "file")}
			if c.killed+c.corrupted <= n-k {
				want(t, done, get...)
				check(t, f.CheckFile(filepath.Join(dir, "file")))
				return
			}
			want(t, unavailable, get...)
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("a failed get left %v", left)
			}
		})
	}
}

func TestTooFewHostsIsBusy(t *testing.T) {
	t.Parallel()
	d, files := startDev(t, swarm.Options{Hosts: n - 1}), someFiles(3, 100<<10)
	if got := d.tryPut(busy, files, "--timeout", "3s"); len(got) != 1 || got[0].Code != "busy" || got[0].CID != "" {
		t.Errorf("put printed %+v", got)
	}
	want(t, notFound, "get", "--config", d.config, files[0].CID)
}

func TestEveryFileOutlivesTheDeathOfTheWholeSwarm(t *testing.T) {
	t.Parallel()
	for _, keepers := range []int{1, 3} {
		t.Run(fmt.Sprint(keepers, " keepers"), func(t *testing.T) {
			t.Parallel()
			// Shelves this small leave some groups sealed, and some open.
			options := swarm.Options{Dir: t.TempDir(), Hosts: n + 2, Keepers: keepers, ShelfSize: 256 << 10}
			var stored []load.File
			for life := range uint64(3) {
				d := startDev(t, options)
				d.get(stored...)
				if got := d.status(); got.Files != int64(len(stored)) || got.Bytes != load.TotalSize(stored) || len(got.Hosts) != n+2 {
					t.Fatalf("with %d files stored, status is %+v", len(stored), got)
				}
				files := someFiles(life, int64(life), 64<<10, 300<<10, 500<<10, 700<<10, 2<<20)
				d.put(files...)
				d.kill(d.Nodes...)
				check(t, d.Close())
				stored, options = append(stored, files...), swarm.Options{Dir: options.Dir}
			}
		})
	}
}
