// Package volunteer is how the owner of a host sees it and tells it to leave.
//
// Everything goes through the host's folder, so only someone who can open that
// has a say, and no port is opened. The request to leave is a file there, which
// outlives a restart or a lost disk; a running host tells its status on a
// local socket there; and the key there gets the keepers' account of it.
package volunteer

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Folder is the path of one host's folder.
type Folder string

const (
	leavingFile = "leaving"
	socketFile  = "socket"

	maxStatus  = 64 << 10
	statusTime = 10 * time.Second
	// maxSocketPath is the longest that every system takes.
	maxSocketPath = 100
)

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Leave has the host's shelves moved to others, from its next ping on.
func (f Folder) Leave() error {
	return config.WriteFile(f.path(leavingFile), nil) // Empty, so that it fits on a full disk.
}

// Stay undoes [Folder.Leave]. What has moved stays moved.
func (f Folder) Stay() error { return disk.RemoveFile(disk.Existing(string(f)), leavingFile) }

// Leaving reports whether the owner has asked to leave.
func (f Folder) Leaving() bool {
	_, err := os.Stat(f.path(leavingFile))
	return err == nil
}

// Serve gives status to whoever connects to the folder's socket, until ctx
// ends. It reads nothing from them. The caller holds the folder's lock.
func (f Folder) Serve(ctx context.Context, status func() host.Status) error {
	os.Remove(f.path(socketFile)) // A crash leaves one behind.
	listener, err := atSocket(f, net.Listen)
	if err != nil {
		return err
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false) // It may know only a borrowed path.
	defer os.Remove(f.path(socketFile))
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			time.Sleep(100 * time.Millisecond) // Descriptors have run out, for now.
			continue
		}
		conn.SetDeadline(time.Now().Add(statusTime))
		_ = json.NewEncoder(conn).Encode(status()) // If it fails, the reader will know.
		conn.Close()
	}
}

// Running returns the host's own status, or nil if it does not answer.
func (f Folder) Running() *host.Status {
	conn, err := atSocket(f, net.Dial)
	if err != nil {
		return nil
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(statusTime))
	var status host.Status
	if json.NewDecoder(io.LimitReader(conn, maxStatus)).Decode(&status) != nil {
		return nil
	}
	return &status
}

// atSocket listens on the folder's socket, or dials it. If the folder's path is
// too long for a socket's name, it borrows a short one for the moment.
func atSocket[T any](f Folder, open func(network, addr string) (T, error)) (none T, _ error) {
	if len(f.path(socketFile)) <= maxSocketPath {
		return open("unix", f.path(socketFile))
	}
	target, err := filepath.Abs(string(f))
	if err != nil {
		return none, err
	}
	temp, err := os.MkdirTemp(shortTempDir(), "holdfast")
	if err != nil {
		return none, err
	}
	defer os.Remove(temp)
	short := filepath.Join(temp, "d")
	if err := os.Symlink(target, short); err != nil {
		return none, err
	}
	defer os.Remove(short)
	return open("unix", filepath.Join(short, socketFile))
}

// shortTempDir returns a temporary folder whose path leaves room for what [atSocket] adds.
func shortTempDir() string {
	if dir := os.TempDir(); len(dir+"/holdfast4294967295/d/"+socketFile) <= maxSocketPath || runtime.GOOS == "windows" {
		return dir
	}
	return "/tmp"
}
