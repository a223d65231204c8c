package api_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
)

func TestSourcesAreEncodedAsReflectionWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := rapid.SliceOfN(rapid.Make[api.Source](), 1, 300).Draw(t, "sources")
		if got, want := codec.MustMarshal(api.Sources(plain)), codec.MustMarshal(plain); !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}
