package bulk

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// ErrUnderRepair is the failure of a file that a name has already, and that can be read, but lacks slots. Only all of its slots
// would acknowledge it. Repair brings those back for less than a second copy would cost, and takes no quota.
var ErrUnderRepair = error(&rpc.Error{Code: rpc.Busy, Cause: "under_repair", Message: "it is unchanged and can be read, but some of its slots are under repair, so it is neither sent again nor acknowledged yet"})

// keeperWait is how long a proof waits for a keeper if there is no deadline. A store waits as long.
const keeperWait = 30 * time.Second

// proofs has the stored files of a name proved, once each, so that unchanged files need not be sent again.
type proofs struct {
	client   *client.Client
	verdicts sync.Map // of client.Stored to a func() error
}

// lookUp reports whether the keepers say that a file lacks slots. Unlike a proof, that waits for no silent host. It also fills in the
// root of a pack that an earlier release listed with none, as a verifier would read all of that. [client.Client.Stat]
// reads it only if this config has never stored or read it.
func (p *proofs) lookUp(ctx context.Context, stored client.Stored, depth client.Depth) (_ client.Stored, lacksSlots bool) {
	if stored.Root != (client.Root{}) || depth != client.ProofsOnly {
		report, err := p.client.QuickStat(ctx, stored.CID)
		return stored, err == nil && report.Root == stored.Root && report.State == api.FileRepairing
	}
	report, _ := p.client.StatStored(ctx, stored) // After an error it has no state, and the proof says why.
	if report.State == api.FileWhole || report.State == api.FileRepairing {
		stored.Root = report.Root
	}
	return stored, report.State == api.FileRepairing
}

// prove returns nil if all slots of a file are proved, and [ErrUnderRepair] if only enough to read it are.
func (p *proofs) prove(ctx context.Context, stored client.Stored, depth client.Depth) error {
	stored, lacksSlots := p.lookUp(ctx, stored, depth)
	if lacksSlots {
		depth = client.EnoughToRead
	}
	_, bounded := ctx.Deadline()
	for began := time.Now(); ; {
		switch v := slices.Collect(p.client.Verify(ctx, []client.Stored{stored}, depth))[0]; {
		case v.Err == nil && lacksSlots, client.CodeOf(v.Err) == client.Failed && v.Proved > 0 && ctx.Err() == nil:
			return ErrUnderRepair
		case !bounded && time.Since(began) > keeperWait || !errors.Is(v.Err, client.ErrNoKeeper) || !pause.For(ctx, time.Second):
			return v.Err
		}
	}
}

// isWhole reports whether all slots of a pack or a piece have just been proved. If not, and there is no error, it may be lost or only out of reach.
func (p *proofs) isWhole(ctx context.Context, stored client.Stored, depth client.Depth) (bool, error) {
	verdict, _ := p.verdicts.LoadOrStore(stored, once(func() error { return p.prove(ctx, stored, depth) }))
	switch err := verdict.(func() error)(); {
	case errors.Is(err, client.ErrNoKeeper): // That says nothing of the file.
		p.verdicts.Delete(stored)
		return false, err
	case isUnderRepair(err):
		return false, err
	default:
		return err == nil, nil
	}
}

// contentOf uploads a file, unless old has its bytes and can be read. So a second run stores nothing, unless something was lost.
// Temporary content never stands for a store, which must last for good, or for a whole term from now.
func (p *proofs) contentOf(ctx context.Context, s *Store, u upload, old client.Content, opts []client.PutOption) (_ client.Content, isOld bool, err error) {
	var content client.Content
	if u.isStream() && s.DryRun != nil {
		return content, false, s.search(ctx, u)
	} else if u.isStream() {
		content, err = p.client.Upload(ctx, s.stream(ctx, u.path), opts...)
	} else if file, openErr := s.open(u); openErr != nil {
		return content, false, openErr
	} else {
		defer file.Close()
		// A packed file is compared once it has been uploaded into memory, unless that would store it for a term.
		isPacked := len(old.Pieces()) == 1 && old.Stored() == (client.Stored{})
		same := (!isPacked || s.Term.IsTemporary()) && u.isKeptAs(ctx, file, old)
		if same {
			if isOld, err = p.areWhole(ctx, old.Pieces()); err != nil || isOld && (!s.Remove || p.readsBack(ctx, old)) {
				return old, isOld, err
			}
			opts = append(opts, client.WithTerm(0)) // The name would refuse these bytes with a term.
		}
		if content, err = p.client.UploadOpened(ctx, file, opts...); err == nil && same && u.hasChanged() {
			err = client.ErrChanged
		}
	}
	if err != nil || old.IsTemporary() || old.Sum() != content.Sum() || old.Size() != content.Size() || content.IsTemporary() && old.Size() == 0 {
		return content, false, err
	} else if content.IsTemporary() { // A stream shows only now that its path has its bytes for good.
		if whole, err := p.isWhole(ctx, old.Pieces()[0].In, client.ProofsOnly); u.isStream() && (whole || isUnderRepair(err)) {
			return old, true, err
		}
		return content, false, nil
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

// isKeptAs reports whether a file that is not empty has the bytes of old, and that is permanent.
func (u upload) isKeptAs(ctx context.Context, file *os.File, old client.Content) bool {
	if old.IsTemporary() || u.size() != old.Size() || old.Size() == 0 {
		return false
	}
	_, same := holds(ctx, file, old.Sum(), old.Pieces()...)
	return same && !u.hasChanged()
}

// areWhole is [proofs.isWhole] for all of some pieces.
func (p *proofs) areWhole(ctx context.Context, pieces []client.Piece) (bool, error) {
	var failure error
	for _, piece := range pieces {
		if whole, err := p.isWhole(ctx, piece.In, client.ProofsOnly); isUnderRepair(err) { // Another may be lost.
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
