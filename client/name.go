package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// VersionRange is some versions of a name, from First through Last.
type VersionRange = api.VersionRange

// Name is an operator's signed, numbered series of versions of a sorted map from keys to files.
// It is safe for concurrent use, and should be shared: writes that wait together share a version.
type Name struct {
	client *Client
	id     slot.Name
	pinned pin
	// A call with a deadline waits out a busy swarm, and one without does not. So they neither share versions nor queue together.
	patient, impatient writeQueue

	mu     sync.Mutex
	latest *Snapshot // the highest head that has been read or written here
}

// pin is what follows the @ in a name.
type pin struct {
	number uint64 // zero for the latest
	root   string // the start of its root in hexadecimal, to choose among versions that have one number
}

var pinPattern = regexp.MustCompile(`^([1-9][0-9]*)(?:\.([0-9a-f]{8,64}))?$`)

// OpenName returns the name that text gives: LABEL~OWNER, or just the LABEL of one of this config's own.
// With @N after either, it is version N for ever, and can only be read. OpenName makes no call.
func (c *Client) OpenName(text string) (*Name, error) {
	rest, version, isPinned := strings.Cut(text, "@")
	label, owner, hasOwner := strings.Cut(rest, "~")
	n := &Name{client: c, id: slot.Name{Owner: c.succession.Owner, Label: label}}
	n.patient.writer, n.impatient.writer = rand.Uint64()|1, rand.Uint64()|1
	err := slot.CheckLabel(label)
	if err == nil && hasOwner {
		n.id.Owner, err = identity.ParseID(owner)
	} else if err == nil && !c.operator {
		err = fmt.Errorf("this config has no operator's key, so %q is not enough: give the whole name, as LABEL~OWNER", label)
	}
	if err == nil && isPinned {
		n.pinned, err = parsePin(version)
	}
	if err != nil {
		return nil, rpc.Errorf(Usage, "%v", err)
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

// String returns the name as anyone can give it, without any version.
func (n *Name) String() string { return n.id.String() }

// IsPinned reports whether the name was opened at one version.
func (n *Name) IsPinned() bool { return n.pinned.number > 0 }

// Snapshot returns the name's latest version, which has every write that was acknowledged before the call. The error is [NotFound]
// if the name surely has none, and matches [ErrCatalogLost] if it needs [Name.Resume]. For a name that
// [Name.IsPinned] it returns that version, which needs no keeper.
func (n *Name) Snapshot(ctx context.Context) (*Snapshot, error) {
	if n.IsPinned() {
		return n.pinnedSnapshot(ctx)
	}
	return n.readLatest(ctx, api.NameRequest{Name: n.id})
}

// Base returns the version that a write would now build on. That is the latest, or for a name that seems to have none, an empty one with the number zero.
func (n *Name) Base(ctx context.Context) (*Snapshot, error) {
	return n.readLatest(ctx, api.NameRequest{Name: n.id, ToWrite: true})
}

// Confirm is [Name.Snapshot] for a writer that will leave out what the name has already. It counts as
// a write of all that the version has, but makes no new one: no call that was abandoned before it lands after it.
func (n *Name) Confirm(ctx context.Context) (*Snapshot, error) {
	fence := &api.Fence{Writer: rand.Uint64() | 1, Succession: n.client.succession.Signature}
	for tries := 0; ; tries++ {
		s, err := n.readLatest(ctx, api.NameRequest{Name: n.id, Fence: fence})
		if !errors.Is(err, api.ErrOvertaken) || tries == maxOvertaken {
			return s, err
		} else if tries == 0 {
			defer n.takeTurn(ctx, fence.Writer, nil).end()
		}
	}
}

// Skipped returns the versions that the name was resumed without, and that hosts do have. They can be read as NAME@N.
func (n *Name) Skipped(ctx context.Context) ([]VersionRange, error) {
	state, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id, Skipped: true})
	return state.Skipped, err
}

func (n *Name) readLatest(ctx context.Context, req api.NameRequest) (*Snapshot, error) {
	known := n.known()
	state, err := askOfNames(ctx, n.client, api.ReadName, req)
	switch {
	case err != nil:
		return nil, err
	case state.Loss != nil:
		return nil, n.lossError(*state.Loss)
	case known != nil && state.Head == known.ref:
		return n.remember(*known, state.Fences), nil
	case known != nil && state.Head.Number <= known.ref.Number:
		return nil, rpc.Errorf(Unavailable, "a keeper says that %v is at version %d, but another version %d has been seen; try again later", n, state.Head.Number, known.ref.Number)
	}
	s, err := n.client.snapshotAt(ctx, n.id, state.Head)
	if err != nil {
		return nil, err
	}
	return n.remember(*s, state.Fences), nil
}

func (n *Name) known() *Snapshot {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.latest
}

func (n *Name) remember(s Snapshot, fences uint64) *Snapshot {
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.fences = fences; n.latest == nil || s.ref.Number > n.latest.ref.Number || s.ref == n.latest.ref {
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
		"Its operator can go on from there with `holdfast name resume %[1]s`", n.id.Label, found)
	return &err
}

// askOfNames is [ask], until ctx's deadline if it has one.
func askOfNames[Req, Reply any](ctx context.Context, c *Client, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	for retry := newPatience(ctx, c).unlessHurried(c.timing().untilDeadline(ctx)); ; {
		reply, err := ask(ctx, c, call, req)
		if errors.Is(err, api.ErrNamesUnsure) {
			err = api.ErrNamesUnsure // A keeper did answer.
		} else if errors.Is(err, api.ErrPartialList) {
			return reply, api.ErrPartialList
		}
		if err == nil {
			return reply, nil
		} else if CodeOf(err) != Unavailable || !retry(ctx) {
			return reply, interrupted(ctx, err)
		}
	}
}

// NameInfo is one of an operator's names. Its JSON is what `holdfast ls` prints.
type NameInfo struct {
	Label   string `json:"label"`
	Name    string `json:"name"`
	Version uint64 `json:"version"` // the latest, or if it NeedsResume, the highest that was found
	// NeedsResume means that the catalog has been lost since the name was last written. See [Name.Resume].
	NeedsResume bool           `json:"needs_resume,omitempty"`
	Skipped     []VersionRange `json:"skipped,omitempty"` // see [Name.Skipped]
}

// Names returns the names of this config's operator, in the order of their labels.
// After a lost catalog it has those of which the keepers have found a version. While hosts that may have others are awaited, it returns those and an [Unavailable] error.
func (c *Client) Names(ctx context.Context) ([]NameInfo, error) {
	if !c.operator {
		return nil, rpc.Errorf(Denied, "this config has no operator's key, and so no names of its own")
	}
	states, err := askOfNames(ctx, c, api.ListNames, c.succession.Owner)
	var names []NameInfo
	for _, state := range states {
		name := slot.Name{Owner: c.succession.Owner, Label: state.Label}
		info := NameInfo{Label: name.Label, Name: name.String(), Version: state.Head.Number, Skipped: state.Skipped}
		if state.Loss != nil {
			info.Version, info.NeedsResume = state.Loss.Highest(), true
		}
		if names = append(names, info); state.PartialList {
			err = api.ErrPartialList
		}
	}
	return names, err
}
