package config

import (
	"bytes"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// IsSecret reports whether a file is text with one of Holdfast's private keys or private invitations, whatever its name.
// Only its start is searched. An archive or a block that happens to contain one is not text.
func IsSecret(file io.ReaderAt) (bool, error) {
	const sniffed, searched = 512, 1 << 20 // bytes
	if start, err := textAtStart(file, sniffed); start == nil {
		return false, err
	}
	text, err := textAtStart(file, searched)
	return identity.HasPrivateKey(text) || hasPrivateInvitation(text), err
}

// textAtStart returns up to size bytes of a file as UTF-8, or nil if they are not text.
func textAtStart(file io.ReaderAt, size int64) ([]byte, error) {
	text, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return nil, err
	}
	return text, nil
}

// invitationWord matches an invitation within other text, such as a command, even if it has been wrapped.
var invitationWord = regexp.MustCompile(invitationPrefix + `[\w\s-]+\.(\s*[0-9a-f]){8}`)

func hasPrivateInvitation(text []byte) bool {
	for _, word := range invitationWord.FindAll(text, -1) {
		if _, secret, _ := decodeInvitation(string(word)); secret != nil {
			return true
		}
	}
	return bytes.HasPrefix(text, []byte(privateNotice))
}
