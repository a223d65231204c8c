package slot

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

func encodeVersion(signer *identity.Self, label string, number uint64, data []byte) (f file, err error) {
	f = file{data: data, bodies: make([][]byte, 4)}
	v := VersionStatement{Owner: signer.ID(), Label: label, Number: number}
	f.Head, err = EncodeVersion(signer, v, rs(2, 4), bytes.NewReader(data), int64(len(data)), AsBlocks(rs(2, 4), f.collect))
	return f, err
}

func TestEachSlotOfAVersionCarriesItsSignature(t *testing.T) {
	signer, label := identity.NewNetwork(), strings.Repeat("a", MaxLabel)
	for _, size := range []int{1, stripeSize, 17*stripeSize + 1} {
		f := must(encodeVersion(signer, label, math.MaxUint32, randomBytes(size)))
		stored := must(Open(f.shelve(t, 2), shelfStart))
		v, err := must(stored.Head()).OpenVersion(signer.Network())
		if err != nil || v.Label != label || v.Signer != signer.ID() || v.NameID() != stored.Entry.NameID() {
			t.Errorf("%d bytes: %+v, %v", size, v, err)
		}
		if err := errors.Join(stored.Verify(), f.checkAll(f.Entry), Check(f.Entry, 2, Seed{}, 0, must(stored.Prove(Seed{}, 0)))); err != nil {
			t.Errorf("%d bytes: %v", size, err)
		}
		if f.data[size-1]++; !errors.Is(f.checkAll(f.Entry), ErrNotContent) {
			t.Errorf("%d bytes passed with one changed", size)
		}
	}
	for _, label := range []string{label + "a", "\xff"} {
		if _, err := encodeVersion(signer, label, 1, []byte{1}); err == nil {
			t.Errorf("the label %q was taken", label)
		}
	}
}

func TestNobodyElseCanMakeAVersion(t *testing.T) {
	signer := identity.NewNetwork()
	for name, change := range map[string]func(h *Head){
		"the next number": func(h *Head) { h.CID, h.Param = ContentID(maskWithNumber(h.NameID(), 8)), 8 },
		"another name":    func(h *Head) { h.CID[0]++ },
		"another size":    func(h *Head) { h.Size-- },
		"another kind":    func(h *Head) { h.Kind = Part },
		"other bytes":     func(h *Head) { h.Tree[0]++ },
		"other slots":     func(h *Head) { h.Roots[3][0]++ },
		"a bad signature": func(h *Head) { h.Tree[32]++ },
		"a long length":   func(h *Head) { h.Tree[32+65] = 2 },
		"other padding":   func(h *Head) { h.Tree[len(h.Tree)-1]++ },
		"no tree":         func(h *Head) { h.Tree = nil },
	} {
		h := must(encodeVersion(signer, "blocks", 7, randomBytes(100))).Head
		change(&h)
		h.Root = h.rootWithTree(h.Tree)
		if _, err := h.OpenVersion(signer.Network()); err != ErrUnsigned {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if _, err := must(encodeVersion(signer, "blocks", 7, []byte{1})).OpenVersion(identity.NewNetwork().Network()); err != ErrUnsigned {
		t.Errorf("in another network: %v", err)
	}
}

func TestAVersionWithTheFieldsOfALaterReleaseOpens(t *testing.T) {
	signer := identity.NewNetwork()
	h := must(encodeVersion(signer, "blocks", 7, []byte{1})).Head
	want := must(h.OpenVersion(signer.Network()))
	later := encodedStatement(codec.MustMarshal(map[int]any{1: want.Owner, 2: want.Label, 3: want.Number, 4: want.Root, 5: want.Signer, 20: "new"}))
	copy(h.Tree[32:], slices.Concat(identity.Signature(signer, later), []byte{byte(len(later)), 0}, later))
	if got, err := h.OpenVersion(signer.Network()); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}

func frozenNetwork() (network identity.Network) {
	err := network.UnmarshalText(bytes.TrimSpace(must(os.ReadFile("testdata/network.txt"))))
	return must(network, err)
}

// This reads the frozen slot as docs/format.md says to, and as the product does.
func TestTheFrozenVersion(t *testing.T) {
	network := frozenNetwork()
	b := samples(t, "slots")["good-version.bin"]
	v := must(must(must(Open(shelved(b), shelfStart)).Head()).OpenVersion(network))

	claim, roots, node, block := b[81:][:49], b[162:][:4*32], b[290:][:32], b[322:][:512]
	id, mask := plainHash([]byte("holdfast name v1"), v.Owner[:], []byte("blocks")), plainHash([]byte("holdfast number v1\x07\x00\x00\x00"))
	for i := range id {
		id[i] ^= mask[i]
	}
	networkID := network.ID()
	message := slices.Concat([]byte("holdfast version v1\x00"), networkID[:], block[66:][:le.Uint16(block[64:])])
	switch {
	case claim[0] != 'V' || le.Uint32(claim[9:]) != 2500 || le.Uint32(claim[13:]) != 7 || !bytes.Equal(claim[17:], id):
		t.Errorf("the claim is %x", claim)
	case !bytes.Equal(v.Root[:], plainHash([]byte("holdfast root v1"), claim, plainHash(roots), plainHash(node, make([]byte, 512)))):
		t.Error("the signed root is another")
	case !ed25519.Verify(v.Signer[:], message, block[:64]):
		t.Error("the signature is of other bytes")
	}
}

func TestTheLongestStatementFitsItsBlock(t *testing.T) {
	admin := identity.NewNetwork()
	successor := admin.Issue(identity.Operator, identity.Grant{})
	v := Name{Owner: identity.ID{1}, Label: strings.Repeat("a", MaxLabel)}.Version(math.MaxUint32)
	v.Parent, v.Nonce = VersionRef{math.MaxUint32 - 1, Hash{1}}, math.MaxUint64
	v.Succession = identity.PassNames(admin, v.Owner, successor.ID()).Signature
	h := must(EncodeVersion(successor, v, must(erasure.NewCode(erasure.ReedSolomon, 2, 4)), strings.NewReader("x"), 1, (*EncodedStripe).Check))
	if got, err := h.OpenOwnedVersion(admin.Network()); err != nil || got.Parent != v.Parent {
		t.Errorf("got %+v, %v", got, err)
	}
}
