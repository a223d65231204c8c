package operator

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
)

// Endpoint is a way into the swarm: a Go client, or a gateway. Its errors have the client's codes.
type Endpoint interface {
	Put(ctx context.Context, file load.File, options ...client.PutOption) (load.Ack, error) // A gateway ignores the options.
	Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error
	Close() error
	fmt.Stringer
}

type clientEndpoint struct{ *client.Client }

// OpenClient returns a new Go client.
func OpenClient(config string, options ...client.Option) (Endpoint, error) {
	c, err := client.Open(config, options...)
	return clientEndpoint{c}, err
}

func (clientEndpoint) String() string { return "client" }

func (c clientEndpoint) Put(ctx context.Context, file load.File, options ...client.PutOption) (ack load.Ack, _ error) {
	cid, err := c.Client.Put(ctx, file.Reader(), file.Size, append(options, client.WithCopy(&ack.Copy))...)
	if err == nil {
		ack.CID = cid.String()
	}
	return ack, err
}

func (c clientEndpoint) Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error {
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
	open   func() (Endpoint, error)
	length time.Duration

	mu       sync.Mutex
	current  *shift
	retiring sync.WaitGroup
}

type shift struct {
	Endpoint
	ends  time.Time
	calls sync.WaitGroup
}

// NewShifts returns a client that starts afresh after each length of time.
func NewShifts(open func() (Endpoint, error), length time.Duration) *Shifts {
	return &Shifts{open: open, length: length}
}

func (s *Shifts) String() string { return "new client" }

// Put implements [Endpoint].
func (s *Shifts) Put(ctx context.Context, file load.File, options ...client.PutOption) (ack load.Ack, err error) {
	err = s.use(func(d Endpoint) error {
		ack, err = d.Put(ctx, file, options...)
		return err
	})
	return ack, err
}

// Get implements [Endpoint].
func (s *Shifts) Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error {
	return s.use(func(d Endpoint) error { return d.Get(ctx, file, from, to, w) })
}

func (s *Shifts) use(call func(Endpoint) error) error {
	on, err := s.join()
	if err != nil {
		return err
	}
	defer on.calls.Done()
	return call(on.Endpoint)
}

func (s *Shifts) join() (*shift, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || time.Now().After(s.current.ends) {
		endpoint, err := s.open()
		if err != nil {
			return nil, err
		}
		s.retire()
		s.current = &shift{Endpoint: endpoint, ends: time.Now().Add(s.length)}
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

// Close implements [Endpoint].
func (s *Shifts) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retire()
	s.retiring.Wait()
	return nil
}
