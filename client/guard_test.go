package client

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryWayInRefusesAKeyUnlessSecretsAreAllowed(t *testing.T) {
	s := newSwarm(t, 1, testN)
	guarded, allowing := s.client(patient), s.client(patient, WithSecretsAllowed(true))
	for _, file := range []struct{ name, data string }{
		{"a", `{"priv_key":{"value":"made up"}}`},
		{"b", "-----BEGIN PRIVATE KEY-----" + strings.Repeat("\n", 2*spoolInMemory)},
		{"wallet.dat", "\x00 known by its name"},
	} {
		path, named := filepath.Join(t.TempDir(), file.name), WithFileName(file.name)
		if err := os.WriteFile(path, []byte(file.data), 0o600); err != nil {
			t.Fatal(err)
		}
		opened, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		ctx, reader := t.Context(), func() *strings.Reader { return strings.NewReader(file.data) }
		for way, put := range map[string]func(*Client) error{
			"Put":          func(c *Client) error { _, err := c.Put(ctx, reader(), reader().Size(), named); return err },
			"PutFile":      func(c *Client) error { _, _, err := c.PutFile(ctx, path); return err },
			"PutStream":    func(c *Client) error { _, _, err := c.PutStream(ctx, reader(), named); return err },
			"Upload":       func(c *Client) error { _, err := c.Upload(ctx, reader(), named); return err },
			"UploadOpened": func(c *Client) error { _, err := c.UploadOpened(ctx, opened); return err },
		} {
			offers := func() int { defer s.lock()(); return len(s.offers) }
			before := offers()
			if err := put(guarded); !errors.Is(err, ErrSecret) || CodeOf(err) != Failed || offers() != before {
				t.Errorf("%s of %s: %v, after %d offers", way, file.name, err, offers()-before)
			}
			if err := put(allowing); err != nil {
				t.Errorf("%s of %s, with secrets allowed: %v", way, file.name, err)
			}
		}
	}
}

// A pack is some files end to end, each of which has been searched.
func TestAPackIsNotJudgedAsOneFile(t *testing.T) {
	c := newSwarm(t, 1, testN).client(patient)
	pack := "#!/bin/sh\n" + "height,memo\n7,-----BEGIN PRIVATE KEY-----\n"
	if err := c.putSmallFiles(t.Context(), [][]byte{[]byte(pack)}, nil); err != nil {
		t.Error(err)
	}
}
