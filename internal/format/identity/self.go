package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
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

// Secret derives from the private key a secret for one purpose.
func (s *Self) Secret(purpose string) [sha256.Size]byte {
	mac := hmac.New(sha256.New, s.key.Seed())
	mac.Write([]byte(purpose))
	return [sha256.Size]byte(mac.Sum(nil))
}

// NewNetworkKeys makes a network. It returns the [Admin], and the recovery key in PEM,
// which no node needs.
func NewNetworkKeys() (admin *Self, recoveryPEM []byte) {
	admin, recovery := newSelf(Admin, Grant{}), newSelf(Anyone, Grant{})
	network := Network{Key: admin.ID(), Recovery: recovery.ID()}
	admin.cert = certify(admin.holder, Admin, admin.key)
	admin.networkCert, admin.trust = admin.cert, NewTrust(network)
	return admin, append(encodePEM(pemNetwork, network.bytes()), recovery.KeyPEM()...)
}

// NewNetwork is [NewNetworkKeys] for a network that will never need its recovery key.
func NewNetwork() *Self {
	admin, _ := NewNetworkKeys()
	return admin
}

// NewAnyone makes a key for a host or a reader of a network.
func NewAnyone(network Network) *Self {
	s := newSelf(Anyone, Grant{})
	s.cert = certify(s.holder, Anyone, s.key)
	s.trust = NewTrust(network)
	return s
}

// Issue makes and certifies a key for a [Keeper], an [Operator] or an [Observer]. It panics
// unless s is the [Admin].
func (s *Self) Issue(role Role, grant Grant) *Self {
	issued := newSelf(role, grant)
	issued.cert = s.certify(issued.holder)
	issued.networkCert, issued.trust = s.cert, NewTrust(s.Network())
	return issued
}

func (s *Self) certify(holder Holder) []byte {
	if s.Role() != Admin || holder.Role == Admin {
		panic("identity: " + s.Role().String() + " cannot certify " + holder.Role.String())
	}
	return certify(holder, Admin, s.key)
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

// Network returns the first record of the node's network.
func (s *Self) Network() Network { return s.trust.network }

// Trust returns this node's view of whom the network trusts.
func (s *Self) Trust() *Trust { return s.trust }

// TLSCertificate returns the key and certificate for either end of a connection.
func (s *Self) TLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{s.cert}, PrivateKey: s.key}
}
