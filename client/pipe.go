package client

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errQuietPipe = rpc.Errorf(rpc.Failed, "the file's writer had not finished")

func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&os.ModeNamedPipe != 0
}

// putPipe is [Client.PutFile] of a named pipe. The caller has nothing to close, so ctx must end the wait for a writer that is quiet.
func (c *Client) putPipe(ctx context.Context, path string, opts []PutOption) (ContentID, int64, error) {
	f, err := openPipe(ctx, path)
	if err != nil {
		return ContentID{}, 0, err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { _ = f.SetReadDeadline(time.Now()) })() // Not every system allows that.
	cid, size, err := c.PutOpened(ctx, f, opts...)
	if read, ok := errors.AsType[*os.PathError](err); ok && read.Err == os.ErrDeadlineExceeded {
		err = errs.Interrupted(ctx, errQuietPipe)
	}
	return cid, size, err
}

// openPipe waits for a writer. An open cannot be cancelled, so one that is given up goes on, and its file is then closed unread.
func openPipe(ctx context.Context, path string) (*os.File, error) {
	opened, failed := make(chan *os.File), make(chan error, 1)
	go func() {
		f, err := os.Open(path)
		if err != nil {
			failed <- err
			return
		}
		select {
		case opened <- f:
		case <-ctx.Done():
			f.Close()
		}
	}()
	select {
	case f := <-opened:
		return f, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, errs.Interrupted(ctx, errQuietPipe)
	}
}
