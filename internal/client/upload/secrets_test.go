package upload_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
)

func TestEveryWayInRefusesAKeyUnlessSecretsAreAllowed(t *testing.T) {
	s := NewSwarm(t, 1, N)
	guarded, allowing := s.Client(Patient), s.Client(Patient, client.WithSecretsAllowed(true))
	for _, file := range []struct{ name, data string }{
		{"a", `{"priv_key":{"value":"made up"}}`},
		{"b", "-----BEGIN PRIVATE KEY-----" + strings.Repeat("\n", 2*upload.SpoolInMemory)},
		{"wallet.dat", "\x00 known by its name"},
	} {
		path, named := filepath.Join(t.TempDir(), file.name), client.WithFileName(file.name)
		if err := os.WriteFile(path, []byte(file.data), 0o600); err != nil {
			t.Fatal(err)
		}
		opened, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		ctx, reader := t.Context(), func() *strings.Reader { return strings.NewReader(file.data) }
		for way, store := range map[string]func(*client.Client) error{
			"Put":          func(c *client.Client) error { _, err := c.Put(ctx, reader(), reader().Size(), named); return err },
			"PutFile":      func(c *client.Client) error { _, _, err := c.PutFile(ctx, path); return err },
			"PutStream":    func(c *client.Client) error { _, _, err := c.PutStream(ctx, reader(), named); return err },
			"Upload":       func(c *client.Client) error { _, err := c.Upload(ctx, reader(), named); return err },
			"UploadOpened": func(c *client.Client) error { _, err := c.UploadOpened(ctx, opened); return err },
		} {
			offers := func() int { defer s.Lock()(); return len(s.Offers) }
			before := offers()
			if err := store(guarded); !errors.Is(err, client.ErrSecret) || client.CodeOf(err) != client.Failed || offers() != before {
				t.Errorf("%s of %s: %v, after %d offers", way, file.name, err, offers()-before)
			}
			if err := store(allowing); err != nil {
				t.Errorf("%s of %s, with secrets allowed: %v", way, file.name, err)
			}
		}
	}
}
