//go:build unix

package e2e

import (
	"bytes"
	"errors"
	"sync"
	"testing"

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
	c, err := client.Open(d.Config)
	check(t, err)
	defer c.Close()
	if _, err := c.Put(t.Context(), &changingFile{data: make([]byte, 3*partSize), partSize: partSize}, 3*partSize); !errors.Is(err, client.ErrChanged) {
		t.Errorf("the old start with the new end: %v", err)
	}
}
