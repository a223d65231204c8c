package upload

import (
	"context"
	"errors"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A keeper has a file encoded again if the network's code has changed since the client last heard,
// or if the swarm seems to have the file under an earlier code. It is then not sent again.

// errRecode ends a store's offers under one code. The next is in [store.recodings].
var errRecode = errors.New("the file must be encoded again")

// runUnderAnyCode stores a file under some code, or under those that keepers then ask for.
func (s *store) runUnderAnyCode(ctx context.Context, code erasure.Code, r io.ReaderAt, size int64) (slot.ContentID, error) {
	for {
		cid, err := s.runUnder(ctx, code, r, size)
		if !errors.Is(err, errRecode) {
			return cid, err
		} else if s.options.version != nil && s.copiesLeft > 0 {
			// Its commit may have succeeded unheard, and under another root it would seem to have lost its number.
			return cid, rpc.Errorf(rpc.Unavailable, "the network changed its code while the version was being committed, which may have succeeded")
		}
		code, s.lastErr = s.recodings[s.files[0].entry], nil
		s.triedEarlierCode = s.triedEarlierCode || code != s.core.Trust().Set().Code
	}
}

// noteRecodings takes from a reply the codes under which its files are to be offered next. A keeper can name only
// those that the network's key has signed, and an earlier one only once. It can have no file sent under any but the newest.
func (s *store) noteRecodings(keeper rpc.Peer, reply api.OfferReply) error {
	if reply.Set != nil {
		_, _ = s.core.Trust().Adopt(reply.Set) // A false one changes nothing.
	}
	set, asked := s.core.Trust().Set(), reply.Codes
	s.recodings = map[slot.Entry]erasure.Code{}
	for i, outcome := range reply.Outcomes[:min(len(reply.Outcomes), len(s.files))] {
		entry, code := s.files[i].entry, set.Code
		if outcome == api.Recode && len(asked) > 0 {
			code, asked = asked[0], asked[1:]
		}
		switch {
		case outcome == api.Recode && code != entry.Code && s.mayTry(code):
			s.recodings[entry] = code
		case outcome == api.Ticketed && entry.Code != set.Code:
			s.recodings[entry], reply.Outcomes[i] = set.Code, api.Recode
		case outcome == api.Recode:
			return s.doubt(keeper, rpc.Errorf(rpc.Unavailable, "keeper %s wants the file encoded again for no reason", keeper.Addr))
		}
	}
	return nil
}

func (s *store) mayTry(code erasure.Code) bool {
	set := s.core.Trust().Set()
	return code == set.Code || set.HasHadCode(code) && !s.triedEarlierCode
}

// takeRecoding reports whether the batch that a file was in has been told to encode it again, and
// the file has yet to try that code.
func (s *store) takeRecoding(batch *store) bool {
	code, ok := batch.recodings[s.files[0].entry]
	s.recodings = batch.recodings
	return ok && s.mayTry(code)
}
