package slot

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func FuzzParseContentID(f *testing.F) {
	f.Add(sampleFile().CID.String())
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseContentID(text); err == nil && must(ParseContentID(id.String())) != id {
			t.Errorf("%q does not come back", text)
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	for _, slot := range samples(f, "slots") {
		f.Add(slot[headAt:rootsAt])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := DecodeEntry(b)
		if err != nil {
			return
		}
		l := e.Layout()
		if !bytes.Equal(e.Append(nil), b) || l.Body()*int64(e.Code.K) < e.Size || l.Span() < l.Head()+l.Body() || ProofSize(e) > 40<<10 {
			t.Errorf("%+v has another encoding, or an absurd layout", e)
		}
	})
}

func FuzzReadHead(f *testing.F) {
	h := vectorFile(rs(2, 4), 600_000).Head
	good := h.Encode()
	f.Add(good)
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := ReadHead(bytes.NewReader(b), h.Entry); (err == nil) != bytes.HasPrefix(b, good) {
			t.Errorf("wrong verdict: %v", err)
		}
	})
}

func FuzzOpenVersion(f *testing.F) {
	network, good := frozenNetwork(), must(must(Open(shelved(samples(f, "slots")["good-version.bin"]), shelfStart)).Head())
	f.Add(good.Tree)
	f.Add(good.Tree[1:])
	f.Fuzz(func(t *testing.T, tree []byte) {
		if _, err := (Head{good.Entry, good.Roots, tree}).OpenVersion(network); (err == nil) != bytes.Equal(tree, good.Tree) {
			t.Errorf("wrong verdict: %v", err)
		}
	})
}

func FuzzOpen(f *testing.F) {
	for _, slot := range samples(f, "slots") {
		f.Add(slot)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := Open(shelved(b), shelfStart)
		if err == nil {
			_, proofErr := s.Prove(vectorSeed, 0)
			streamErr := s.WriteProved(io.Discard, 0, s.Entry.Layout().Stripes())
			if err = s.Verify(); err == nil {
				err = errors.Join(proofErr, streamErr)
				if err != nil {
					t.Errorf("passed the scrub, and then: %v", err)
				}
			}
		}
		if err != nil && !isLoss(err) {
			t.Errorf("not a verdict: %v", err)
		}
	})
}

func FuzzCheck(f *testing.F) {
	sample := vectorFile(rs(2, 4), 600_000)
	good := must(must(Open(sample.shelve(f, 1), shelfStart)).Prove(vectorSeed, 0))
	f.Add(good)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if err := Check(sample.Entry, 1, vectorSeed, 0, proof); (err == nil) != bytes.Equal(proof, good) {
			t.Errorf("wrong verdict: %v", err)
		}
	})
}

func FuzzAbridgedRoots(f *testing.F) {
	sample := vectorFile(rs(2, 4), 600_000)
	full := must(must(Open(sample.shelve(f, 1), shelfStart)).Prove(vectorSeed, 0))
	good := func(form Form) []byte { return Abridge(form, sample.Entry, 1, vectorSeed, 0, full) }
	for _, form := range abridgedForms {
		f.Add(good(form))
		f.Add(good(form)[:len(good(form))-1])
	}
	f.Add(sample.Roots[1][:])
	f.Fuzz(func(t *testing.T, proof []byte) {
		for _, form := range abridgedForms {
			roots, err := AbridgedRoots(form, 1, vectorSeed, []Abridged{{&sample.Entry, 0, proof}})
			if passed := err == nil && (form == WithHead || roots[0] == sample.Roots[1]); passed != bytes.Equal(proof, good(form)) {
				t.Errorf("wrong verdict in form %d: %v", form, err)
			}
		}
	})
}

func FuzzProvedReader(f *testing.F) {
	sample := vectorFile(rs(20, 21), 300_000) // Two blocks, which share a leaf.
	var good bytes.Buffer
	must(Open(sample.shelve(f, 20), shelfStart)).WriteProved(&good, 0, 2)
	f.Add(good.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := NewProvedReader(bytes.NewReader(stream), sample.Head, 20, 0, 2)
		for i := range int64(2) {
			start, end := sample.Layout().BodyRange(i, i+1)
			if block, err := r.Next(nil); err == io.EOF || err == nil && !bytes.Equal(block, sample.bodies[20][start:end]) {
				t.Errorf("block %d is wrong or missing, with error %v", i, err)
			}
		}
	})
}
