//go:build unix

package e2e

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// changingFile has other bytes at both ends from the moment that its second part is first read.
type changingFile struct {
	mu       sync.Mutex
	data     []byte
	partSize int64
}

func (f *changingFile) ReadAt(p []byte, at int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at >= f.partSize {
		f.data[0], f.data[len(f.data)-1] = 1, 1
	}
	return bytes.NewReader(f.data).ReadAt(p, at)
}

// B949. Under the default code a file of a few parts is stored as one of over 4 GiB is under any.
func TestAMixOfAFilesStatesIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	const partSize = 1 << 20
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, PartSize: partSize})
	// The search for secrets would read the second part before the first is stored, and so leave no mix to refuse.
	c, err := client.Open(d.Config, client.WithSecretsAllowed(true))
	check(t, err)
	defer c.Close()
	if _, err := c.Put(t.Context(), &changingFile{data: make([]byte, 3*partSize), partSize: partSize}, 3*partSize); !errors.Is(err, client.ErrChanged) {
		t.Errorf("the old start with the new end: %v", err)
	}
}

// B1525
func TestAnUploadHasTheMD5OfTheBytesThatWereStored(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, PartSize: 1 << 20})
	check(t, d.Keepers()[0].Pause()) // The store waits, and the MD5 does not.
	c, err := client.Open(d.Config)
	check(t, err)
	defer c.Close()
	f, err := os.Create(filepath.Join(t.TempDir(), "database"))
	check(t, err)
	defer f.Close()
	dated := time.Unix(1e9, 0)
	check(t, errors.Join(f.Truncate(3<<20), os.Chtimes(f.Name(), dated, dated)))
	changed := make(chan error)
	time.AfterFunc(time.Second, func() {
		_, err := f.WriteAt([]byte{1}, 3<<20-1)
		changed <- errors.Join(err, os.Chtimes(f.Name(), dated, dated), d.Keepers()[0].Resume())
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	content, err := c.UploadOpened(ctx, f)
	if check(t, <-changed); errors.Is(err, client.ErrChanged) {
		return
	}
	check(t, err)
	var stored bytes.Buffer
	if check(t, c.CopyContent(ctx, content, &stored, 0, content.Size())); md5.Sum(stored.Bytes()) != content.MD5() {
		t.Error("the MD5 is that of other bytes")
	}
}
