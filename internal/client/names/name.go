package names

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Name is one name as it was opened. It is safe for concurrent use, and writes that wait together share a version.
type Name struct {
	names  *Names
	ID     slot.Name
	pinned pin
	day    time.Time // zero unless it was opened as it was on a date
	// A call with a deadline waits out a busy swarm, and one without does not. So they neither share versions nor queue together.
	patient, impatient writeQueue
	removals           writeQueue // that the quota has no room for

	mu     sync.Mutex
	latest *Version // the highest head that has been read or written here
}

// pin is what follows the @ in a name.
type pin struct {
	number uint64 // zero for the latest
	root   string // the start of its root in hexadecimal, to choose among versions that have one number
}

var pinPattern = regexp.MustCompile(`^([1-9][0-9]*)(?:\.([0-9a-f]{8,64}))?$`)

// Open returns the name that text gives, perhaps with @N or @DATE. It makes no call.
func (ns *Names) Open(text string) (*Name, error) {
	rest, version, isPinned := strings.Cut(text, "@")
	label, owner, hasOwner := strings.Cut(rest, "~")
	n := &Name{names: ns, ID: slot.Name{Owner: ns.Succession.Owner, Label: label}}
	n.patient.writer, n.impatient.writer = rand.Uint64()|1, rand.Uint64()|1
	n.removals.writer, n.removals.removes = rand.Uint64()|1, true
	err := slot.CheckLabel(label)
	if err == nil && hasOwner {
		n.ID.Owner, err = identity.ParseID(owner)
	} else if err == nil && !ns.core.IsOperator() {
		err = fmt.Errorf("this config has no operator's key, so %q is not enough: give the whole name, as LABEL~OWNER", label)
	}
	if err == nil && strings.Index(version, "-") > 0 {
		n.day, err = parseDay(version)
	} else if err == nil && isPinned {
		n.pinned, err = parsePin(version)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Usage, "%v", err)
	}
	return n, nil
}

func parsePin(text string) (pin, error) {
	if match := pinPattern.FindStringSubmatch(text); match != nil {
		if number, err := strconv.ParseUint(match[1], 10, 53); err == nil {
			return pin{number, match[2]}, nil
		}
	}
	return pin{}, fmt.Errorf("%.80q is not the number of a version: they count from 1", text)
}

// String returns the name without any version.
func (n *Name) String() string { return n.ID.String() }

// IsPinned reports whether the name was opened at one version.
func (n *Name) IsPinned() bool { return n.pinned.number > 0 }

// Read returns the latest version, or the one at which the name is pinned, or the last of its day.
func (n *Name) Read(ctx context.Context) (*Version, error) {
	if n.IsPinned() {
		return n.pinnedVersion(ctx)
	}
	head, err := n.readLatest(ctx, api.NameRequest{Name: n.ID})
	if err != nil || n.day.IsZero() {
		return head, err
	}
	return n.onDay(head.Ancestry(ctx))
}

// Base returns the version that a write would now build on.
func (n *Name) Base(ctx context.Context) (*Version, error) {
	return n.readLatest(ctx, api.NameRequest{Name: n.ID, ToWrite: true})
}

// Confirm returns the latest version, and fences off the writes that were abandoned before.
func (n *Name) Confirm(ctx context.Context) (*Version, error) {
	fence := &api.Fence{Writer: rand.Uint64() | 1, Succession: n.names.Succession.Signature}
	for tries := 0; ; tries++ {
		s, err := n.readLatest(ctx, api.NameRequest{Name: n.ID, Fence: fence})
		if !errors.Is(err, api.ErrOvertaken) || tries == maxOvertaken {
			return s, err
		} else if tries == 0 {
			defer n.takeTurn(ctx, fence.Writer, nil).end()
		}
	}
}

// Skipped returns the versions that the name was resumed without, and that hosts do have.
func (n *Name) Skipped(ctx context.Context) ([]api.VersionRange, error) {
	state, err := askOfNames(ctx, n.names, api.ReadName, api.NameRequest{Name: n.ID, Skipped: true})
	return state.Skipped, err
}

func (n *Name) readLatest(ctx context.Context, req api.NameRequest) (*Version, error) {
	known := n.known()
	state, err := askOfNames(ctx, n.names, api.ReadName, req)
	switch {
	case err != nil:
		return nil, err
	case state.Loss != nil:
		return nil, n.lossError(*state.Loss)
	case known != nil && state.Head == known.Ref:
		return n.remember(*known, state.Fences), nil
	case known != nil && state.Head.Number <= known.Ref.Number:
		return nil, rpc.Errorf(rpc.Unavailable, "a keeper says that %v is at version %d, but another version %d has been seen; try again later", n, state.Head.Number, known.Ref.Number)
	}
	s, err := n.names.versionAt(ctx, n.ID, state.Head)
	if err != nil {
		return nil, err
	}
	return n.remember(*s, state.Fences), nil
}

func (n *Name) known() *Version {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.latest
}

func (n *Name) remember(s Version, fences uint64) *Version {
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.fences = fences; n.latest == nil || s.Ref.Number > n.latest.Ref.Number || s.Ref == n.latest.Ref {
		n.latest = &s
	}
	return &s
}

func (n *Name) lossError(loss api.NameLoss) error {
	found := "No version of it has been found"
	if highest := loss.Highest(); highest > 0 {
		found = fmt.Sprintf("The highest version found is %d, which can be read as %v@%[1]d", highest, n)
	}
	err := *api.ErrCatalogLost
	err.Message = fmt.Sprintf("the keepers' catalog was lost, so they cannot tell which version of %q is the latest. %s. "+
		"Its operator can go on from there with `holdfast name resume %[1]s`", n.ID.Label, found)
	return &err
}

// CheckWritable returns why this client can never write to the name, or nil.
func (n *Name) CheckWritable() error {
	if n.IsPinned() {
		return rpc.Errorf(rpc.Usage, "a version never changes: leave out @%d to write to the name", n.pinned.number)
	} else if !n.day.IsZero() {
		return rpc.Errorf(rpc.Usage, "the past never changes: leave out @%s to write to the name", n.day.Format(time.DateOnly))
	} else if n.names.core.IsOperator() && n.ID.Owner != n.names.Succession.Owner {
		return rpc.Errorf(rpc.Denied, "%v is another operator's name", n)
	}
	return n.names.uploader.MayStore(0)
}
