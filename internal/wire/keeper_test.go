package wire_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestSourcesAreEncodedAsReflectionWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := rapid.SliceOfN(rapid.Make[wire.Source](), 1, 300).Draw(t, "sources")
		if got, want := codec.MustMarshal(wire.Sources(plain)), codec.MustMarshal(plain); !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}
