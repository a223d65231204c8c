package codec

import (
	"bytes"
	"encoding/hex"
	"testing"
)

type sample struct {
	Number int      `cbor:"1,keyasint"`
	Key    [2]byte  `cbor:"2,keyasint"`
	Rows   [][]byte `cbor:"3,keyasint,omitempty"`
	Inner  []sample `cbor:"4,keyasint,omitempty"`
	Needed int      `cbor:"-1,keyasint,omitempty"`
}

func TestWhatDecodes(t *testing.T) {
	const number, key = "0107", "02420102"
	for _, c := range []struct {
		name, hex string
		decodes   bool
	}{
		{"our own", "a2" + number + key, true},
		{"fields out of order", "a2" + key + number, true},
		{"an unknown field", "a3" + number + key + "1863" + "8220f93c00", true},
		{"a required field that is known", "a2" + number + "2005", true},
		{"a required field that is unknown", "a2" + number + "2105", false},
		{"one of each", "a3" + number + "2005" + "2105", false},
		{"an unknown required field deep inside", "a2" + number + "0481a12105", false},
		{"bytes that look like one", "a2" + number + "038143a12105", true},
		{"a field twice", "a2" + number + "0108", false},
		{"bytes after the end", "a000", false},
		{"an open-ended map", "bfff", false},
		{"a tag", "d864a0", false},
		{"a length that is not there", "a102" + "5b0000ffffffffffff", false},
		{"too many rows", "a103" + "9a00020001" + hex.EncodeToString(bytes.Repeat([]byte{0x40}, MaxElements+1)), false},
	} {
		data, _ := hex.DecodeString(c.hex)
		var got sample
		if err := Unmarshal(data, &got); (err == nil) != c.decodes || err == nil && got.Number != 7 {
			t.Errorf("%s: %+v, %v", c.name, got, err)
		}
	}
}

func TestValuesDoNotShareTheInput(t *testing.T) {
	data := MustMarshal(sample{Rows: [][]byte{[]byte("row")}})
	var got sample
	err := Unmarshal(data, &got)
	clear(data)
	if err != nil || string(got.Rows[0]) != "row" {
		t.Errorf("got %v, %v", got, err)
	}
}
