package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Door is a way into the swarm. Its errors have the client's codes.
type Door interface {
	Put(ctx context.Context, file load.File) (cid string, err error)
	Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error
	Close() error
	fmt.Stringer
}

type clientDoor struct{ *client.Client }

// OpenClient returns a new Go client.
func OpenClient(config string, options ...client.Option) (Door, error) {
	c, err := client.Open(config, options...)
	return clientDoor{c}, err
}

func (clientDoor) String() string { return "client" }

func (c clientDoor) Put(ctx context.Context, file load.File) (string, error) {
	cid, err := c.Client.Put(ctx, file.Reader(), file.Size)
	if err != nil {
		return "", err
	}
	return cid.String(), nil
}

func (c clientDoor) Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error {
	cid, err := client.ParseContentID(file.CID)
	if err != nil {
		return err
	} else if to-from == file.Size {
		return c.Client.Get(ctx, cid, w)
	}
	return c.GetRange(ctx, cid, w, from, to)
}

// Shifts is a client that is replaced by a new one now and then. A new client
// has not learnt which hosts and keepers to avoid, so it meets every fault.
type Shifts struct {
	open   func() (Door, error)
	length time.Duration

	mu       sync.Mutex
	current  *shift
	retiring sync.WaitGroup
}

type shift struct {
	Door
	ends  time.Time
	calls sync.WaitGroup
}

// NewShifts returns a client that starts afresh after each length of time.
func NewShifts(open func() (Door, error), length time.Duration) *Shifts {
	return &Shifts{open: open, length: length}
}

func (s *Shifts) String() string { return "new client" }

// Put implements [Door].
func (s *Shifts) Put(ctx context.Context, file load.File) (cid string, err error) {
	err = s.use(func(d Door) error {
		cid, err = d.Put(ctx, file)
		return err
	})
	return cid, err
}

// Get implements [Door].
func (s *Shifts) Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error {
	return s.use(func(d Door) error { return d.Get(ctx, file, from, to, w) })
}

func (s *Shifts) use(call func(Door) error) error {
	on, err := s.join()
	if err != nil {
		return err
	}
	defer on.calls.Done()
	return call(on.Door)
}

func (s *Shifts) join() (*shift, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || time.Now().After(s.current.ends) {
		door, err := s.open()
		if err != nil {
			return nil, err
		}
		s.retire()
		s.current = &shift{Door: door, ends: time.Now().Add(s.length)}
	}
	s.current.calls.Add(1)
	return s.current, nil
}

func (s *Shifts) retire() {
	if old := s.current; old != nil {
		s.retiring.Go(func() {
			old.calls.Wait()
			old.Close()
		})
	}
	s.current = nil
}

// Close implements [Door].
func (s *Shifts) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retire()
	s.retiring.Wait()
	return nil
}

type gatewayDoor struct {
	url    string
	client *http.Client
}

// OpenGateway returns a client of the gateway at url.
func OpenGateway(url string) Door {
	return gatewayDoor{url, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}}}
}

func (gatewayDoor) String() string { return "gateway" }

func (g gatewayDoor) Close() error {
	g.client.CloseIdleConnections()
	return nil
}

func (g gatewayDoor) Put(ctx context.Context, file load.File) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, g.url+"/files", file.Reader())
	if err != nil {
		return "", err
	}
	req.ContentLength = file.Size
	body, err := g.do(req, client.Busy)
	if err != nil {
		return "", err
	}
	defer body.Close()
	var acked load.File
	err = json.NewDecoder(body).Decode(&acked)
	return acked.CID, err
}

func (g gatewayDoor) Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+"/ipfs/"+file.CID, nil)
	if err != nil {
		return err
	}
	if to-from != file.Size {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
	}
	body, err := g.do(req, client.Unavailable)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(w, body)
	return err
}

// do turns a refusal into its code. 503 stands for two, so the caller picks.
func (g gatewayDoor) do(req *http.Request, later client.Code) (io.ReadCloser, error) {
	resp, err := g.client.Do(req)
	if err != nil {
		return nil, err
	} else if resp.StatusCode/100 == 2 {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	codes := map[int]client.Code{
		http.StatusNotFound: client.NotFound, http.StatusServiceUnavailable: later,
		http.StatusUnauthorized: client.Denied, http.StatusForbidden: client.Denied,
	}
	message, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
	return nil, wire.Errorf(cmp.Or(codes[resp.StatusCode], client.Failed), "%s: %s", resp.Status, message)
}
