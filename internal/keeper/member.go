package keeper

import (
	"context"
	"fmt"

	"github.com/ferrowood/holdfast/internal/pause"
)

// memberFailure returns why this keeper's own etcd has stopped for good, if it has.
func (k *Keeper) memberFailure() error {
	if k.member == nil {
		return nil
	}
	return k.member.Failure()
}

// exitOnceMended ends a keeper whose etcd has failed, so that it is started again. While
// its disk fails it could not start, and is more use running: it answers look-ups, and
// status says why. A lack of descriptors is no reason to wait, as a new process has them.
func (k *Keeper) exitOnceMended(ctx context.Context) error {
	const checks = 3 // in a row, so that the disk has had a test write since
	for sound := 0; sound < checks; sound++ {
		if !pause.For(ctx, k.deadline.Grace()/8) {
			return nil
		} else if err := k.catalog.DiskError(); k.memberFailure() == nil || err != nil && !isLocal(err) {
			sound = -1
		}
	}
	return fmt.Errorf("etcd has stopped, so this keeper must be started again: %w", k.memberFailure())
}
