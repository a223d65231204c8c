package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"

	"github.com/zeebo/blake3"
)

func TestANetworksIDIsTheHashOfBothKeys(t *testing.T) {
	network := Network{Key: ID{0: 1, 31: 2}, Recovery: ID{0: 3, 31: 4}}
	record := [64]byte{0: 1, 31: 2, 32: 3, 63: 4}
	if want := blake3.Sum256(append([]byte("holdfast network v1"), record[:]...)); network.ID() != want {
		t.Errorf("the ID is %v, want %x", network.ID(), want)
	}
}

func TestASignatureCountsInItsOwnNetworkOnly(t *testing.T) {
	admin := NewNetwork()
	keeper := admin.Issue(Keeper, Grant{})
	label, set, bare := Sign(keeper, order{7}), setOf(admin, 1, keeper), Signature(keeper, order{7})
	sameKey := Network{Key: admin.ID(), Recovery: ID{1}}
	for network, want := range map[Network]bool{admin.Network(): true, sameKey: false} {
		_, labelErr := label.Open(NewTrust(network))
		_, setErr := set.Open(network)
		if passes := IsSignature(bare, network, keeper.ID(), order{7}); passes != want || (labelErr == nil) != want || (setErr == nil) != want {
			t.Errorf("want all to pass: %t; got %t, %v, %v", want, passes, labelErr, setErr)
		}
	}
}

func TestTheRecoveryKeyIsTheOneThatTheNetworkNames(t *testing.T) {
	admin, text := NewNetworkKeys()
	record, text := decodePEM(text, pemNetwork)
	der, _ := decodePEM(text, pemKey)
	key, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		t.Fatal(err)
	}
	network, _ := networkOf(record)
	if id := idOf(key.(ed25519.PrivateKey)); network != admin.Network() || id != network.Recovery || id == network.Key {
		t.Errorf("the file has key %v of network %+v", id, network)
	}
}
