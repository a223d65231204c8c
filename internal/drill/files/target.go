package files

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// Target is what is timed. Its functions check every answer.
type Target struct {
	Store func(context.Context, load.File) error
	Fetch func(context.Context, load.File) error // nil if it only stores
	// CountCPU starts a count of the target's processor time, which used ends. It is zero if it cannot be known.
	CountCPU func() (used func() (time.Duration, error))
}

// Gateway returns a swarm as its gateway serves it.
func Gateway(s *swarm.Swarm) Target {
	g := load.NewGateway(s.Gateway)
	return Target{g.Store, g.Fetch, counter(s.CPU, s.Nodes)}
}

// Package returns a swarm as a client in this process reaches it.
func Package(s *swarm.Swarm, c *client.Client) Target {
	store := func(ctx context.Context, f load.File) error {
		cid, err := c.Put(ctx, f.Reader(), f.Size)
		return f.CheckAck(load.Ack{CID: cid.String()}, err)
	}
	fetch := func(ctx context.Context, f load.File) error {
		cid, err := client.ParseContentID(f.CID)
		if err != nil {
			return err
		}
		r, w := io.Pipe()
		defer r.Close()
		go func() { w.CloseWithError(c.Get(ctx, cid, w)) }()
		return f.Check(r)
	}
	return Target{store, fetch, counter(func() time.Duration { return s.CPU() + swarm.OwnCPU() }, s.Nodes)}
}

// Bucket returns an S3 bucket that takes unsigned requests.
func Bucket(url string) Target {
	c := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, WriteBufferSize: 128 << 10, DisableCompression: true}}
	do := func(ctx context.Context, method string, f load.File, body io.Reader, check func(io.Reader) error) error {
		req, err := http.NewRequestWithContext(ctx, method, url+"/"+f.CID, body)
		if err != nil {
			return err
		} else if body != nil {
			req.ContentLength = f.Size
		}
		resp, err := c.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return fmt.Errorf("%s %s: %s", method, req.URL, resp.Status)
		}
		return check(resp.Body)
	}
	return Target{
		Store: func(ctx context.Context, f load.File) error {
			return do(ctx, http.MethodPut, f, f.Reader(), func(io.Reader) error { return nil })
		},
		Fetch:    func(ctx context.Context, f load.File) error { return do(ctx, http.MethodGet, f, nil, f.Check) },
		CountCPU: counter(func() time.Duration { return 0 }, nil),
	}
}

// counter returns a [Target.CountCPU] that reads a running total, which is partly that of some nodes.
func counter(total func() time.Duration, nodes []*swarm.Node) func() func() (time.Duration, error) {
	return func() func() (time.Duration, error) {
		running := slices.DeleteFunc(slices.Clone(nodes), func(n *swarm.Node) bool { return !n.Running() })
		before := total()
		return func() (time.Duration, error) {
			for _, n := range running {
				if !n.Running() {
					return 0, fmt.Errorf("%v has died, and taken its count of CPU with it", n)
				}
			}
			return total() - before, nil
		}
	}
}
