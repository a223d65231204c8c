package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/secrets"
)

// Every byte that a caller gives to be stored passes [Client.searchFile] or [Client.searchStream] first.

// ErrSecret matches the error for a file that is a private key, a wallet or one of Holdfast's own secrets, or a plain tar with
// one among its members. No byte of the secret has been sent. docs/secrets.md says what is known, and what is not searched.
var ErrSecret error = &rpc.Error{Code: Failed, Cause: "secret", Message: "anyone could read that for ever, so it is not stored. Leave it out or encrypt it, or give --allow-secrets to put, the gateway or holdfast-s3"}

// WithSecretsAllowed turns off the search that gives [ErrSecret], which costs next to nothing. It is off because nothing that is
// stored can be taken back. Turn it on to publish keys on purpose, such as a test network's. See journal/keeping-secrets-out.md.
func WithSecretsAllowed(allowed bool) Option { return func(o *options) { o.allowSecrets = allowed } }

// WithFileName gives the path of a file that is stored from a reader. Some secrets are known only by their names. The path is not stored.
func WithFileName(path string) PutOption { return func(o *putOptions) { o.fileName = path } }

// WithoutSearch is for a piece of a file whose bytes a [SecretSearch] has cleared. Judged by itself, a piece could pass for a secret.
func WithoutSearch() PutOption { return func(o *putOptions) { o.searched = true } }

// SecretSearch searches a file that is stored in pieces, and joined with [Join]. Write the pieces to it in order, and store each once none
// of its bytes is undecided. Pass its errors through [Refusal].
type SecretSearch = secrets.Search

// SecretWindow is the most bytes of a [SecretSearch] that are undecided. So many of a file's first bytes clear it, unless it is a tar.
const SecretWindow = secrets.Window

// NewSecretSearch begins the search of a file. If the client allows secrets, the search is clear from the start.
func (c *Client) NewSecretSearch(path string) *SecretSearch {
	return c.searchFor(putOptions{fileName: path})
}

// Refusal makes what a [SecretSearch] has found match [ErrSecret]. It returns any other error as it is.
func Refusal(err error) error {
	if found, ok := errors.AsType[*secrets.Found](err); ok {
		return fmt.Errorf("%v: %w", found, ErrSecret)
	}
	return err
}

func (c *Client) searchFor(o putOptions) *SecretSearch {
	if c.allowSecrets || o.searched {
		return new(SecretSearch)
	}
	return secrets.NewSearch(filepath.ToSlash(o.fileName))
}

// searchFile goes through all of a file before any of it is stored, so a refusal costs no quota.
func (c *Client) searchFile(ctx context.Context, r io.ReaderAt, size int64, o putOptions) error {
	search := c.searchFor(o)
	err := search.WriteFrom(contextReaderAt{ctx, r}, size)
	if err == nil {
		err = search.End()
	}
	if err = Refusal(err); err == nil || errors.Is(err, ErrSecret) {
		return err
	}
	return interrupted(ctx, readFailure(err))
}

// searchStream returns a stream that fails with [ErrSecret] before the first byte of a secret.
func (c *Client) searchStream(r io.Reader, o putOptions) io.Reader {
	if search := c.searchFor(o); !search.IsClear() {
		return refusingReader{search.Reader(r)}
	}
	return r
}

type refusingReader struct{ r io.Reader }

func (r refusingReader) Read(p []byte) (int, error) {
	n, err := r.r.Read(p)
	return n, Refusal(err)
}

// streamFailure says what a stream failed in, unless it was refused.
func streamFailure(doing string, err error) error {
	if errors.Is(err, ErrSecret) {
		return err
	}
	return fmt.Errorf("%s: %w", doing, err)
}

// contextReaderAt ends the search of a long tar soon after its context.
type contextReaderAt struct {
	ctx context.Context
	r   io.ReaderAt
}

func (r contextReaderAt) ReadAt(p []byte, at int64) (int, error) {
	if err := r.ctx.Err(); err != nil && at > 0 { // A store that begins too late says what it would have waited for.
		return 0, err
	}
	return r.r.ReadAt(p, at)
}
