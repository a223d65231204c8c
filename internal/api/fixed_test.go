package api

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestBytesOfAFixedSizeDecodeOnlyAtThatSize(t *testing.T) {
	for _, v := range []any{
		new(identity.ID), new(identity.NetworkID), new(group.ID), new(slot.ContentID), new(slot.Hash), new(slot.Seed), new(Digest), new(Load),
	} {
		size := reflect.TypeOf(v).Elem().Len()
		for _, sent := range []int{0, size - 1, size, size + 1} {
			data := codec.MustMarshal(bytes.Repeat([]byte{7}, sent))
			if err := codec.Unmarshal(data, v); (err == nil) != (sent == size) || err == nil && !bytes.Equal(codec.MustMarshal(v), data) {
				t.Errorf("%d bytes into %T: %v", sent, v, err)
			}
		}
	}
}
