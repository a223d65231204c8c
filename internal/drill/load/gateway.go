package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

// Gateway stores and fetches files through a holdfast gateway.
type Gateway struct {
	url     string
	client  *http.Client
	fetched atomic.Int64
}

// NewGateway returns a client of the gateway at url.
func NewGateway(url string) *Gateway {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, WriteBufferSize: chunk, DisableCompression: true}
	return &Gateway{url: strings.TrimSuffix(url, "/"), client: &http.Client{Transport: transport}}
}

// Refusal is a gateway's explicit error.
type Refusal struct {
	Status  int // HTTP
	Message string
}

func (r *Refusal) Error() string { return fmt.Sprintf("gateway answers %d: %s", r.Status, r.Message) }

// IsLater reports whether err is a gateway's "busy" or "unavailable".
func IsLater(err error) bool {
	r, ok := errors.AsType[*Refusal](err)
	return ok && r.Status == http.StatusServiceUnavailable
}

// Store tries once to store f, and returns nil if that was acknowledged. An
// acknowledgement of some other content is [ErrWrongBytes].
func (g *Gateway) Store(ctx context.Context, f File) error {
	body, err := g.do(ctx, http.MethodPost, "/files", f.Reader(), f.Size)
	if err != nil {
		return fmt.Errorf("store %s: %w", f.CID, err)
	}
	defer body.Close()
	var got File
	if err := json.NewDecoder(io.LimitReader(body, maxAnswer)).Decode(&got); err != nil {
		return fmt.Errorf("store %s: read the answer: %w", f.CID, err)
	}
	if got.CID != f.CID || got.Size != f.Size {
		return fmt.Errorf("%w: %s (%d bytes) was acknowledged as %s (%d bytes)", ErrWrongBytes, f.CID, f.Size, got.CID, got.Size)
	}
	return nil
}

// Fetch gets f and checks every byte, as [File.Check] does.
func (g *Gateway) Fetch(ctx context.Context, f File) error {
	body, err := g.do(ctx, http.MethodGet, "/ipfs/"+f.CID, nil, 0)
	if err == nil {
		defer body.Close()
		err = f.Check(countingReader{body, &g.fetched})
	}
	if err != nil {
		return fmt.Errorf("fetch %s: %w", f.CID, err)
	}
	return nil
}

// Fetched returns the file bytes received so far, by unfinished fetches too.
func (g *Gateway) Fetched() int64 { return g.fetched.Load() }

// maxAnswer bounds whatever a gateway sends that is not a file.
const maxAnswer = 4 << 10

func (g *Gateway) do(ctx context.Context, method, path string, body io.Reader, size int64) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, g.url+path, body)
	if err != nil {
		return nil, err
	}
	req.ContentLength = size
	resp, err := g.client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode/100 != 2 {
		defer resp.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
		return nil, &Refusal{resp.StatusCode, strings.TrimSpace(string(message))}
	}
	return resp.Body, nil
}

type countingReader struct {
	r     io.Reader
	total *atomic.Int64
}

func (c countingReader) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	c.total.Add(int64(n))
	return n, err
}
