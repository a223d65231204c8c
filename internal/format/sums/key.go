package sums

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/blake3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	tagSize    = erasure.SymbolHashSize
	keyPurpose = "holdfast sums v1"
	// nonceSize leaves a counter of four bytes. Two of a group's 2^26 stripes share a nonce with odds of 2^-45, and nobody without the key can search for such.
	nonceSize = 12
)

// Secret is what the keepers share for one epoch. No host may learn it.
type Secret [32]byte

// Key makes the tags of one group, and checks its sums. It is safe for concurrent use.
//
// A mask follows from its file's root, and not from the file's place in the list, which can change. If one mask hid
// the hashes of two different symbols, hosts could solve for the hash.
type Key struct {
	code   erasure.Code
	coder  erasure.Coder
	key    [32]byte
	hasher *erasure.SymbolHasher
	masks  cipher.Block
}

// Key returns the key of a group, whose code must pass [Supports].
func (s *Secret) Key(id group.ID, code erasure.Code) (*Key, error) {
	if !Supports(code) {
		return nil, fmt.Errorf("sums cannot prove files under the code %v", code)
	}
	k := &Key{code: code, key: merkle.KeyedSum(*s, append([]byte(keyPurpose), id[:]...))}
	factors, err := blake3.NewKeyed(k.key[:])
	if err != nil {
		return nil, err
	} else if _, err = io.WriteString(factors, "hash"); err != nil {
		return nil, err
	} else if k.hasher, err = code.NewSymbolHasher(factors.Digest()); err != nil {
		return nil, err
	} else if k.coder, err = erasure.For(code); err != nil {
		return nil, err
	}
	maskKey := merkle.KeyedSum(k.key, []byte("mask"))
	k.masks, err = aes.NewCipher(maskKey[:])
	return k, err
}

// stripeTagsSize returns the length of the tags, or the masks, of all the data symbols of a stripe.
func (k *Key) stripeTagsSize() int { return k.code.DataSymbols() * tagSize }

// setMasks overwrites masks with those of a stripe's data symbols.
func (k *Key) setMasks(masks []byte, root slot.Hash, stripe int64) {
	var room [len(root) + 8]byte
	nonce := merkle.KeyedSum(k.key, binary.LittleEndian.AppendUint64(append(room[:0], root[:]...), uint64(stripe)))
	clear(nonce[nonceSize:])
	clear(masks)
	cipher.NewCTR(k.masks, nonce[:aes.BlockSize]).XORKeyStream(masks, masks)
}
