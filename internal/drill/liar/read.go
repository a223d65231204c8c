package liar

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// plainPiece is the least that a spoiled piece must have to count as a lie
	// told. A shorter one may be all padding, which no reader looks at.
	plainPiece = 512
	dripEvery  = 100 * time.Millisecond
)

// download lies about a whole reply to a read, as if it were one message.
func (h *Host) download(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
	if h.league() == nil {
		return h.read(ctx, from, req, w)
	}
	reply, err := respond(ctx, h.league(), api.ReadShelf.Path, req, func() ([]byte, error) {
		var whole bytes.Buffer
		err := h.read(ctx, from, req, &whole)
		return whole.Bytes(), err
	}, nil)
	if err == nil {
		_, err = w.Write(reply)
	}
	return err
}

func (h *Host) read(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
	req.Permit = h.passOn(req.Permit, h.as(from))
	reply, err := api.ReadShelf.Do(h.dawdle(ctx, from), h.as(from), h.real, req)
	if err != nil {
		return err
	}
	defer reply.Close()
	switch vice := h.viceFor(req.Shelf.Group); {
	case vice == Garble, vice == Sabotage && req.Form == api.Shares:
		plain, err := garble(w, reply)
		if plain && err == nil && ctx.Err() == nil {
			h.told(vice, req.Shelf.Group)
		}
		return err
	case vice == Trickle:
		h.told(vice, req.Shelf.Group)
		return trickle(ctx, w, reply)
	}
	_, err = io.Copy(w, reply)
	return err
}

// passOn returns a caller's permit, if it has one, signed anew for the client that stands in for it.
func (h *Host) passOn(signed *api.SignedPermit, as *rpc.Client) *api.SignedPermit {
	keeper := slices.IndexFunc(h.config.Callers, func(key *identity.Self) bool { return key.Role() == identity.Keeper })
	if signed == nil || keeper < 0 {
		return signed
	}
	permit, _ := signed.Peek() // The real host refuses one that is malformed.
	permit.Holder = as.Self().ID()
	return new(identity.Sign(h.config.Callers[keeper], permit))
}

// garble keeps the framing of a reply, and spoils every piece in it.
func garble(w io.Writer, reply io.Reader) (plain bool, err error) {
	if _, err := io.CopyN(w, reply, int64(len(api.Load{}))); err != nil {
		return false, err
	}
	for {
		var length [4]byte
		if _, err := io.ReadFull(reply, length[:]); err == io.EOF {
			return plain, nil
		} else if err != nil {
			return plain, err
		}
		piece := make([]byte, binary.BigEndian.Uint32(length[:]))
		if _, err := io.ReadFull(reply, piece); err != nil {
			return plain, err
		}
		spoil(piece)
		plain = plain || len(piece) >= plainPiece
		if _, err := w.Write(append(length[:], piece...)); err != nil {
			return plain, err
		}
	}
}

func trickle(ctx context.Context, w io.Writer, reply io.Reader) error {
	for {
		if _, err := io.CopyN(w, reply, 1); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := w.(interface{ Flush() error }).Flush(); err != nil {
			return err
		}
		if err := load.Sleep(ctx, dripEvery); err != nil {
			return err
		}
	}
}
