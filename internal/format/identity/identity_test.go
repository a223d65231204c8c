package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

type order struct{ Number int }
type advice struct{ Number int }

func (order) Purpose() string  { return "test order" }
func (advice) Purpose() string { return "test advice" }

func TestOnlyAKeepersSignatureOpens(t *testing.T) {
	admin := NewNetwork()
	keeper, trust := admin.Issue(Keeper, Grant{}), NewTrust(admin.Network())
	good := Sign(keeper, order{7})
	if got, err := good.Open(trust); err != nil || got.Number != 7 {
		t.Fatalf("got %v, %v", got, err)
	}

	impostor := NewAnyone(admin.Network())
	impostor.cert = certify(Holder{ID: impostor.ID(), Role: Keeper}, Admin, impostor.key)
	thief := NewAnyone(admin.Network())
	thief.cert = keeper.cert
	for name, signed := range map[string]Signed[order]{
		"a host":                   Sign(NewAnyone(admin.Network()), order{7}),
		"an operator":              Sign(admin.Issue(Operator, Grant{Name: "keeper"}), order{7}),
		"another network's keeper": Sign(NewNetwork().Issue(Keeper, Grant{}), order{7}),
		"a self-made keeper":       Sign(impostor, order{7}),
		"a borrowed certificate":   Sign(thief, order{7}),
		"another statement":        Signed[order](Sign(keeper, advice{7})),
		"another body":             {Body: Sign(keeper, order{8}).Body, Cert: good.Cert, Sig: good.Sig},
		"nothing":                  {},
	} {
		if _, err := signed.Open(trust); err == nil {
			t.Errorf("%s: opened", name)
		}
	}
}

// Lists of one length are ordered by their keys, and that order decides which of them add nothing.
func TestRevocation(t *testing.T) {
	t.Run("of a key that sorts first", func(t *testing.T) { testRevocation(t, 0x00, 2) })
	t.Run("of a key that sorts last", func(t *testing.T) { testRevocation(t, 0xff, 3) })
}

// testRevocation revokes a keeper whose ID has that first byte. Of three lists that overlap, it wants so many kept.
func testRevocation(t *testing.T, first byte, kept int) {
	admin := NewNetwork()
	keeper, trust := admin.Issue(Keeper, Grant{}), NewTrust(admin.Network())
	for keeper.ID()[0] != first {
		keeper = admin.Issue(Keeper, Grant{})
	}
	signed := Sign(keeper, order{})
	if _, err := signed.Open(trust); err != nil { // and so its certificate is remembered
		t.Fatal(err)
	}
	if _, err := trust.Revoke(Sign(keeper, Revocations{Keys: []ID{{1}}})); err == nil || trust.Revoked(ID{1}) {
		t.Error("a keeper revoked a key")
	}
	for i, step := range []struct {
		keys    []ID
		changed bool
		lists   int
	}{
		{[]ID{keeper.ID(), admin.ID()}, true, 1},
		{[]ID{keeper.ID()}, false, 1},
		{[]ID{{1}}, true, 2},
		{[]ID{{1}, {2}}, true, 2},
		{[]ID{{2}, keeper.ID()}, kept == 3, kept},
		{[]ID{{1}, {2}, keeper.ID(), admin.ID()}, true, 1},
		{[]ID{{1}, {2}}, false, 1},
	} {
		changed, err := trust.Revoke(Sign(admin, Revocations{Keys: step.keys}))
		if lists := len(trust.Revocations()); err != nil || changed != step.changed || lists != step.lists {
			t.Errorf("list %d: changed %v, %d held, %v", i, changed, lists, err)
		}
		if _, err := signed.Open(trust); !errors.Is(err, ErrRevoked) {
			t.Errorf("after list %d the keeper's order gives %v", i, err)
		}
	}
}

func TestNodesThatSwapTheirListsAgree(t *testing.T) {
	admin := NewNetwork()
	a, b := NewTrust(admin.Network()), NewTrust(admin.Network())
	list := func(keys ...ID) Signed[Revocations] { return Sign(admin, Revocations{Keys: keys}) }
	a.Revoke(list(ID{1}, ID{2}), list(ID{3}))
	b.Revoke(list(ID{4}), list(ID{2}, ID{1}))
	a.Revoke(b.Revocations()...)
	b.Revoke(a.Revocations()...)
	if !a.Revocations().Equal(b.Revocations()) || len(a.Revocations()) != 3 || !a.Revoked(ID{4}) || !b.Revoked(ID{3}) {
		t.Errorf("one has %d lists, and the other %d", len(a.Revocations()), len(b.Revocations()))
	}
}

