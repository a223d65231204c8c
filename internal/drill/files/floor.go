package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Floor does only what no store under the lane code can do without. It sends n streams, each as long
// as a slot, over TLS to a server in this process. That hashes them, writes them and syncs them. Nothing
// is encoded, proved or agreed, and the sender hashes nothing.
type Floor struct {
	code   erasure.Code
	dir    string
	server *httptest.Server
	files  atomic.Int64
}

// StartFloor starts a floor that writes to a new folder in dir, or in the temporary one if that is empty.
func StartFloor(dir string) (_ *Floor, err error) {
	f := new(Floor)
	if f.code, err = erasure.UsualCode(erasure.Lanes, 8, 24); err != nil {
		return nil, err
	} else if f.dir, err = os.MkdirTemp(dir, "floor-"); err != nil {
		return nil, err
	}
	f.server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := f.receive(r.Body, r.ContentLength); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}))
	transport := f.server.Client().Transport.(*http.Transport)
	transport.MaxIdleConnsPerHost, transport.WriteBufferSize = 1024, floorChunk
	return f, nil
}

// Close stops the server, and removes what it wrote.
func (f *Floor) Close() error {
	f.server.Close()
	return os.RemoveAll(f.dir)
}

// Target returns the floor as something to time.
func (f *Floor) Target() Target { return Target{Store: f.store, CountCPU: counter(swarm.OwnCPU, nil)} }

const (
	floorChunk = 128 << 10
	// floorBehind is how many bytes are written before the disk is told to start on them.
	floorBehind = 8 * floorChunk
)

func (f *Floor) store(ctx context.Context, file load.File) error {
	size := slot.Entry{Size: file.Size, Code: f.code}.Layout().Body()
	chunk := make([]byte, min(size, floorChunk))
	_, _ = file.Reader().Read(chunk) // It is sent again and again, as making the bytes is no part of a store.
	streams, ctx := errgroup.WithContext(ctx)
	for range f.code.N {
		streams.Go(func() error {
			req, err := http.NewRequestWithContext(ctx, http.MethodPut, f.server.URL, io.LimitReader(repeated(chunk), size))
			if err != nil {
				return err
			}
			req.ContentLength = size
			resp, err := f.server.Client().Do(req)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			if why, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
				return fmt.Errorf("the floor's server: %s", why)
			}
			return nil
		})
	}
	return streams.Wait()
}

type repeated []byte

func (r repeated) Read(p []byte) (int, error) { return copy(p, r), nil }

func (f *Floor) receive(body io.Reader, size int64) (err error) {
	out, err := disk.Dir(f.dir).Create(strconv.FormatInt(f.files.Add(1), 10))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	hasher, buffer := merkle.NewHasher(size, nil), make([]byte, min(size, floorChunk))
	for at := int64(0); at < size; at += floorChunk {
		chunk := buffer[:min(size-at, floorChunk)]
		if _, err := io.ReadFull(body, chunk); err != nil {
			return err
		} else if _, err := hasher.Write(chunk); err != nil {
			return err
		} else if _, err := out.WriteAt(chunk, at); err != nil {
			return err
		} else if end := at + floorChunk; end%floorBehind == 0 {
			out.StartSync(end-floorBehind, floorBehind)
		}
	}
	return out.Sync()
}
