package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/buffers"
)

const (
	// memoryBudget bounds what all stores together hold, in bytes. The garbage
	// collector may double it.
	memoryBudget = 80 << 20
	// maxUnbudgetedSends is how many stores may send directly after they have given back their shares.
	maxUnbudgetedSends = 2
	// smallSlots is the most that a file's n slots may take to be encoded once
	// and kept in memory: a 2 MiB file with the default code.
	smallSlots = 6 << 20
)

// encodedFile is a file made ready to send.
type encodedFile struct {
	entry  slot.Entry
	tree   []byte   // the file's own, as the first pass found it
	head   []byte   // what every slot starts with
	bodies [][]byte // the rest, by index; nil for a large file, which is encoded again
	buffer *[]byte  // that the bodies lie in
	file   io.ReaderAt
	spare  *spareStripes
}

// release gives the file's memory back. No feed may still be reading it.
func (c *encodedFile) release() {
	if c.buffer != nil {
		buffers.GiveBack(c.buffer)
	}
}

// isSmall reports whether a file's slots are kept in memory.
func isSmall(e slot.Entry) bool { return int64(e.Code.N)*e.Layout().Body() <= smallSlots }

// memoryFor estimates what a store of e holds: the slots or their queues, a
// stripe, and the head as each pass builds it.
func memoryFor(e slot.Entry) int64 {
	layout := e.Layout()
	perSlot := max((feedDepth+2)*int64(max(feedPiece, e.Code.Block())), layout.HasherMemory()) + int64(e.Code.Block())
	if isSmall(e) {
		perSlot = layout.Body() + layout.HasherMemory() + min(layout.Body(), int64(e.Code.Block()))
	}
	return min(int64(e.Code.N)*perSlot+3*layout.Head(), memoryBudget)
}

// shareFor returns what a store of e takes of the memory budget. A large file needs a connection to each
// host and a keeper at once, so it takes at least its share of those, or stores would wait for each other's.
func (u *Uploader) shareFor(e slot.Entry) int64 {
	if isSmall(e) {
		return memoryFor(e)
	}
	return max(memoryFor(e), min(memoryBudget*int64(e.Code.N+1)/int64(u.core.MaxConns), memoryBudget))
}

// takeMemory waits for a store's share of the memory budget. It is safe to call free twice.
func (u *Uploader) takeMemory(ctx context.Context, e slot.Entry) (free func(), _ error) {
	share, freeTemporary := u.shareFor(e), func() {}
	if e.Term.IsTemporary() {
		temporary, part := u.refused.temporaryMemory(), min(share, temporaryBudget)
		if err := temporary.Acquire(ctx, part); err != nil {
			return nil, err
		}
		freeTemporary = func() { temporary.Release(part) }
	}
	if err := u.memory.Acquire(ctx, share); err != nil {
		freeTemporary()
		return nil, err
	}
	return sync.OnceFunc(func() { u.memory.Release(share); freeTemporary() }), nil
}

// An encoder is [slot.EncodeWide].
type encoder func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error)

// encodeFile reads a file for the first time, to find the content ID and the root that its entry lacks.
//
// It checks what the encoder makes. The keeper checks that the slots agree with each other, but nobody
// else checks that they give this file. A machine with bad memory could be acknowledged for other bytes.
func encodeFile(ctx context.Context, encode encoder, entry slot.Entry, file io.ReaderAt, spare *spareStripes) (*encodedFile, error) {
	c, code := &encodedFile{entry: entry, file: file, spare: spare}, entry.Code
	if isSmall(c.entry) {
		body := int(c.entry.Layout().Body())
		c.bodies, c.buffer = make([][]byte, code.N), buffers.Borrow(code.N*body)
		for i := range c.bodies {
			c.bodies[i] = (*c.buffer)[i*body:][:body]
		}
	}
	width, release := spare.widen(entry, firstWidth)
	defer release()
	head, err := encode(entry, c.reader(ctx), width, func(stripe *slot.EncodedStripe) error {
		_, _, at, _ := entry.Layout().Stripe(stripe.Number)
		for i, body := range c.bodies {
			stripe.AppendBlock(body[:at], i)
		}
		return stripe.Check()
	})
	if err != nil {
		return nil, ReadFailure(err)
	}
	c.entry, c.head = head.Entry, head.Encode()
	c.tree = c.head[len(c.head)-len(head.Tree):]
	if c.bodies != nil && !c.bodiesAreContent(ctx) {
		return nil, errMiscoded
	}
	return c, nil
}

// bodiesAreContent checks a small file's slots against its content ID, as a replay does for a large one.
func (c *encodedFile) bodiesAreContent(ctx context.Context) bool {
	verifier, err := slot.NewVerifier(c.entry, c.tree)
	room := buffers.Borrow(c.entry.Code.Padded(int(min(c.entry.Size, erasure.StripeSize))))
	defer buffers.GiveBack(room)
	var next int64
	return err == nil && c.replay(ctx, func(blocks [][]byte) error {
		stripe, err := c.entry.Layout().Decode(*room, next, blocks)
		if err == nil {
			err = verifier.Check(next, stripe.Data())
		}
		next++
		return err
	}) == nil
}

var errMiscoded = rpc.Errorf(rpc.Failed, "this machine encoded the file wrongly, so it is not stored: keep it, and test this machine's memory")

// replay emits the blocks that hosts are sent, stripe by stripe.
func (c *encodedFile) replay(ctx context.Context, emit func(blocks [][]byte) error) error {
	if c.bodies == nil {
		return c.encodeAgain(ctx, slot.AsBlocks(c.entry.Code, emit))
	}
	layout, blocks := c.entry.Layout(), make([][]byte, len(c.bodies))
	for stripe := range layout.Stripes() {
		_, _, at, size := layout.Stripe(stripe)
		for i, body := range c.bodies {
			blocks[i] = body[at:][:size]
		}
		if err := emit(blocks); err != nil {
			return err
		}
	}
	return nil
}

// encodeAgain emits the stripes of a large file in order, and checks that it is the same file.
func (c *encodedFile) encodeAgain(ctx context.Context, emit slot.Visitor) error {
	width, release := c.spare.widen(c.entry, secondWidth)
	defer release()
	return ReadFailure(slot.Replay(c.entry, c.tree, c.reader(ctx), width, emit))
}

func (c *encodedFile) reader(ctx context.Context) io.Reader {
	return streams.UntilDone(ctx, io.NewSectionReader(c.file, 0, c.entry.Size))
}

// ReadFailure words the error of a pass over a file.
func ReadFailure(err error) error {
	if shrank(err) || errors.Is(err, slot.ErrNotContent) {
		return ErrChanged
	} else if errors.Is(err, slot.ErrMiscoded) {
		return errMiscoded
	} else if errors.Is(err, context.DeadlineExceeded) { // That is no fault of the file's, and a later run may pass.
		return errs.Because(err, rpc.Busy, "the file was still being read")
	} else if err != nil {
		return fmt.Errorf("read the file: %w", err)
	}
	return nil
}

// slotSize is how many bytes of it each host is sent.
func (c *encodedFile) slotSize() int64 { return int64(len(c.head)) + c.entry.Layout().Body() }
