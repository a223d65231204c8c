package peak

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

// bucket is one bucket of an S3 front. Unlike an SDK it never tries again, so each failure shows.
type bucket struct {
	url    string
	client *http.Client
	Access string `json:"access_key"`
	Secret string `json:"secret_key"`
}

// newBucket starts the holdfast-s3 that lies beside the swarm's program.
func (s *stage) newBucket(ctx context.Context) (*bucket, error) {
	program := s.swarm.Holdfast + "-s3"
	front, err := s.swarm.StartClient(ctx, "front", program, "--config", s.swarm.Config)
	if err != nil {
		return nil, err
	}
	b := &bucket{url: front.URL() + "/peak", client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	credentials := s.swarm.Command(ctx, "credentials", "--json")
	credentials.Path = program
	if text, err := credentials.Output(); err != nil {
		return nil, fmt.Errorf("%s credentials: %w", program, err)
	} else if err := json.Unmarshal(text, b); err != nil {
		return nil, err
	}
	return b, b.do(ctx, http.MethodPut, "", load.File{})
}

func (b *bucket) put(ctx context.Context, f load.File) error {
	return b.do(ctx, http.MethodPut, "/"+f.CID, f)
}

func (b *bucket) get(ctx context.Context, f load.File) error {
	return b.do(ctx, http.MethodGet, "/"+f.CID, f)
}

func (b *bucket) do(ctx context.Context, method, path string, f load.File) error {
	req, err := http.NewRequestWithContext(ctx, method, b.url+path, nil)
	if err != nil {
		return err
	} else if method == http.MethodPut && f.Size > 0 {
		req.Body, req.ContentLength = io.NopCloser(f.Reader()), f.Size
	}
	b.sign(req)
	resp, err := b.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
		return fmt.Errorf("%s %s: %s: %s", method, req.URL, resp.Status, why)
	} else if method == http.MethodGet {
		return f.Check(resp.Body)
	}
	return nil
}

// sign gives a request with no query its Signature Version 4.
func (b *bucket) sign(req *http.Request) {
	const algorithm, payload, headers = "AWS4-HMAC-SHA256", "UNSIGNED-PAYLOAD", "host;x-amz-content-sha256;x-amz-date"
	now := time.Now().UTC().Format("20060102T150405Z")
	scope := now[:8] + "/us-east-1/s3/aws4_request"
	canonical := fmt.Sprintf("%s\n%s\n\nhost:%s\nx-amz-content-sha256:%s\nx-amz-date:%s\n\n%s\n%s", req.Method, req.URL.Path, req.URL.Host, payload, now, headers, payload)
	key := []byte("AWS4" + b.Secret)
	for _, part := range append(strings.Split(scope, "/"), fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, now, scope, sha256.Sum256([]byte(canonical)))) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	req.Header.Set("X-Amz-Date", now)
	req.Header.Set("X-Amz-Content-Sha256", payload)
	req.Header.Set("Authorization", fmt.Sprintf("%s Credential=%s/%s, SignedHeaders=%s, Signature=%x", algorithm, b.Access, scope, headers, key))
}
