package sums

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// MaxSecrets is how many epochs' secrets are kept: the present one, and earlier ones for hints.
const MaxSecrets = 8

// NewEpoch draws an epoch of the admin's network.
func NewEpoch(admin *identity.Self) identity.Epoch {
	var salt [8]byte
	rand.Read(salt[:])
	epoch := identity.Epoch{Salt: binary.LittleEndian.Uint64(salt[:])}
	epoch.ID = SecretOf(admin, epoch).Epoch()
	return epoch
}

// SecretOf derives an epoch's secret from the network's key, so it outlives every keeper's disk.
func SecretOf(admin *identity.Self, epoch identity.Epoch) Secret {
	return admin.Secret(fmt.Sprintf("holdfast sums epoch v1 %016x", epoch.Salt))
}

// Epoch returns the ID of the epoch whose secret s is.
func (s Secret) Epoch() identity.EpochID {
	sum := merkle.KeyedSum(s, []byte("holdfast epoch ID v1"))
	return identity.EpochID(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// String keeps the secret out of logs and errors.
func (s Secret) String() string { return fmt.Sprintf("the secret of epoch %016x", s.Epoch()) }

// UnmarshalCBOR refuses bytes of another length.
func (s *Secret) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, s[:]) }
