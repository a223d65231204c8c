package codec

import (
	"bytes"
	"encoding/hex"
	"testing"
)

type sample struct {
	Number int
	Key    [2]byte
	Rows   [][]byte `cbor:",omitempty"`
}

func TestWhatDecodes(t *testing.T) {
	const key, number = "634b6579", "664e756d626572"
	for _, c := range []struct {
		name, hex          string
		decodes, canonical bool
	}{
		{"our own", "a2" + key + "420102" + number + "07", true, true},
		{"fields out of order", "a2" + number + "07" + key + "420102", true, false},
		{"a padded number", "a2" + key + "420102" + number + "1807", true, false},
		{"a short key", "a2" + key + "4101" + number + "07", true, false},
		{"an unknown field", "a3" + "615800" + key + "420102" + number + "07", true, false},
		{"a field twice", "a2" + number + "07" + number + "08", false, false},
		{"bytes after the end", "a000", false, false},
		{"an open-ended map", "bfff", false, false},
		{"a tag", "d864a0", false, false},
		{"a length that is not there", "a1" + key + "5b0000ffffffffffff", false, false},
		{"too many rows", "a164526f7773" + "9a00020001" + hex.EncodeToString(bytes.Repeat([]byte{0x40}, MaxElements+1)), false, false},
	} {
		data, _ := hex.DecodeString(c.hex)
		if err := Unmarshal(data, new(sample)); (err == nil) != c.decodes {
			t.Errorf("%s: Unmarshal: %v", c.name, err)
		}
		if err := UnmarshalCanonical(data, new(sample)); (err == nil) != c.canonical {
			t.Errorf("%s: UnmarshalCanonical: %v", c.name, err)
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
