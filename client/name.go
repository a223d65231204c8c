package client

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// VersionRange is some versions of a name, from First through Last.
type VersionRange = api.VersionRange

// Name is an operator's signed, numbered series of versions of a sorted map from keys to files.
// It is safe for concurrent use, and should be shared: writes that wait together share a version.
type Name struct {
	client *Client
	name   *names.Name
}

// ErrVersionInDoubt matches the refusal of NAME@N when hosts have such a version, and nothing says that it was committed. It is [Unavailable].
var ErrVersionInDoubt = names.ErrVersionInDoubt

// OpenName returns the name that text gives: LABEL~OWNER, or just the LABEL of one of this config's own.
// With @N after either, it is version N for ever, and can only be read. With @2027-01-02 it is the last version that
// was made by the end of that day in UTC, which needs a keeper, and is refused if the dates are missing or out of order. OpenName makes no call.
func (c *Client) OpenName(text string) (*Name, error) {
	name, err := c.parts().Names.Open(text)
	if err != nil {
		return nil, err
	}
	return &Name{c, name}, nil
}

// String returns the name as anyone can give it, without any version.
func (n *Name) String() string { return n.name.String() }

// IsPinned reports whether the name was opened at one version.
func (n *Name) IsPinned() bool { return n.name.IsPinned() }

// Snapshot returns the name's latest version, which has every write that was acknowledged before the call. The error is [NotFound]
// if the name surely has none, and matches [ErrCatalogLost] if it needs [Name.Resume]. For a name that
// [Name.IsPinned] it returns that version, which needs no keeper.
func (n *Name) Snapshot(ctx context.Context) (*Snapshot, error) {
	return n.snapshotOf(n.name.Read(ctx))
}

// Base returns the version that a write would now build on. That is the latest, or for a name that seems to have none, an empty one with the number zero.
func (n *Name) Base(ctx context.Context) (*Snapshot, error) { return n.snapshotOf(n.name.Base(ctx)) }

// Confirm is [Name.Snapshot] for a writer that will leave out what the name has already. It counts as
// a write of all that the version has, but makes no new one: no call that was abandoned before it lands after it.
func (n *Name) Confirm(ctx context.Context) (*Snapshot, error) {
	return n.snapshotOf(n.name.Confirm(ctx))
}

// Highest returns the highest committed version that can be found, by asking for one number after another. It is for when
// [Name.Snapshot] has failed with [ErrNoKeeper]. It may be older than the latest.
// If hosts show only versions that a revoked key has signed, the error matches [ErrVersionInDoubt].
func (n *Name) Highest(ctx context.Context) (*Snapshot, error) {
	return n.snapshotOf(n.name.Highest(ctx))
}

func (n *Name) snapshotOf(v *names.Version, err error) (*Snapshot, error) {
	if err != nil {
		return nil, err
	}
	return &Snapshot{n.client, v}, nil
}

// Skipped returns the versions that the name was resumed without, and that hosts do have. They can be read as NAME@N.
func (n *Name) Skipped(ctx context.Context) ([]VersionRange, error) { return n.name.Skipped(ctx) }

// Resumed is what came of [Name.Resume]. Its JSON is what `holdfast name resume` prints.
type Resumed struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"` // the latest now
	Resumed bool   `json:"resumed"` // false if the name needed none
	From    uint64 `json:"from"`    // the version that it goes on from; zero if it begins empty
	// Highest is the highest version that was found. If it is above From, those in between could not be read, and were passed over.
	Highest uint64 `json:"highest_found"`
}

// Resume makes a name readable and writable again after the catalog, or its latest version, was lost. It signs a version with the same
// keys as the highest that can be read, and with the same gaps: see [Gap].
// Any later version that turns up is kept, but changes nothing: see [Name.Skipped].
//
// Nobody can tell whether a label was used before the loss, so a new name must then be begun by Resume too.
// If a revoked key signed that version, the error is [Denied]. A name that [Name.IsPinned] goes on from its own version, whoever signed it.
func (n *Name) Resume(ctx context.Context) (Resumed, error) {
	resumed, err := n.name.Resume(ctx)
	return Resumed(resumed), n.writeFailure(err)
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
	if !c.parts().Core.IsOperator() {
		return nil, rpc.Errorf(Denied, "this config has no operator's key, and so no names of its own")
	}
	states, err := c.parts().Names.States(ctx)
	var infos []NameInfo
	for _, state := range states {
		name := slot.Name{Owner: c.parts().Names.Succession.Owner, Label: state.Label}
		info := NameInfo{Label: name.Label, Name: name.String(), Version: state.Head.Number, Skipped: state.Skipped}
		if state.Loss != nil {
			info.Version, info.NeedsResume = state.Loss.Highest(), true
		}
		if infos = append(infos, info); state.PartialList {
			err = api.ErrPartialList
		}
	}
	return infos, err
}
