package terms_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// cutAt uploads some bytes as pieces that end at the offsets given, and one more.
func cutAt(s *rig.Swarm, data []byte, term client.Term, ends ...int) client.Content {
	var pieces []client.Content
	from := 0
	for _, to := range append(ends, len(data)) {
		pieces, from = append(pieces, uploadTwin(s, data[from:to], term)), to
	}
	return client.Join(pieces...)
}

func writeAt(s *rig.Swarm, content client.Content) error {
	_, err := s.Apply(s.OpenName("n"), client.Change{Object: client.Object{Key: "f", Content: content}, Temporary: true})
	return err
}

func wantPath(s *rig.Swarm, data []byte, temporary bool) {
	s.Helper()
	var got bytes.Buffer
	content := contentAt(s, "n", "f")
	s.Must(s.Client.CopyContent(s.Context(), content, &got, 0, content.Size()))
	if content.IsTemporary() != temporary || !bytes.Equal(got.Bytes(), data) {
		s.Errorf("the path is temporary: %v; it has the bytes: %v", content.IsTemporary(), bytes.Equal(got.Bytes(), data))
	}
}

func TestAWriteGivesAPermanentKeyATermOnlyWithOtherBytes(t *testing.T) {
	for name, c := range map[string]struct {
		size     int
		old, new []int
	}{
		"packed":          {size: 100},
		"whole":           {size: 200 << 10},
		"old in pieces":   {300 << 10, []int{150 << 10}, nil},
		"new in pieces":   {300 << 10, nil, []int{150 << 10}},
		"cut differently": {300 << 10, []int{100}, []int{150 << 10}},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarmForTwins(t), rig.Random(c.size)
			s.Must(writeAt(s, cutAt(s, data, 0, c.old...)))
			s.Must(writeAt(s, cutAt(s, data, twinTerm, c.new...)))
			wantPath(s, data, false)
			data[len(data)-1]++
			s.Must(writeAt(s, cutAt(s, data, twinTerm, c.new...)))
			wantPath(s, data, true)
		})
	}
}

func TestAPermanentPathThatFailsItsProofGetsNoTerm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarmForTwins(t), rig.Random(200<<10)
		old := uploadTwin(s, data, 0)
		s.Must(writeAt(s, old))
		s.SpoilSlots(s.Whereabouts(rig.File{Cid: old.Sum()}).Locations[0].Place.Entry)
		time.Sleep(2 * time.Duration(s.Deadline))
		if err := writeAt(s, uploadTwin(s, data, twinTerm)); client.CodeOf(err) != client.Unavailable || contentAt(s, "n", "f").IsTemporary() {
			t.Errorf("a write with a term gave %v", err)
		}
		publishTwin(s, &bulk.Store{Term: twinTerm}, data, false) // It has the file, so it stores that for good.
		wantPath(s, data, false)
	})
}

// atEnd is an empty reader that calls a function.
type atEnd func()

func (f atEnd) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestAPipeWithATermLeavesAPermanentPath(t *testing.T) {
	for name, meanwhile := range map[string]bool{"in pieces": false, "stored meanwhile": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarmForTwins(t), rig.Random(300<<10)
			old, stdin := uploadTwin(s, data, 0), io.Reader(bytes.NewReader(data))
			if meanwhile {
				stdin = io.MultiReader(stdin, atEnd(func() { s.Must(writeAt(s, old)) }))
			} else {
				s.Must(writeAt(s, cutAt(s, data, 0, 150<<10)))
			}
			var result bulk.Result
			job := &bulk.Store{Sink: s.Client, Term: twinTerm, Stdin: stdin, Report: func(r bulk.Result) error { result = r; return nil }}
			_, err := job.Publish(t.Context(), s.Client, s.OpenName("n"), "f", []string{bulk.Stdin})
			s.Must(err)
			if s.Must(result.Err); result.Term.IsTemporary() {
				t.Errorf("it is reported to end at %v", result.Ends)
			}
			wantPath(s, data, false)
		})
	}
}