func TestListsOfRevocationsAreBounded(t *testing.T) {
	admin := NewNetwork()
	trust := NewTrust(admin.Network())
	for i, fits := range []bool{true, false} {
		keys := make([]ID, MaxRevoked/len(ID{})/2)
		keys[0] = ID{1, byte(i)}
		if _, err := trust.Revoke(Sign(admin, Revocations{Keys: keys})); (err == nil) != fits || len(trust.Revocations()) != 1 || !trust.Revoked(keys[0]) {
			t.Errorf("list %d: %d held, %v", i, len(trust.Revocations()), err)
		}
	}
}

func TestKeysSurviveTheirFile(t *testing.T) {
	admin := NewNetwork()
	for _, self := range []*Self{admin, admin.Issue(Operator, Grant{Name: "Zoë", Quota: 1 << 50}), admin.Issue(Keeper, Grant{FirstSet: 7}), NewAnyone(admin.Network())} {
		got, err := DecodePEM(self.EncodePEM())
		if err != nil || got.holder != self.holder || !bytes.Equal(got.EncodePEM(), self.EncodePEM()) {
			t.Errorf("%v: got %+v, %v", self.Role(), got, err)
		}
	}
	mixed := *admin.Issue(Keeper, Grant{})
	mixed.key = admin.key
	if _, err := DecodePEM(mixed.EncodePEM()); err == nil {
		t.Error("decoded a key with another's certificate")
	}
}

// etcd checks certificates with the standard library, not with [Trust].
func TestOnlyKeepersBearTheKeepersName(t *testing.T) {
	admin := NewNetwork()
	for _, role := range []Role{Keeper, Operator} {
		self, roots := admin.Issue(role, Grant{Name: KeeperDNSName}), x509.NewCertPool()
		roots.AppendCertsFromPEM(self.NetworkCertPEM())
		cert, _ := x509.ParseCertificate(self.cert)
		_, err := cert.Verify(x509.VerifyOptions{Roots: roots, DNSName: KeeperDNSName})
		if want := role == Keeper; (err == nil) != want || (cert.Subject.CommonName == "keeper") != want {
			t.Errorf("%v is named %v: %v", role, cert.Subject, err)
		}
	}
}

func TestRankSpreadsKeysAndMovesFew(t *testing.T) {
	ids := make([]ID, 8)
	for i := range ids {
		ids[i] = idOf(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize)))
	}
	const keys = 16000
	firsts := map[ID]int{}
	for i := range uint32(keys) {
		key := binary.BigEndian.AppendUint32(nil, i)
		ranked := Rank(key, ids)
		firsts[ranked[0]]++
		rest := slices.DeleteFunc(slices.Clone(ranked), func(id ID) bool { return id == ids[0] })
		if First(key, ids) != ranked[0] || !slices.Equal(Rank(key, ids[1:]), rest) {
			t.Fatalf("key %x: the order depends on who else is there", key)
		}
	}
	for _, id := range ids {
		if even := keys / len(ids); firsts[id] < even*9/10 || firsts[id] > even*11/10 {
			t.Errorf("%s is first for %d of %d keys", id.Short(), firsts[id], keys)
		}
	}
}

// fixedKeeper is the same in every fuzzing process.
func fixedKeeper() *Self {
	network := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	holder := Holder{ID: idOf(key), Role: Keeper}
	return &Self{holder: holder, key: key, cert: certify(holder, Admin, network), trust: NewTrust(Network{Key: idOf(network)})}
}

func FuzzOpen(f *testing.F) {
	keeper := fixedKeeper()
	good := Sign(keeper, order{7})
	f.Add(good.Body, good.Cert, good.Sig)
	f.Fuzz(func(t *testing.T, body, cert, sig []byte) {
		if got, err := (Signed[order]{Body: body, Cert: cert, Sig: sig}).Open(keeper.trust); err == nil && got.Number != 7 {
			t.Errorf("opened a forgery: %v", got)
		}
	})
}

func FuzzDecodePEM(f *testing.F) {
	f.Add(fixedKeeper().EncodePEM())
	f.Fuzz(func(t *testing.T, text []byte) {
		if self, err := DecodePEM(text); err == nil {
			if again, err := DecodePEM(self.EncodePEM()); err != nil || again.holder != self.holder {
				t.Errorf("does not decode again: %v", err)
			}
		}
	})
}

func TestCopiesOfAListAreNotCheckedAgain(t *testing.T) {
	admin := NewNetwork()
	trust, list := NewTrust(admin.Network()), Sign(admin, Revocations{Keys: []ID{{1}}})
	unsigned := list
	unsigned.Sig = nil
	if _, err := trust.Revoke(unsigned, list); err == nil {
		t.Error("a list with no signature was taken")
	}
	for range 2 { // first as new, and then as held
		if _, err := trust.Revoke(list, unsigned); err != nil || trust.Revocations()[0].Sig == nil {
			t.Errorf("holds %v (%v)", trust.Revocations(), err)
		}
	}
}
