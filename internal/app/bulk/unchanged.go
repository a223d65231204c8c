package bulk

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/client"
)

// errUnderRepair puts off a file until the others are done. It is never reported.
var errUnderRepair = errors.New("the name has it, but some of its slots have yet to be rebuilt")

// proofs has the stored files of a name proved, once each, so that unchanged files need not be sent again.
type proofs struct {
	client   *client.Client
	verdicts sync.Map // of client.Stored to a func() error
	waited   bool     // for repairs, which is done once
}

// isWhole reports whether all slots of a file or pack have just been proved. One that may yet be repaired gives [errUnderRepair] at first.
func (p *proofs) isWhole(ctx context.Context, stored client.Stored) (bool, error) {
	verdict, _ := p.verdicts.LoadOrStore(stored, sync.OnceValue(func() error {
		return slices.Collect(p.client.Verify(ctx, []client.Stored{stored}, client.ProofsAndSample))[0].Err
	}))
	err := verdict.(func() error)()
	switch {
	case errors.Is(err, client.ErrNoKeeper): // That says nothing of the file.
		p.verdicts.Delete(stored)
		return false, err
	case mayBeRepaired(err) && !p.waited && ctx.Err() == nil:
		return false, errUnderRepair
	}
	return err == nil, nil
}

func mayBeRepaired(verdict error) bool {
	return client.CodeOf(verdict) == client.Failed || MayPassLater(verdict)
}

// awaitRepairs waits for the files that gave [errUnderRepair], and has them proved again when they are next asked for.
func (p *proofs) awaitRepairs(ctx context.Context) {
	var damaged []client.ContentID
	for stored, verdict := range p.verdicts.Range {
		if mayBeRepaired(verdict.(func() error)()) {
			damaged = append(damaged, stored.(client.Stored).CID)
		}
	}
	p.client.AwaitRepair(ctx, damaged)
	p.verdicts.Clear()
	p.waited = true
}

// contentOf uploads a file, unless old has its bytes and is whole. So a second run stores nothing, unless something was lost.
func (p *proofs) contentOf(ctx context.Context, s *Store, u upload, old client.Content, opts []client.PutOption) (_ client.Content, isOld bool, err error) {
	var content client.Content
	if u.isStream() {
		content, err = p.client.Upload(ctx, s.stream(ctx, u.path), opts...)
	} else if file, openErr := s.open(u); openErr != nil {
		return content, false, openErr
	} else {
		defer file.Close()
		if isOld, err = p.isStoredAs(ctx, file, u, old); err != nil || isOld && (!s.Remove || p.readsBack(ctx, old)) {
			return old, isOld, err
		}
		content, err = p.client.UploadOpened(ctx, file, opts...)
	}
	if err != nil || old.Sum() != content.Sum() || old.Size() != content.Size() {
		return content, false, err
	} else if whole := content.Stored(); whole != (client.Stored{}) || content.Size() == 0 {
		return content, whole == old.Stored(), nil
	}
	isOld, err = p.isWhole(ctx, old.Pieces()[0].In)
	return content, isOld, err
}

// isStoredAs reports whether a file that is not packed has the bytes of old, all of whose pieces are whole.
func (p *proofs) isStoredAs(ctx context.Context, file *os.File, u upload, old client.Content) (bool, error) {
	pieces := old.Pieces()
	if u.size() != old.Size() || len(pieces) < 2 && old.Stored() == (client.Stored{}) {
		return false, nil
	} else if _, same := holds(ctx, file, old.Sum(), pieces...); !same || u.hasChanged() {
		return false, nil
	}
	var failure error
	for _, piece := range pieces {
		if whole, err := p.isWhole(ctx, piece.In); err == errUnderRepair { // The others are to be waited for too.
			failure = err
		} else if !whole {
			return false, err
		}
	}
	return failure == nil, failure
}

// readsBack does what [client.WithReadBack] does for a store.
func (p *proofs) readsBack(ctx context.Context, content client.Content) bool {
	return p.client.CopyContent(client.WithoutRetries(ctx), content, io.Discard, 0, content.Size()) == nil
}
