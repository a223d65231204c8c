package secrets

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

func tarOf(format tar.Format, members ...file) string {
	var b strings.Builder
	w := tar.NewWriter(&b)
	for _, m := range members {
		if err := w.WriteHeader(&tar.Header{Name: m.name, Size: int64(len(m.data)), Format: format}); err != nil {
			panic(err)
		}
		must(io.WriteString(w, m.data))
	}
	w.Close()
	return b.String()
}

// withChecksum makes a text's first block pass as a header.
func withChecksum(text string) string {
	b, sum := []byte(text), 0
	copy(b[148:], "        ")
	for _, c := range b[:blockSize] {
		sum += int(c)
	}
	copy(b[148:], fmt.Sprintf("%06o\x00", sum))
	return string(b)
}

// inSteps reads at most so many bytes at a time.
type inSteps struct {
	r    io.Reader
	step int
}

func (s inSteps) Read(p []byte) (int, error) { return s.r.Read(p[:min(len(p), s.step)]) }

func TestAStreamStopsBeforeTheFirstByteOfAKey(t *testing.T) {
	key, folder := armoured("PRIVATE KEY")+strings.Repeat("\n", 3000), strings.Repeat("long/", 25)
	for _, format := range []tar.Format{tar.FormatUSTAR, tar.FormatGNU, tar.FormatPAX} {
		before := []file{{folder + "empty", ""}, {"text", strings.Repeat("text\n", Window)}, {"binary", strings.Repeat("\x00", 700)}, {"block", strings.Repeat("a", blockSize)}}
		clean := tarOf(format, before...)
		for _, archive := range []string{tarOf(format, append(before, file{folder + "a", key})...), clean + tarOf(format, file{folder + "a", key})} {
			for _, step := range []int{1, 511, 513, 4096, 1 << 20} {
				got, err := io.ReadAll(NewSearch("").Reader(inSteps{strings.NewReader(archive), step}))
				if found, _ := errors.AsType[*Found](err); found == nil || found.Member != folder+"a" || !strings.HasPrefix(archive[:strings.Index(archive, key)], string(got)) {
					t.Errorf("%v in steps of %d: %d bytes, and %v", format, step, len(got), err)
				}
			}
		}
		if err := iotest.TestReader(NewSearch("").Reader(iotest.DataErrReader(strings.NewReader(clean))), []byte(clean)); err != nil {
			t.Errorf("%v: %.200v", format, err)
		}
	}
}

func TestAStreamThatBreaksOffGivesNoUndecidedByte(t *testing.T) {
	got, err := io.ReadAll(NewSearch("").Reader(io.MultiReader(strings.NewReader(hex64[:63]), iotest.ErrReader(io.ErrClosedPipe))))
	if len(got) > 0 || err != io.ErrClosedPipe {
		t.Errorf("it gave %q and %v", got, err)
	}
}

// hollow is a head, a run of zeros and a tail. It counts the bytes that are read.
type hollow struct {
	head, tail string
	zeros      int64
	read       int
}

func (h *hollow) ReadAt(p []byte, at int64) (int, error) {
	clear(p)
	h.read += len(p)
	copy(p, h.head[min(at, int64(len(h.head))):])
	if past := at - int64(len(h.head)) - h.zeros; past >= 0 {
		copy(p, h.tail[past:])
	}
	return len(p), nil
}

func TestAHugeMemberIsPassedOverUnread(t *testing.T) {
	for _, format := range []tar.Format{tar.FormatGNU, tar.FormatPAX} {
		var head strings.Builder
		const size = 1 << 40
		if err := tar.NewWriter(&head).WriteHeader(&tar.Header{Name: "state", Size: size, Format: format}); err != nil {
			t.Fatal(err)
		}
		h := &hollow{head: head.String(), zeros: size, tail: tarOf(format, file{"nodekey", hex64})}
		if err := NewSearch("").WriteFrom(h, int64(len(h.head)+len(h.tail))+size); !isFound(err) || h.read > Window {
			t.Errorf("%v: %v after %d bytes", format, err, h.read)
		}
	}
}

