package client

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

// maxEncodings allows for a stale code, the newest, an earlier one, and the newest again.
const maxEncodings = 4

// errRecode ends a store's offers under one code. The next is in [store.recodings].
var errRecode = errors.New("the file must be encoded again")

// runUnderAnyCode stores a file under some code, or under those that keepers then ask for.
func (s *store) runUnderAnyCode(ctx context.Context, code erasure.Code, r io.ReaderAt, size int64) (ContentID, error) {
	for range maxEncodings {
		cid, err := s.runUnder(ctx, code, r, size)
		if !errors.Is(err, errRecode) {
			return cid, err
		}
		code, s.lastErr = s.recodings[s.files[0].entry], nil
		s.triedEarlierCode = s.triedEarlierCode || code != s.client.trust().Set().Code
	}
	return ContentID{}, rpc.Errorf(Unavailable, "the keepers do not agree on the network's code; try again")
}

// noteRecodings takes from a reply the codes under which its files are to be offered next. A keeper can
// name only those that the network's key has signed, and can have no file sent under any but the newest.
func (s *store) noteRecodings(reply api.OfferReply) {
	if reply.Set != nil {
		_, _ = s.client.trust().Adopt(reply.Set) // A false one changes nothing.
	}
	set, asked := s.client.trust().Set(), reply.Codes
	s.recodings = map[slot.Entry]erasure.Code{}
	for i, outcome := range reply.Outcomes[:min(len(reply.Outcomes), len(s.files))] {
		switch entry := s.files[i].entry; {
		case outcome == api.Recode && len(asked) > 0 && set.HasHadCode(asked[0]):
			s.recodings[entry], asked = asked[0], asked[1:]
		case outcome == api.Recode, outcome == api.Ticketed && entry.Code != set.Code:
			s.recodings[entry], reply.Outcomes[i] = set.Code, api.Recode
		}
	}
}

// takeRecoding reports whether the batch that a file was in has been told to encode it again, and
// the file has yet to try that code.
func (s *store) takeRecoding(batch *store) bool {
	code, ok := batch.recodings[s.files[0].entry]
	s.recodings = batch.recodings
	return ok && (code == s.client.trust().Set().Code || !s.triedEarlierCode)
}
