package names

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errNotOwner = rpc.Errorf(rpc.Denied, "only a name's owner, or a key that it has been passed to, may write to it")

// CheckAdvance returns the swap that would make an offered version its name's head, or nil if it is the head already.
// The caller has caught up with the catalog.
func (s *Service) CheckAdvance(ctx context.Context, operator identity.ID, entry slot.Entry, req api.Advance) (*catalog.HeadSwap, error) {
	head, err := slot.ReadHead(bytes.NewReader(req.Head), entry)
	if err != nil {
		return nil, rpc.Errorf(rpc.Usage, "the offered version: %v", err)
	}
	version, err := head.OpenOwnedVersion(s.Self.Network())
	if err != nil || version.Signer != operator {
		return nil, errNotOwner
	}
	state, swap, err := s.stateOf(ctx, version.Name())
	if err == nil && req.Abandons.Number > 0 && req.Abandons == state.Head {
		var loss api.NameLoss
		loss, err = s.lossOf(ctx, swap)
		state.Loss = &loss
	}
	switch {
	case err != nil || state.Head == entry.Ref():
		return nil, err
	case !follows(version, state) || state.Loss == nil && req.Fences != nil && *req.Fences != state.Fences:
		if state.Head.Number > 0 {
			s.overtaken.note(swap.Name, req.Writer)
		}
		return nil, api.ErrOvertaken
	case !s.queues.mayWrite(operator, swap.Name, req.Writer):
		return nil, errNotFirst
	case s.isOneNameTooMany(swap):
		return nil, rpc.Errorf(rpc.Denied, "an operator may have %d names; use folders within one", api.MaxNames)
	case operator != swap.Name.Owner:
		swap.Successor = operator
	}
	return &swap, nil
}

// fence is [api.NameRequest.Fence].
func (s *Service) fence(ctx context.Context, from rpc.Caller, seen catalog.HeadSwap, req api.Fence) error {
	owner := identity.Succession{Owner: seen.Name.Owner, Signature: req.Succession}
	if from.ID != owner.Owner && !owner.Allows(s.Self.Network(), from.ID) {
		return errNotOwner
	} else if !s.queues.mayWrite(from.ID, seen.Name, req.Writer) {
		return api.ErrOvertaken
	}
	switch err := s.Catalog.FenceName(ctx, seen.Name, seen.Old); {
	case errors.Is(err, catalog.ErrConflict):
		return api.ErrOvertaken
	case err != nil:
		return s.Unavailable()
	}
	return nil
}

// follows reports whether a version may come next. After a loss its parent is the owner's choice.
func follows(v slot.VersionStatement, state api.NameState) bool {
	if state.Loss != nil {
		return v.Number == state.Loss.ResumeAt
	}
	return v.Parent == state.Head && v.Number-1 == state.Head.Number
}

// Contended reports whether another writer has been overtaken since it was last called for a name.
func (s *Service) Contended(name slot.Name, writer uint64) bool {
	o := &s.overtaken
	o.mu.Lock()
	defer o.mu.Unlock()
	writers := o.byName[name]
	delete(o.byName, name)
	return writers[1] != 0 || writers[0] != 0 && writers[0] != writer
}

// overtakenWriters has the last two writers that were refused, for names that have heads.
type overtakenWriters struct {
	mu     sync.Mutex
	byName map[slot.Name][2]uint64
}

func (o *overtakenWriters) note(name slot.Name, writer uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byName == nil {
		o.byName = map[slot.Name][2]uint64{}
	}
	if last := o.byName[name][0]; last != writer {
		o.byName[name] = [2]uint64{writer, last}
	}
}
