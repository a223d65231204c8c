package identity

import (
	"errors"
	"sync"
)

// ErrRevoked means that the network no longer trusts a key.
var ErrRevoked = errors.New("key has been revoked")

// Revocations lists the keys that the network no longer trusts. Only the
// network's key signs one, and a longer list replaces a shorter.
type Revocations struct {
	_    struct{} `cbor:",toarray"`
	Keys []ID
}

// Purpose implements [Statement].
func (Revocations) Purpose() string { return "holdfast revocations v1" }

// maxChecked is the most certificates remembered: several times the target's
// operators. A bound is needed since one signed certificate has many encodings.
const maxChecked = 1 << 14

// Trust is a network's public key, and the keys that it has revoked. It is
// safe for concurrent use.
type Trust struct {
	network ID

	mu      sync.RWMutex
	list    *Signed[Revocations]
	listed  int // keys in list
	revoked map[ID]bool
	checked map[string]Holder // by certificate; none of Anyone, which cost nothing to make
}

// NewTrust returns the trust of a node that has heard of no revocations.
func NewTrust(network ID) *Trust {
	return &Trust{network: network, revoked: map[ID]bool{}, checked: map[string]Holder{}}
}

// Network returns the network's public key.
func (t *Trust) Network() ID { return t.network }

// Identify returns the holder of a certificate, revoked or not.
func (t *Trust) Identify(cert []byte) (Holder, error) {
	t.mu.RLock()
	holder, ok := t.checked[string(cert)]
	t.mu.RUnlock()
	if ok {
		return holder, nil
	}
	holder, err := readCert(cert, t.network)
	if err == nil && holder.Role != Anyone {
		t.mu.Lock()
		if len(t.checked) == maxChecked {
			clear(t.checked)
		}
		t.checked[string(cert)] = holder
		t.mu.Unlock()
	}
	return holder, err
}

// Revoke takes up a list of revocations, and reports whether it was longer
// than the one held. Its keys are revoked even if not, and stay so.
func (t *Trust) Revoke(signed Signed[Revocations]) (changed bool, err error) {
	list, err := signed.Open(t)
	if err != nil {
		return false, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range list.Keys {
		t.revoked[id] = id != t.network // or no later list could be signed
	}
	if len(list.Keys) <= t.listed {
		return false, nil
	}
	t.list, t.listed = &signed, len(list.Keys)
	return true, nil
}

// Revocations returns the longest list seen, or nil.
func (t *Trust) Revocations() *Signed[Revocations] {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.list
}

// Revoked reports whether a key has been revoked.
func (t *Trust) Revoked(id ID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.revoked[id]
}
