package front

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// part is a body that has passed every check. It is stored, or else in a spool.
type part struct {
	size     int64
	etag     string
	checksum checksum
	arrived  time.Time
	spool    *spool // nil if it was stored as it arrived
	isHeld   bool   // in its spool until the Complete; see [tempRoom.hold]

	ofItself atomic.Pointer[stretch] // if it was copied from its upload's own key, which the upload does not change otherwise

	// Its upload's lock guards these.
	isTended  bool // by a request that will store it if it is cleared
	isDoubted bool // an earlier part has been replaced since it came
	isSuspect bool // see [client.SecretScan]
	// A search that is begun again need not read a stored part back from the hosts if these are enough.
	seams   []byte               // its first and last [client.SecretSeam] bytes
	asFirst *client.SecretSearch // that has been given only this part, if that shows that the upload is no tar

	mu          sync.Mutex // held while the spool is read
	content     client.Content
	isStored    atomic.Bool // set once content is
	isDiscarded atomic.Bool
}

// stretch is where a part lies in the object that it was copied from.
type stretch struct{ from, objectSize int64 }

// store does nothing if the part has been stored, or is no longer wanted.
func (p *part) store(ctx context.Context, c *client.Client, term client.Term) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isStored.Load() {
		return nil
	}
	content, err := c.UploadOpened(ctx, p.spool.File, client.WithTerm(term), client.WithoutPacking(), client.WithoutSearch(), client.WithReadBack())
	if p.isDiscarded.Load() {
		return nil
	} else if err != nil {
		return err
	} else if content.ETag() != p.etag {
		return errSpoolDamaged
	}
	p.content = content
	p.isStored.Store(true)
	p.spool.discard()
	return nil
}

// discard does not wait for a store of the part, which then fails.
func (p *part) discard() {
	if p.isDiscarded.Store(true); p.spool != nil {
		p.spool.discard()
	}
}