func TestMembersOfOtherTypesDoNotLoseTheSearchItsPlace(t *testing.T) {
	typed := func(flag byte, data string, extended byte) string {
		b := []byte(tarOf(tar.FormatGNU, file{"a", data}))
		b[156], b[482] = flag, extended
		return withChecksum(string(b[:len(b)-2*blockSize]))
	}
	data, moreMap := strings.Repeat("x", 600), strings.Repeat("0", 504)+strings.Repeat("\x00", 8)
	sparse := typed('S', data, 1)
	for what, member := range map[string]string{
		"a link with a size": typed('1', data, 0)[:blockSize], "a long target": typed('K', data, 0), "global records": typed('g', data, 0),
		"a list of names": typed('D', data, 0), "sparse": typed('S', data, 0), "very sparse": sparse[:blockSize] + moreMap + sparse[blockSize:],
		"a name in Latin-1": withChecksum("caf\xe9" + typed('0', data, 0)[4:]),
	} {
		if err := search(file{data: member + tarOf(tar.FormatGNU, file{"nodekey", hex64})}); !isFound(err) {
			t.Errorf("after %s: %v", what, err)
		}
	}
}

// FuzzEveryWayOfReadingAgrees takes any bytes, and so also shows that none make the search panic.
func FuzzEveryWayOfReadingAgrees(f *testing.F) {
	for _, key := range textKeys(f) {
		f.Add("", key[:min(len(key), 2000)], uint16(7))
	}
	for _, key := range binaryKeys() {
		f.Add(key.name, key.data[:min(len(key.data), 2000)], uint16(500))
	}
	for _, format := range []tar.Format{tar.FormatGNU, tar.FormatPAX} {
		f.Add("", tarOf(format, file{strings.Repeat("n", 200), "a"}, file{"nodekey", hex64}), uint16(100))
	}
	f.Add("", tarOf(0, file{"a.tar", tarOf(0, file{"a", "a"})}, file{"nodekey", hex64}), uint16(101))
	f.Fuzz(func(t *testing.T, name, data string, step uint16) {
		if step%2 == 0 && len(data) >= blockSize {
			data = withChecksum(data)
		}
		want := search(file{name, data})
		got, err := io.ReadAll(NewSearch(name).Reader(inSteps{strings.NewReader(data), int(step) + 1}))
		if !reflect.DeepEqual(err, want) || !strings.HasPrefix(data, string(got)) || (err == nil) != (len(got) == len(data)) && len(data) > 0 {
			t.Errorf("as a file: %v; as a stream: %d of %d bytes, and %v", want, len(got), len(data), err)
		}
	})
}

// FuzzAMemberIsJudgedAsAFile has archive/tar lay the members out.
func FuzzAMemberIsJudgedAsAFile(f *testing.F) {
	f.Add("a/nodekey", hex64, "other", true)
	f.Add(strings.Repeat("é", 90)+"/wallet.dat", "a", tarOf(0, file{"nodekey", hex64}), false)
	f.Add("a", strings.Repeat("\n", 600)+`{"priv_key":{}}`, "", false)
	f.Fuzz(func(t *testing.T, name, data, other string, isGNU bool) {
		if name = "data/" + strings.ReplaceAll(name, "\x00", ""); strings.HasSuffix(name, "/") {
			name += "a"
		}
		archive := tarOf(map[bool]tar.Format{true: tar.FormatGNU, false: tar.FormatPAX}[isGNU], file{"block", "\x00\x00" + other}, file{name, data})
		isTar := len(data) >= blockSize && beginsTar([]byte(data[:blockSize]))
		if alone, within := search(file{name, data}), search(file{data: archive}); isFound(alone) != isFound(within) && !isTar {
			t.Errorf("alone: %v; in a tar: %v", alone, within)
		}
	})
}

func BenchmarkStream(b *testing.B) {
	const size = 32 << 20
	tarOfMany := func(data string) string {
		members := make([]file, size/(len(data)+blockSize))
		for i := range members {
			members[i] = file{fmt.Sprintf("data/%06d", i), data}
		}
		return tarOf(tar.FormatGNU, members...)
	}
	for _, c := range []file{
		{"no-tar", strings.Repeat("\x01", size)},
		{"2MiB-members", tarOfMany(strings.Repeat("\x01", 2<<20))},
		{"4KiB-members", tarOfMany(strings.Repeat("\x01", 4<<10))},
		{"4KiB-JSON-members", tarOfMany(`{"txs":[` + strings.Repeat(`{"hash":"`+hex64+`","gas":21000},`, 47) + `0]}`)},
	} {
		b.Run(c.name, func(b *testing.B) {
			data, buffer := []byte(c.data), make([]byte, 512<<10)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				must(io.CopyBuffer(struct{ io.Writer }{io.Discard}, NewSearch("").Reader(bytes.NewReader(data)), buffer))
			}
		})
	}
}

func BenchmarkSmallFile(b *testing.B) {
	block := strings.NewReader(strings.Repeat("\x01", 100<<10))
	for b.Loop() {
		if err := NewSearch("blocks/1.dat").WriteFrom(block, block.Size()); err != nil {
			b.Fatal(err)
		}
	}
}
