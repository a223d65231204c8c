package codec

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzBorrowedIsWhatWouldBeCopied(f *testing.F) {
	f.Add(MustMarshal([][]byte{nil, {}, {1}, bytes.Repeat([]byte{2}, 24), bytes.Repeat([]byte{3}, 256), bytes.Repeat([]byte{4}, 1<<16)}))
	f.Add(MustMarshal([]any{"text"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var copied [][]byte
		var borrowed []Borrowed
		copyErr, err := Unmarshal(data, &copied), Unmarshal(data, &borrowed)
		if err == nil && (copyErr != nil || !slices.EqualFunc(borrowed, copied, func(a Borrowed, b []byte) bool { return bytes.Equal(a, b) })) {
			t.Errorf("borrowed %x; copied %x, %v", borrowed, copied, copyErr)
		} else if err != nil && Unmarshal(data, &copied) == nil {
			t.Errorf("%x cannot be borrowed: %v", data, err)
		}
	})
}
