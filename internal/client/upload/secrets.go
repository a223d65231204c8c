package upload

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/secrets"
)

// Every byte that a caller gives to be stored passes [Uploader.searchFile] or [Uploader.SearchStream] first.

// ErrSecret matches the error for a file that has a secret. No byte of the secret has been sent.
var ErrSecret error = &rpc.Error{Code: rpc.Failed, Cause: "secret", Message: "anyone could read that for ever, so it is not stored. Leave it out or encrypt it, or give --allow-secrets to put, the gateway or holdfast-s3"}

// Refusal makes what a search has found match [ErrSecret]. It returns any other error as it is.
func Refusal(err error) error {
	if found, ok := errors.AsType[*secrets.Found](err); ok {
		return fmt.Errorf("%v: %w", found, ErrSecret)
	}
	return err
}

// SearchFor begins the search of a file. It is clear from the start if none is needed.
func (u *Uploader) SearchFor(o Options) *secrets.Search {
	if u.allowSecrets || o.Searched {
		return new(secrets.Search)
	}
	return secrets.NewSearch(filepath.ToSlash(o.FileName)).With(u.ownSecrets())
}

// ownSecretsOf returns nil for a reader, whose key is worth nothing.
func ownSecretsOf(c *core.Core) *secrets.Own {
	if !c.IsOperator() {
		return nil
	}
	self := c.RPC.Self()
	s3 := self.Secret("client secret: s3 credentials v1") // as the front derives them, which its tests check
	return secrets.NewOwn([32]byte(self.TLSCertificate().PrivateKey.(ed25519.PrivateKey).Seed()), hex.EncodeToString(s3[12:]))
}

// naming replaces the path by which a file was opened with its [NameOnDisk].
func (o Options) naming(r any) Options {
	if f, ok := r.(*os.File); ok && o.FileName == f.Name() {
		o.FileName = NameOnDisk(o.FileName)
	}
	return o
}

// NameOnDisk returns the [Options.FileName] of a file, which is the same however its path is written. Some keys are known by their folder.
func NameOnDisk(path string) string { return secrets.MoreTelling(PathsOnDisk(path)) }

// PathsOnDisk returns a whole path before and after its links are followed, with slashes.
func PathsOnDisk(path string) (typed, resolved string) {
	typed, err := filepath.Abs(path)
	if err != nil {
		typed = path
	}
	// Abs would drop the link in "link/../key" before that is followed.
	if folder, err := os.Getwd(); err == nil && !filepath.IsAbs(path) {
		path = folder + string(filepath.Separator) + path
	}
	resolved, _ = filepath.EvalSymlinks(path) // A pipe of a shell's has no such path.
	return filepath.ToSlash(typed), filepath.ToSlash(resolved)
}

// searchFile goes through all of a file before any of it is stored, so a refusal costs no quota.
func (u *Uploader) searchFile(ctx context.Context, r io.ReaderAt, size int64, o Options) error {
	search := u.SearchFor(o)
	err := search.WriteFrom(contextReaderAt{ctx, r}, size)
	if err == nil {
		err = search.End()
	}
	if err = Refusal(err); err == nil || errors.Is(err, ErrSecret) {
		return err
	}
	return errs.Interrupted(ctx, ReadFailure(err))
}

// SearchStream returns a stream that fails with [ErrSecret] before the first byte of a secret.
func (u *Uploader) SearchStream(r io.Reader, o Options) io.Reader {
	if search := u.SearchFor(o); !search.IsClear() {
		return refusingReader{search.Reader(r)}
	}
	return r
}

type refusingReader struct{ r io.Reader }

func (r refusingReader) Read(p []byte) (int, error) {
	n, err := r.r.Read(p)
	return n, Refusal(err)
}

// StreamFailure says what a stream failed in, unless it was refused.
func StreamFailure(doing string, err error) error {
	if errors.Is(err, ErrSecret) {
		return err
	} else if errors.Is(err, context.DeadlineExceeded) {
		return ReadFailure(err)
	}
	return fmt.Errorf("%s: %w", doing, err)
}

// contextReaderAt ends the search of a long file soon after its context.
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
