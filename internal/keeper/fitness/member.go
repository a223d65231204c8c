package fitness

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// ErrRestart ends a keeper that only a new process can bring back into the quorum.
var ErrRestart = errors.New("etcd has stopped, so this keeper must be started again")

// memberFailure returns why this keeper's own etcd has stopped for good, if it has.
func (s *Service) memberFailure() error {
	if s.Member == nil {
		return nil
	}
	return s.Member.Failure()
}

// AwaitRestart ends a keeper whose etcd has failed, so that it is started again. While
// its disk fails it could not start, and is more use running: it answers look-ups, and
// status says why. A lack of descriptors is no reason to wait, as a new process has them.
func (s *Service) AwaitRestart(ctx context.Context) error {
	const checks = 3 // in a row, so that the disk has had a test write since
	for sound := 0; sound < checks; sound++ {
		if !pause.For(ctx, s.Deadline.HealthCheck()) {
			return nil
		} else if err := s.Catalog.DiskError(); s.memberFailure() == nil || err != nil && !node.IsLocal(err) {
			sound = -1
		}
	}
	return fmt.Errorf("%w: %w", ErrRestart, s.memberFailure())
}
