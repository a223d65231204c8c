package record

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func (set Spans) has(t Time) bool {
	return slices.ContainsFunc(set, func(s Span) bool { return s.From <= t && t < s.To })
}

func TestSpansAgreeWithCounting(t *testing.T) {
	span := rapid.Custom(func(t *rapid.T) Span {
		return Span{Time(rapid.IntRange(0, 20).Draw(t, "from")), Time(rapid.IntRange(0, 20).Draw(t, "to"))}
	})
	rapid.Check(t, func(t *rapid.T) {
		raw := rapid.SliceOfN(rapid.SliceOfN(span, 0, 4), 3, 3).Draw(t, "sets")
		a, b, c := Union(raw[0]...), Union(raw[1]...), Union(raw[2]...)
		s := span.Draw(t, "span")
		for at := range Time(21) {
			in := 0
			for _, set := range raw {
				if Spans(set).has(at) {
					in++
				}
			}
			if got := AtLeast(2, a, b, c).has(at); got != (in >= 2) {
				t.Fatalf("%d is in %d sets, but AtLeast says %v", at, in, got)
			}
			if got := s.Minus(a).has(at); got != (Spans{s}.has(at) && !Spans(raw[0]).has(at)) {
				t.Fatalf("Minus says %v of %d", got, at)
			}
		}
	})
}

func TestATornLineSpoilsNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	os.WriteFile(path, []byte(`{"Lies":[{"Host":"a"}]}`+"\n"+`{"Lies":[{"Ho`), 0o644)
	w, err := Append(path)
	if err != nil {
		t.Fatal(err)
	}
	w.Write(Record{Lies: []Lie{{Host: "b"}}})
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	r, torn, err := Read(path)
	if err != nil || torn != 1 || !slices.Equal(r.Lies, []Lie{{Host: "a"}, {Host: "b"}}) {
		t.Errorf("got %+v, %d torn, %v", r, torn, err)
	}
}

func TestTimeline(t *testing.T) {
	r := Record{Nodes: []Node{{Name: "a", Machine: "m1"}, {Name: "b", Machine: "m2"}}}
	if err := r.AddTimeline(strings.NewReader("keepers m1 # a comment\n\n1.5 - forgets m1 b\n")); err != nil {
		t.Fatal(err)
	}
	want := []Fault{{Span: Span{1.5e9, Forever}, Kind: "forgets", Effects: []Effect{Down, Unwatched, Forgets}, Nodes: []string{"a", "b", "keeper@m1"}}}
	if !reflect.DeepEqual(r.Faults, want) {
		t.Errorf("got %+v", r.Faults)
	}
	for _, bad := range []string{"1 2 down", "1 2 asleep m1", "1 2 down m9", "2 1 down m1", "noon 2 down m1"} {
		if r.AddTimeline(strings.NewReader(bad)) == nil {
			t.Errorf("took %q", bad)
		}
	}
}
