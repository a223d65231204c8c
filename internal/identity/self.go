package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
)

// Self is this node's own key and certificate, and whom it trusts.
type Self struct {
	holder      Holder
	key         ed25519.PrivateKey
	cert        []byte
	networkCert []byte // nil for Anyone
	trust       *Trust
}

// NewNetwork makes a network and returns its [Admin].
func NewNetwork() *Self {
	s := newSelf(Admin, Grant{})
	s.cert = certify(s.holder, Admin, s.key)
	s.networkCert, s.trust = s.cert, NewTrust(s.ID())
	return s
}

// NewAnyone makes a key for a host or a reader of a network.
func NewAnyone(network ID) *Self {
	s := newSelf(Anyone, Grant{})
	s.cert = certify(s.holder, Anyone, s.key)
	s.trust = NewTrust(network)
	return s
}

// Issue makes and certifies a key for a [Keeper] or an [Operator]. It panics
// unless s is the [Admin].
func (s *Self) Issue(role Role, grant Grant) *Self {
	if s.Role() != Admin || role == Admin {
		panic("identity: " + s.Role().String() + " cannot certify " + role.String())
	}
	issued := newSelf(role, grant)
	issued.cert = certify(issued.holder, Admin, s.key)
	issued.networkCert, issued.trust = s.cert, NewTrust(s.ID())
	return issued
}

func newSelf(role Role, grant Grant) *Self {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	key := ed25519.NewKeyFromSeed(seed)
	return &Self{key: key, holder: Holder{ID: idOf(key), Role: role, Grant: grant}}
}

func idOf(key ed25519.PrivateKey) ID { return ID(key.Public().(ed25519.PublicKey)) }

// ID returns the public key.
func (s *Self) ID() ID { return s.holder.ID }

// Role returns what the key is certified to be.
func (s *Self) Role() Role { return s.holder.Role }

// Grant returns the rest of what the certificate says.
func (s *Self) Grant() Grant { return s.holder.Grant }

// Trust returns this node's view of whom the network trusts.
func (s *Self) Trust() *Trust { return s.trust }

// TLSCertificate returns the key and certificate for either end of a connection.
func (s *Self) TLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{s.cert}, PrivateKey: s.key}
}
