package secrets

import "io"

// Reader returns the bytes of r, each only once the search has cleared it. It fails with a [*Found] before the first byte of a secret.
func (s *Search) Reader(r io.Reader) io.Reader { return &reader{search: s, source: r} }

type reader struct {
	search *Search
	source io.Reader
	held   []byte // read, and not yet returned; the last of them are undecided
	err    error
}

func (r *reader) Read(p []byte) (int, error) {
	for len(p) > 0 {
		if cleared := len(r.held) - r.search.Undecided(); cleared > 0 && r.search.found == nil {
			n := copy(p, r.held[:cleared])
			r.held = r.held[n:]
			return n, nil
		} else if r.err != nil {
			return 0, r.err
		}
		// Bytes that follow held ones must be copied, so no more are read than it takes to decide.
		room := p
		if len(r.held) > 0 {
			room = p[:min(len(p), r.search.want-len(r.search.got))]
		}
		n := r.searchNext(room)
		if cleared := n - r.search.Undecided(); len(r.held) == 0 && cleared > 0 && r.search.found == nil {
			r.held = append(r.held, p[cleared:n]...)
			return cleared, nil
		}
		r.held = append(r.held, p[:n]...)
	}
	return 0, nil
}

func (r *reader) searchNext(p []byte) (n int) {
	n, r.err = r.source.Read(p)
	_, found := r.search.Write(p[:n])
	if r.err == io.EOF {
		found = r.search.End()
	}
	if found != nil {
		r.err = found
	}
	return n
}
