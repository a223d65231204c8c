package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

const (
	pemKey     = "PRIVATE KEY"
	pemCert    = "CERTIFICATE"
	pemNetwork = "HOLDFAST NETWORK"
)

// KeyPEM returns the private key, in PKCS #8.
func (s *Self) KeyPEM() []byte {
	der, err := x509.MarshalPKCS8PrivateKey(s.key)
	if err != nil {
		panic(fmt.Errorf("identity: %w", err))
	}
	return encodePEM(pemKey, der)
}

// CertPEM returns the certificate.
func (s *Self) CertPEM() []byte { return encodePEM(pemCert, s.cert) }

// NetworkCertPEM returns the certificate of the authority that signed
// [Self.CertPEM]: none for a key that signed its own.
func (s *Self) NetworkCertPEM() []byte {
	if s.networkCert == nil {
		return nil
	}
	return encodePEM(pemCert, s.networkCert)
}

// EncodePEM returns all of s but its set and revocations. It holds the private key.
func (s *Self) EncodePEM() []byte {
	return slices.Concat(encodePEM(pemNetwork, s.Network().bytes()), s.KeyPEM(), s.CertPEM(), s.NetworkCertPEM())
}

// DecodePEM is the inverse of [Self.EncodePEM].
func DecodePEM(text []byte) (*Self, error) {
	record, text := decodePEM(text, pemNetwork)
	keyDER, text := decodePEM(text, pemKey)
	cert, text := decodePEM(text, pemCert)
	networkCert, _ := decodePEM(text, pemCert)
	network, ok := networkOf(record)
	if !ok || keyDER == nil || cert == nil {
		return nil, errors.New("not a Holdfast key: want a network, a private key and a certificate, in PEM")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(keyDER)
	if err != nil {
		return nil, err
	}
	holder, err := readCert(cert, network)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok || idOf(key) != holder.ID {
		return nil, errors.New("the certificate is for another key")
	}
	return &Self{holder: holder, key: key, cert: cert, networkCert: networkCert, trust: NewTrust(network)}, nil
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// decodePEM returns the next block, or nil if that is not of the kind wanted.
func decodePEM(text []byte, kind string) (der, rest []byte) {
	block, rest := pem.Decode(text)
	if block == nil || block.Type != kind {
		return nil, rest
	}
	return block.Bytes, rest
}

// CertifyPEM is [Self.Issue] for a key that was made elsewhere. What it returns is no secret, and is for [Self.WithCertPEM].
func (s *Self) CertifyPEM(holder Holder) []byte {
	return slices.Concat(encodePEM(pemCert, s.certify(holder)), s.CertPEM())
}

// WithCertPEM returns the same key, in the role that the network has certified it for.
func (s *Self) WithCertPEM(text []byte) (*Self, error) {
	return DecodePEM(slices.Concat(encodePEM(pemNetwork, s.Network().bytes()), s.KeyPEM(), text))
}
