package bulk

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// errUnderRepair puts off a file until the others are done. It is never reported.
var errUnderRepair = errors.New("the name has it, but some of its slots have yet to be rebuilt")

// keeperWait is how long a proof waits for a keeper if there is no deadline. A store waits as long.
const keeperWait = 30 * time.Second

// briefProof bounds the proof of a pack that the keepers say lacks slots. A silent host is waited for half as long.
const briefProof = 5 * time.Second

// proofs has the stored files of a name proved, once each, so that unchanged files need not be sent again.
type proofs struct {
	client   *client.Client
	verdicts sync.Map // of client.Stored to a func() error
	damaged  sync.Map // has the client.ContentID of each that gave [errUnderRepair]
	waited   bool     // for repairs, which is done once

	believeKeepers atomic.Bool // once a brief proof has failed, so that a silent host is not waited for again
}

// putOff returns [errUnderRepair], unless the wait for repairs is over.
func (p *proofs) putOff(ctx context.Context, stored client.Stored) error {
	if p.waited || ctx.Err() != nil {
		return nil
	}
	p.damaged.Store(stored.CID, true)
	return errUnderRepair
}

// lacksSlots reports whether the keepers say that a file does. Unlike a proof, that waits for no silent host.
func (p *proofs) lacksSlots(ctx context.Context, stored client.Stored) bool {
	report, err := p.client.QuickStat(ctx, stored.CID)
	return err == nil && report.Root == stored.Root && report.State == api.FileRepairing
}

// lookUp is [proofs.lacksSlots], and also fills in the root of a pack that is only to be proved. No listing has that root, and a
// verifier that lacks it reads the whole pack. [client.Client.Stat] reads it only if this config has never stored or read it.
func (p *proofs) lookUp(ctx context.Context, stored client.Stored, depth client.Depth) (_ client.Stored, lacksSlots bool) {
	if stored.Root != (client.Root{}) || depth != client.ProofsOnly {
		return stored, p.lacksSlots(ctx, stored)
	}
	report, _ := p.client.Stat(ctx, stored.CID) // After an error it has no state, and the proof says why.
	if report.State == api.FileWhole {
		stored.Root = report.Root
	}
	return stored, report.State == api.FileRepairing
}

// provesBriefly is for a pack that the keepers say lacks slots, as they may be the only ones who cannot reach its host.
func (p *proofs) provesBriefly(ctx context.Context, pack client.Stored, depth client.Depth) bool {
	if p.believeKeepers.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, briefProof)
	defer cancel()
	err := p.prove(ctx, pack, depth)
	if err != nil {
		p.believeKeepers.Store(true)
	}
	return err == nil
}

func (p *proofs) prove(ctx context.Context, stored client.Stored, depth client.Depth) error {
	return slices.Collect(p.client.Verify(ctx, []client.Stored{stored}, depth))[0].Err
}

// isWhole reports whether all slots of a pack or a piece have just been proved.
func (p *proofs) isWhole(ctx context.Context, stored client.Stored, depth client.Depth) (bool, error) {
	verdict, _ := p.verdicts.LoadOrStore(stored, once(func() error {
		stored, lacksSlots := p.lookUp(ctx, stored, depth)
		if isPack := stored.Root == (client.Root{}); lacksSlots && isPack && p.provesBriefly(ctx, stored, depth) {
			return nil
		} else if lacksSlots {
			return errUnderRepair
		}
		_, bounded := ctx.Deadline()
		for began := time.Now(); ; {
			err := p.prove(ctx, stored, depth)
			if !bounded && time.Since(began) > keeperWait || !errors.Is(err, client.ErrNoKeeper) || !pause.For(ctx, time.Second) {
				return err
			}
		}
	}))
	err := verdict.(func() error)()
	switch {
	case errors.Is(err, client.ErrNoKeeper): // That says nothing of the file.
		p.verdicts.Delete(stored)
		return false, err
	case client.CodeOf(err) == client.Failed || MayPassLater(err):
		return false, p.putOff(ctx, stored)
	}
	return err == nil, nil
}

// awaitRepairs waits for the files that gave [errUnderRepair], and has them proved again when they are next asked for.
func (p *proofs) awaitRepairs(ctx context.Context) {
	var damaged []client.ContentID
	for cid := range p.damaged.Range {
		damaged = append(damaged, cid.(client.ContentID))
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
	depth := client.ProofsOnly
	if s.Remove {
		depth = client.ProofsAndSample
	}
	if isOld, err = p.isWhole(ctx, old.Pieces()[0].In, depth); u.isStream() {
		err = nil // It cannot be read again, so it must be stored now.
	}
	return content, isOld, err
}

// isStoredAs reports whether a file has the bytes of old, which is joined from pieces that are all whole.
// A file of one piece is left to be proved by its store, unless that would send it again.
func (p *proofs) isStoredAs(ctx context.Context, file *os.File, u upload, old client.Content) (bool, error) {
	pieces, whole := old.Pieces(), old.Stored()
	if u.size() != old.Size() || len(pieces) < 2 && (whole == client.Stored{} || !p.lacksSlots(ctx, whole)) {
		return false, nil
	} else if _, same := holds(ctx, file, old.Sum(), pieces...); !same || u.hasChanged() {
		return false, nil
	} else if len(pieces) == 1 {
		return false, p.putOff(ctx, whole)
	}
	var failure error
	for _, piece := range pieces {
		if whole, err := p.isWhole(ctx, piece.In, client.ProofsOnly); err == errUnderRepair { // The others are to be waited for too.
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

// once is [sync.OnceValue], but its callers wait on a channel, which lets fake time go on.
func once[T any](f func() T) func() T {
	var value T
	first := make(chan bool, 1)
	first <- true
	return func() T {
		if <-first {
			value = f()
			close(first)
		}
		return value
	}
}
