package verify

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Roots is the roots that a client knows to be their files' own, since it stored them or read them
// in full. They are kept in a file beside the config, a digest to a line. One that is forgotten costs only a read.
type Roots struct {
	Path string // empty without a config file

	mu    sync.Mutex
	known map[rootDigest]bool // nil until it is wanted, so that a store need not read the file
}

type rootDigest [16]byte

func digestOf(cid slot.ContentID, root slot.Hash, size int64) rootDigest {
	sum := merkle.Sum(fmt.Appendf(nil, "holdfast true root %v %x %d", cid, root[:], size))
	return rootDigest(sum[:len(rootDigest{})])
}

func (t *Roots) has(cid slot.ContentID, root slot.Hash, size int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.load()
	return t.known[digestOf(cid, root, size)]
}

func (t *Roots) load() {
	if t.known != nil {
		return
	}
	t.known = map[rootDigest]bool{}
	saved, _ := os.ReadFile(t.Path)
	for line := range bytes.FieldsSeq(saved) {
		if raw, err := hex.AppendDecode(nil, line); err == nil && len(raw) == len(rootDigest{}) {
			t.known[rootDigest(raw)] = true
		}
	}
}

// Add records that a root is the file's own.
func (t *Roots) Add(cid slot.ContentID, root slot.Hash, size int64) {
	d := digestOf(cid, root, size)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.known[d] {
		return
	}
	if t.Path == "" || t.save(d) != nil { // The config's folder may well be read-only.
		t.load()
	}
	if t.known != nil {
		t.known[d] = true
	}
}

// save appends in one write, as other commands may be doing so too.
func (t *Roots) save(d rootDigest) error {
	f, err := os.OpenFile(t.Path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = fmt.Fprintf(f, "%x\n", d[:])
	return err
}
