package erasure

import (
	"bytes"
	"testing"
)

func TestACodewordHasTheBlocksThatEncodeMakes(t *testing.T) {
	everyCode(t, func(t *testing.T, s stripe) {
		buf := bytes.Repeat([]byte{0xAA}, s.CodewordSize(len(s.data)))
		copy(buf, s.data)
		w := must(s.EncodeInPlace(buf, len(s.data)))
		for i, block := range s.blocks {
			if !bytes.Equal(w.AppendBlock(nil, i), block) {
				t.Errorf("block %d differs", i)
			}
		}
		if !w.IsSound() {
			t.Error("it is not sound")
		}
	})
}

func TestACodewordWithAnySymbolWrongIsNotSound(t *testing.T) {
	for _, c := range []Code{rs(3, 5), msr(4, 12, 7), laned(8, 24, 16), laned(1, 4, 2), laned(3, 7, 6), laned(6, 9, 6)} {
		buf := bytes.Repeat([]byte{0xAA}, c.CodewordSize(50))
		w := must(c.EncodeInPlace(buf, 50))
		for at := 0; at < len(buf); at += w.symbol {
			if buf[at]++; w.IsSound() {
				t.Errorf("%v: a wrong byte %d passes", c, at)
			}
			buf[at]--
		}
	}
}
