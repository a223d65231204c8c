package secrets

import "io"

// Reader returns the bytes of r, each only once the search has cleared it. It fails with a [*Found] before the first byte of a secret.
func (s *Search) Reader(r io.Reader) io.Reader { return &reader{search: s, source: r} }

type reader struct {
	search *Search
	source io.Reader
	held   []byte // read, and not yet returned; the last of them are undecided
	given  int64  // bytes that have been returned
	err    error
}

// pageSize is what long reads end on. A caller that writes them to a file would otherwise write each page at a seam twice.
const pageSize = 4096

func (r *reader) Read(p []byte) (int, error) {
	n, err := r.read(p)
	r.given += int64(n)
	return n, err
}

func (r *reader) read(p []byte) (int, error) {
	for len(p) > 0 {
		isFew := len(r.held) < min(len(p), pageSize+Seam)
		if cleared := r.clearedOf(len(r.held)); cleared > 0 && (!isFew || r.err != nil) {
			n := copy(p, r.held[:cleared])
			r.held = r.held[n:]
			return n, nil
		} else if r.err != nil {
			return 0, r.err
		} else if !isFew {
			// Bytes that follow these must be copied, so no more are read than it takes to decide.
			n := r.searchNext(p[:min(len(p), max(r.search.want-len(r.search.got), Seam))])
			r.held = append(r.held, p[:n]...)
			continue
		}
		n := copy(p, r.held)
		n += r.searchNext(p[n:])
		cleared := r.clearedOf(n)
		if cleared > pageSize {
			cleared -= int((r.given + int64(cleared)) % pageSize)
		}
		if r.held = append(r.held[:0], p[cleared:n]...); cleared > 0 {
			return cleared, nil
		}
	}
	return 0, nil
}

// clearedOf returns how many of the last n bytes that were searched may be published.
func (r *reader) clearedOf(n int) int {
	if r.search.found != nil {
		return 0
	}
	return max(n-r.search.Undecided(), 0)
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
