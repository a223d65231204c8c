package quorum

import (
	"context"
	"errors"
	"fmt"

	"go.uber.org/zap/zapcore"

	sysdisk "github.com/ferrowood/holdfast/internal/system/disk"
)

// fatalErrors receives the errors at which etcd would end the process, such as a write
// that the disk refuses. The keeper must outlive them, to answer look-ups and to say why.
type fatalErrors struct {
	said context.Context // ends with the first error as its cause
	say  context.CancelCauseFunc
}

func newFatalErrors() *fatalErrors {
	w := new(fatalErrors)
	w.said, w.say = context.WithCancelCause(context.Background())
	return w
}

// OnWrite never returns, as etcd has no code for going on. It stops the caller for good, with
// whatever locks it holds, so that nothing which depends on the failed write is ever acknowledged.
func (f *fatalErrors) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	err := errors.New(entry.Message)
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok { // which tells a full disk from a damaged one
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	f.say(err)
	select {}
}

// Failure returns why this member's etcd has stopped for good, or nil. Its files
// stay open and locked, so only a new process can enter the cluster again.
func (n *Node) Failure() error { return sysdisk.ShownError(context.Cause(n.fatal.said)) }
