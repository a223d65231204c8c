package client

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ErrConflict matches the error of a [Transaction] that another writer has got ahead of. None of its changes has been made.
var ErrConflict = names.ErrConflict

// A transaction keeps this many changes in memory, or this many bytes of rows and small files, besides those of one call.
const heldChanges, heldBytes = 20_000, 2 << 20

// Transaction makes any number of changes to a name in one version, in bounded memory. Until its commit no
// reader sees any, and if it is dropped the name stays as it was. What it has stored counts against the quota in any case.
// It is not safe for concurrent use, and cannot be used after an error or its commit.
type Transaction struct {
	name    *Name
	staged  *names.Staged
	claims  func(key string) bool
	write   names.Write // of held
	held    []Change
	uploads freshUploads // of those in staged
	stored  bool         // some changes are in staged
}

// Begin starts a transaction on a version from [Name.Base]. It may change only the keys that it claims. If
// another writer changes one of those before the commit, that fails with [ErrConflict]. Their changes to other keys are kept.
func (n *Name) Begin(base *Snapshot, claims func(key string) bool) (*Transaction, error) {
	if err := n.CheckWritable(); err != nil {
		return nil, err
	} else if base.version.Name != n.name.ID {
		return nil, rpc.Errorf(Usage, "%v is no version of %v", base, n)
	}
	return &Transaction{name: n, staged: n.name.Stage(base.version, claims), claims: claims, uploads: freshUploads{}}, nil
}

// Add takes some changes, as [Name.Apply] does. The same calls store the same packs, so a transaction that is begun again pays for none twice.
func (t *Transaction) Add(ctx context.Context, changes ...Change) error {
	if i := slices.IndexFunc(changes, func(c Change) bool { return !t.claims(c.Key) || c.From != "" && !t.claims(c.From) }); i >= 0 {
		return rpc.Errorf(Usage, "the change to %.200q uses a key that the transaction has not claimed", changes[i].Key)
	}
	if len(changes) > 0 && (len(t.held) >= heldChanges || t.write.Bytes >= heldBytes) {
		edits, err := t.name.decider(t.held)(ctx, t.staged.Version(), t.name.client.parts().Names.Nodes(ctx))
		if err == nil {
			err = t.staged.Add(ctx, edits)
		}
		if err != nil {
			return t.name.writeFailure(err)
		}
		t.uploads.add(t.held)
		t.write, t.held, t.stored = names.Write{}, nil, true
	}
	changes, err := t.name.prepareAll(ctx, &t.write, changes)
	t.held = append(t.held, changes...)
	return err
}

// Commit returns the number of the version that has all of the changes, once that is acknowledged. Its errors are those of [Name.Apply].
func (t *Transaction) Commit(ctx context.Context) (version uint64, _ error) {
	t.write.Staged, t.write.OnlyRemoves = t.staged, !t.stored && onlyRemove(t.held)
	return t.name.submit(ctx, t.write, t.held, t.uploads)
}
