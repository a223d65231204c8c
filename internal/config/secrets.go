package config

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/format/sums"
)

// pemSecret ends as a private key's does, so that put refuses the file.
const pemSecret = "HOLDFAST EPOCH PRIVATE KEY"

// secretsFile lies outside [DataDir], which needs no backup and may be handed to others to look into.
func secretsFile(dir string) string { return filepath.Join(dir, "epochs.pem") }

// SaveSecrets writes the secrets for sums into a keeper's folder.
func SaveSecrets(dir string, secrets []sums.Secret) error {
	var text []byte
	for _, secret := range secrets {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: pemSecret, Bytes: secret[:]})...)
	}
	return WriteFile(secretsFile(dir), text)
}

// LoadSecrets returns what [SaveSecrets] wrote, if anything.
func LoadSecrets(dir string) (secrets []sums.Secret, _ error) {
	text, err := readFile(secretsFile(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for err == nil && len(bytes.TrimSpace(text)) > 0 {
		var block *pem.Block
		if block, text = pem.Decode(text); block == nil || block.Type != pemSecret || len(block.Bytes) != len(sums.Secret{}) {
			return nil, fmt.Errorf("%s is damaged", secretsFile(dir))
		}
		secrets = append(secrets, sums.Secret(block.Bytes))
	}
	return secrets, err
}
