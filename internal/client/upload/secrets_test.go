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
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestEveryWayInRefusesAKeyUnlessSecretsAreAllowed(t *testing.T) {
	s := NewSwarm(t, 1, N)
	self := s.Network.Operator()
	guarded, allowing := s.ClientAs(self, Patient), s.ClientAs(self, Patient, client.WithSecretsAllowed(true))
	for _, file := range []struct{ name, data string }{
		{"a", `{"priv_key":{"value":"made up"}}`},
		{"b", "-----BEGIN PRIVATE KEY-----" + strings.Repeat("\n", 2*upload.SpoolInMemory)},
		{"wallet.dat", "\x00 known by its name"},
		{"bob.txt", "Host 3\n" + string(self.KeyPEM())},
		{"a.db", strings.Repeat("\x00", 2*upload.SpoolInMemory) + string(self.KeyPEM())},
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

func TestAKeyIsKnownByItsFolderHoweverItsPathIsWritten(t *testing.T) {
	c, dir := Connect(rpctest.NewNetwork().Operator(), nil), t.TempDir() // It has no keeper, so whatever it does not refuse is unavailable.
	defer c.Close()
	keyring := filepath.Join(dir, "keyring-test")
	err := errors.Join(os.MkdirAll(filepath.Join(keyring, "sub"), 0o700), os.WriteFile(filepath.Join(keyring, "a.info"), []byte("made up"), 0o600),
		os.Symlink(keyring, filepath.Join(dir, "linked")), os.Symlink("keyring-test/a.info", filepath.Join(dir, "alias")),
		os.Symlink("keyring-test/sub", filepath.Join(dir, "deep")))
	if err != nil {
		t.Fatal(err)
	}
	for folder, paths := range map[string]string{
		".": "keyring-test/a.info keyring-test/./a.info keyring-test//a.info linked/a.info alias deep/../a.info", "keyring-test": "a.info ./a.info",
		"keyring-test/sub": "../a.info", "linked": "a.info", "deep": "../a.info",
	} {
		t.Chdir(filepath.Join(dir, folder))
		for path := range strings.FieldsSeq(paths) {
			opened, err := os.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			_, _, putErr := c.PutFile(t.Context(), path)
			_, uploadErr := c.UploadOpened(t.Context(), opened)
			if opened.Close(); !errors.Is(putErr, client.ErrSecret) || !errors.Is(uploadErr, client.ErrSecret) {
				t.Errorf("%s in %s: %v, and %v", path, folder, putErr, uploadErr)
			}
		}
	}
}
