package client

import (
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/secrets"
)

// ErrSecret matches the error for a file that is a private key, a wallet or one of Holdfast's own secrets, or a plain tar with
// one among its members, and for any file that has this client's own key or S3 secret in it. No byte of the secret has been sent.
// docs/secrets.md says what is known, and what is not searched.
var ErrSecret error = upload.ErrSecret

// WithSecretsAllowed turns off the search that gives [ErrSecret], which reads a file once more. It is off because nothing that is
// stored can be taken back. Turn it on to publish keys on purpose, such as a test network's. See journal/keeping-secrets-out.md.
func WithSecretsAllowed(allowed bool) Option { return func(o *options) { o.AllowSecrets = allowed } }

// WithFileName gives the path of a file that is stored from a reader. Some secrets are known only by their names. The path is not stored.
func WithFileName(path string) PutOption { return func(o *putOptions) { o.FileName = path } }

// WithoutSearch is for a piece of a file whose bytes a [SecretSearch] has cleared. Judged by itself, a piece could pass for a secret.
func WithoutSearch() PutOption { return func(o *putOptions) { o.Searched = true } }

// SecretSearch searches a file that is stored in pieces, and joined with [Join]. Write the pieces to it in order, and store each once none
// of its bytes is undecided. Pass its errors through [Refusal].
type SecretSearch = secrets.Search

// SecretScan finds the pieces that a [SecretSearch] might refuse if others were replaced or left out. Store those last.
type SecretScan = secrets.Scan

// SecretWindow is the most bytes of a [SecretSearch] that are undecided. So many of a file's first bytes show its kind, unless it is a tar.
const SecretWindow = secrets.Window

// SecretSeam is how many of the last bytes of a [SecretSearch] are always undecided, since the client's own key could begin in them.
const SecretSeam = secrets.Seam

// NewSecretSearch begins the search of a file. If the client allows secrets, the search is clear from the start.
func (c *Client) NewSecretSearch(path string) *SecretSearch {
	return c.parts().Uploader.SearchFor(upload.Options{FileName: path})
}

// Refusal makes what a [SecretSearch] has found match [ErrSecret]. It returns any other error as it is.
func Refusal(err error) error { return upload.Refusal(err) }
