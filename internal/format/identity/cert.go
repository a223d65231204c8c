package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"time"
)

// KeeperDNSName is in every keeper's certificate, so that etcd, which knows
// nothing of roles, can tell keepers from operators.
const KeeperDNSName = "keeper.holdfast"

// maxCertSize is in bytes. Ours are about 350.
const maxCertSize = 2048

// certify returns holder's certificate, signed by signer in the role issuer.
// The subject's common name is the role, its unit the name, and its serial
// number an operator's quota or a keeper's first set.
func certify(holder Holder, issuer Role, signer ed25519.PrivateKey) []byte {
	cert := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(holder.ID[:8]),
		Subject:      subject(holder.Role, holder.Grant),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // "never", by RFC 5280
	}
	switch holder.Role {
	case Admin:
		cert.IsCA, cert.BasicConstraintsValid, cert.KeyUsage = true, true, x509.KeyUsageCertSign
	case Keeper:
		cert.DNSNames = []string{KeeperDNSName}
		cert.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	}
	parent := &x509.Certificate{Subject: subject(issuer, Grant{})}
	der, err := x509.CreateCertificate(rand.Reader, cert, parent, ed25519.PublicKey(holder.ID[:]), signer)
	if err != nil {
		panic(fmt.Errorf("identity: %w", err))
	}
	return der
}

func subject(role Role, grant Grant) pkix.Name {
	name := pkix.Name{CommonName: role.String()}
	if grant.Name != "" {
		name.OrganizationalUnit = []string{fmt.Sprintf("%.64s", string([]rune(grant.Name)))}
	}
	if role == Keeper && grant.FirstSet != 0 {
		name.SerialNumber = strconv.FormatUint(grant.FirstSet, 10)
	} else if role != Keeper && grant.Quota != 0 {
		name.SerialNumber = strconv.FormatInt(grant.Quota, 10)
	}
	return name
}

// readCert returns a certificate's holder. Any role but [Anyone] must bear the
// network's signature. Dates are ignored.
func readCert(der []byte, network Network) (Holder, error) {
	if len(der) > maxCertSize {
		return Holder{}, fmt.Errorf("certificate of %d bytes is too large", len(der))
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return Holder{}, err
	}
	id, err := KeyOf(cert)
	if err != nil {
		return Holder{}, err
	}
	role := slices.Index(roleNames[:], cert.Subject.CommonName)
	if role <= int(Anyone) {
		return Holder{ID: id}, nil
	}
	if !ed25519.Verify(network.Key[:], cert.RawTBSCertificate, cert.Signature) {
		return Holder{}, fmt.Errorf("%v %s was not certified by network %s", Role(role), id.Short(), network.Short())
	}
	grant, err := grantOf(Role(role), cert.Subject)
	return Holder{ID: id, Role: Role(role), Grant: grant}, err
}

func grantOf(role Role, name pkix.Name) (grant Grant, err error) {
	if len(name.OrganizationalUnit) > 0 {
		grant.Name = name.OrganizationalUnit[0]
	}
	if name.SerialNumber != "" && role == Keeper {
		grant.FirstSet, err = strconv.ParseUint(name.SerialNumber, 10, 64)
	} else if name.SerialNumber != "" {
		grant.Quota, err = strconv.ParseInt(name.SerialNumber, 10, 64)
	}
	return grant, err
}

// KeyOf returns the key that a certificate is for, and checks nothing else.
func KeyOf(cert *x509.Certificate) (ID, error) {
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok {
		return ID{}, errors.New("certificate is not for an Ed25519 key")
	}
	return ID(key), nil
}
