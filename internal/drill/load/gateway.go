package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Gateway stores and fetches files through a holdfast gateway. Its refusals are
// [rpc.Error]s, with the codes that the client would give.
type Gateway struct {
	url    string
	client *http.Client
}

// NewGateway returns a client of the gateway at url.
func NewGateway(url string) *Gateway {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, WriteBufferSize: chunk, DisableCompression: true}
	return &Gateway{url: strings.TrimSuffix(url, "/"), client: &http.Client{Transport: transport}}
}

func (*Gateway) String() string { return "gateway" }

// Close closes the idle connections.
func (g *Gateway) Close() error {
	g.client.CloseIdleConnections()
	return nil
}

// Put tries once to store f, and returns the acknowledgement. If the size in
// that is wrong, it is added to the content ID, so that it is not f's.
func (g *Gateway) Put(ctx context.Context, f File, _ ...client.PutOption) (Ack, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, g.url+"/files", f.Reader())
	if err != nil {
		return Ack{}, err
	}
	req.ContentLength = f.Size
	body, err := g.do(req, rpc.Busy)
	if err != nil {
		return Ack{}, err
	}
	defer body.Close()
	var acked struct {
		Ack
		Size int64
	}
	if err := json.NewDecoder(io.LimitReader(body, maxAnswer)).Decode(&acked); err != nil {
		return Ack{}, fmt.Errorf("read the answer: %w", err)
	} else if acked.Size != f.Size {
		acked.CID = fmt.Sprintf("%s (%d bytes)", acked.CID, acked.Size)
	}
	return acked.Ack, nil
}

// Get copies a range of f to w, unchecked.
func (g *Gateway) Get(ctx context.Context, f File, from, to int64, w io.Writer) error {
	body, err := g.get(ctx, f, from, to)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(w, body)
	return err
}

// Store is Put, checked by [File.CheckAck].
func (g *Gateway) Store(ctx context.Context, f File) error { return f.CheckAck(g.Put(ctx, f)) }

// Fetch gets f and checks every byte, as [File.Check] does.
func (g *Gateway) Fetch(ctx context.Context, f File) error {
	body, err := g.get(ctx, f, 0, f.Size)
	if err == nil {
		defer body.Close()
		err = f.Check(body)
	}
	if err != nil {
		return fmt.Errorf("fetch %s: %w", f.CID, err)
	}
	return nil
}

func (g *Gateway) get(ctx context.Context, f File, from, to int64) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+"/ipfs/"+f.CID, nil)
	if err != nil {
		return nil, err
	}
	if to-from != f.Size {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
	}
	return g.do(req, rpc.Unavailable)
}

// maxAnswer bounds whatever a gateway sends that is not a file.
const maxAnswer = 32 << 10

// do turns a refusal into its code. 503 stands for two, so the caller picks.
func (g *Gateway) do(req *http.Request, later rpc.Code) (io.ReadCloser, error) {
	resp, err := g.client.Do(req)
	if err != nil {
		return nil, err
	} else if resp.StatusCode/100 == 2 {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	codes := map[int]rpc.Code{
		http.StatusNotFound: rpc.NotFound, http.StatusServiceUnavailable: later,
		http.StatusUnauthorized: rpc.Denied, http.StatusForbidden: rpc.Denied,
	}
	message, _ := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	return nil, rpc.Errorf(cmp.Or(codes[resp.StatusCode], rpc.Failed), "%s: %s", resp.Status, bytes.TrimSpace(message))
}
