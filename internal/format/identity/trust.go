package identity

import (
	"errors"
	"sync"
	"sync/atomic"
)

var (
	// ErrRevoked means that the network no longer trusts a key, nor anything that it signed.
	ErrRevoked = errors.New("key has been revoked")
	// ErrRemoved means that a keeper is not in the network's newest [Set].
	ErrRemoved = errors.New("keeper has been removed from the network")
)

// maxChecked is the most certificates remembered: several times the target's
// operators. A bound is needed since one signed certificate has many encodings.
const maxChecked = 1 << 14

// Trust is a network's first record, its newest [Set], and the keys that it has
// revoked. Until it has a set it goes by certificates alone, so hosts, keepers and
// clients all refuse to start without one. It is safe for concurrent use.
type Trust struct {
	network Network
	set     atomic.Pointer[heldSets]

	mu      sync.RWMutex
	lists   Revoked
	revoked map[ID]bool
	checked map[string]Holder         // by certificate; none of Anyone, which cost nothing to make
	vouched map[[32]byte]InvitationID // by the hash of a host's key and its voucher
}

// NewTrust returns the trust of a node that has heard of no set and no revocations.
func NewTrust(network Network) *Trust {
	t := &Trust{network: network, revoked: map[ID]bool{}, checked: map[string]Holder{}, vouched: map[[32]byte]InvitationID{}}
	t.set.Store(&heldSets{newest: &openSet{}})
	return t
}

// Network returns the network's first record.
func (t *Trust) Network() Network { return t.network }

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

// Check returns [ErrRevoked] or [ErrRemoved] if a certificate's holder is no longer
// to be obeyed.
func (t *Trust) Check(h Holder) error {
	switch {
	case t.Revoked(h.ID):
		return ErrRevoked
	case t.removed(h):
		return ErrRemoved
	}
	return nil
}

// Revoke takes up some lists, and reports whether those held have changed.
func (t *Trust) Revoke(lists ...Signed[Revocations]) (changed bool, _ error) {
	var keys []ID
	var fresh Revoked
	for _, signed := range lists {
		// Anyone can have copies of a true list, and each would cost a signature.
		if t.Revocations().has(signed) || fresh.has(signed) {
			continue
		}
		list, err := signed.Open(t)
		if err != nil {
			return false, err
		}
		keys, fresh = append(keys, list.Keys...), append(fresh, signed)
	}
	if len(fresh) == 0 {
		return false, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range keys {
		t.revoked[id] = id != t.network.Key // or no later list could be signed
	}
	merged, err := t.lists.Merge(fresh)
	if err != nil || merged.Equal(t.lists) {
		return false, err
	}
	t.lists = merged
	return true, nil
}

// Revocations returns the lists that show which keys are revoked.
func (t *Trust) Revocations() Revoked {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.lists
}

// Revoked reports whether a key has been revoked.
func (t *Trust) Revoked(id ID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.revoked[id]
}
