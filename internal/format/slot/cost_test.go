package slot_test

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// targetFileSize is quantile q of the target's mix: a power law from 64 KiB to 4 GiB, with a mean of 33 MB.
func targetFileSize(q float64) int64 {
	const exponent = -0.4039
	least, most := math.Pow(64<<10, exponent), math.Pow(4<<30, exponent)
	return int64(math.Pow(least-q*(least-most), 1/exponent))
}

// seekCounter is a blank disk. A seek is a read of a new block that goes back, or skips over 128 KiB.
type seekCounter struct {
	read  map[int64]bool
	last  int64
	seeks int
}

func (d *seekCounter) ReadAt(p []byte, at int64) (int, error) {
	for block := at / slot.Align; block*slot.Align < at+int64(len(p)); block++ {
		if !d.read[block] {
			if len(d.read) == 0 || block < d.last || (block-d.last-1)*slot.Align > 128<<10 {
				d.seeks++
			}
			d.read[block], d.last = true, block
		}
	}
	return len(p), nil
}

// targetShelves deals some files of the target's mix out to shelves, 60 to each.
func targetShelves(code erasure.Code, files int) []group.List {
	shelves := make([]group.List, files/60)
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(files) {
		shelf := &shelves[i%len(shelves)]
		for left := targetFileSize((float64(i) + 0.5) / float64(files)); left > 0; left -= slot.DefaultPartSize {
			place := group.Place{Entry: slot.Entry{Code: code, Size: min(left, slot.DefaultPartSize)}}
			if len(*shelf) > 0 {
				place.Offset = (*shelf)[len(*shelf)-1].End()
			}
			*shelf = append(*shelf, place)
		}
	}
	return shelves
}

// countingConn counts the bytes that pass, both ways.
type countingConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countingConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// At the limits, proofs take 29 of the 32 Gbit/s that the target's keepers have, and 55 seeks a second on each host.
// The bytes are all that a connection carries for challenges and answers, with the packing list's proof, HTTP and TLS.
func TestWhatAProofCostsAtTheTarget(t *testing.T) {
	const files = 60 * 40 * slot.HeadEvery
	code, _ := erasure.NewCode(erasure.Lanes, 8, 24)
	shelves := targetShelves(code, files)

	var wire, proofs, seeks atomic.Int64
	network := rpctest.NewNetwork()
	host := rpctest.Start(t, network.Anyone())
	api.Prove.Handle(host.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		shelf := shelves[int(c.Seed[0])|int(c.Seed[1])<<8]
		answer := api.Answer{List: c.ProveList(shelf.Encode())}
		for _, p := range shelf {
			disk := &seekCounter{read: map[int64]bool{}}
			proof := slot.Abridge(c.Form, p.Entry, 0, c.Seed, p.Offset, slot.BlankProof(p.Entry, c.Seed, p.Offset, disk))
			answer.Proofs = append(answer.Proofs, proof)
			proofs.Add(int64(len(proof)))
			seeks.Add(int64(disk.seeks))
		}
		return answer, nil
	})
	keeper := rpc.NewClient(network.Keeper(), rpc.ClientOptions{Watch: func(c net.Conn) net.Conn { return countingConn{c, &wire} }})
	defer keeper.Close()

	var slots, estimated float64
	for i, shelf := range shelves {
		c := api.Challenge{Shelf: group.ShelfID{Group: group.NewID()}, Seed: slot.Seed{byte(i), byte(i >> 8)}, Offsets: shelf.Offsets(), List: true, ListDigest: true, Form: slot.BodyOnly}
		if i%slot.HeadEvery == slot.HeadEvery/2 {
			c.Form = slot.WithHead
		}
		if _, err := api.Prove.Do(t.Context(), keeper, host.Peer, c); err != nil {
			t.Fatal(err)
		}
		for _, p := range shelf {
			slots, estimated = slots+1, estimated+slot.RoutineProofSize(p.Entry)
		}
	}
	each := func(total *atomic.Int64) float64 { return float64(total.Load()) / slots }
	t.Logf("%.2f slots a file; for each, %.0f bytes of proof, %.0f on the wire, and %.2f seeks", slots/files, each(&proofs), each(&wire), each(&seeks))
	if each(&wire) > 2750 || each(&seeks) > 1.7 {
		t.Error("want at most 2,750 bytes on the wire, and 1.7 seeks")
	}
	if estimated /= slots; estimated < each(&proofs) || estimated > 1.03*each(&proofs) {
		t.Errorf("the estimate is %.0f bytes", estimated)
	}
	// `holdfast plan` knows only the mean file, which has a longer proof than most, but no parts.
	if planned := files * slot.RoutineProofSize(slot.Entry{Code: code, Size: 33_333_333}) / float64(wire.Load()); planned < 1 || planned > 1.05 {
		t.Errorf("a plan has %.3f of the bytes on the wire", planned)
	}
}

// This is counted as in [TestWhatAProofCostsAtTheTarget], with the Merkle proofs of the other keepers' spot checks.
func TestWhatASumCostsAtTheTarget(t *testing.T) {
	const files, spotChecks = 60 * 100, 0.01 * 2736
	code, _ := erasure.NewCode(erasure.Lanes, 8, 24)
	shelves := targetShelves(code, files)

	var wire atomic.Int64
	network := rpctest.NewNetwork()
	host := rpctest.Start(t, network.Anyone())
	api.ProveBySum.Handle(host.Server, func(_ context.Context, _ rpc.Caller, asked api.SumChallenge) (api.SumAnswer, error) {
		c := asked.Challenge
		shelf := shelves[c.Seed[0]]
		answer := api.SumAnswer{Rest: api.Answer{List: c.ProveList(shelf.Encode())}, Summed: make([]byte, (len(shelf)+7)/8), Sum: make([]byte, sums.AnswerSize(code))}
		for _, p := range shelf {
			if p.Offset == asked.Except || !sums.Covers(p.Entry) {
				proof := slot.BlankProof(p.Entry, c.Seed, p.Offset, &seekCounter{read: map[int64]bool{}})
				answer.Rest.Proofs = append(answer.Rest.Proofs, slot.Abridge(slot.WithHead, p.Entry, 0, c.Seed, p.Offset, proof))
			}
		}
		return answer, nil
	})
	keeper := rpc.NewClient(network.Keeper(), rpc.ClientOptions{Watch: func(c net.Conn) net.Conn { return countingConn{c, &wire} }})
	defer keeper.Close()

	slots, random := 0, rand.New(rand.NewPCG(3, 4))
	for i, shelf := range shelves {
		c := api.Challenge{Shelf: group.ShelfID{Group: group.NewID()}, Seed: slot.Seed{byte(i)}, Offsets: shelf.Offsets(), List: true, ListDigest: true, Form: slot.BodyOnly}
		if _, err := api.ProveBySum.Do(t.Context(), keeper, host.Peer, api.SumChallenge{Challenge: c, Epoch: math.MaxUint64, Except: c.Offsets[random.IntN(len(shelf))]}); err != nil {
			t.Fatal(err)
		}
		slots += len(shelf)
	}
	each := float64(wire.Load())/float64(slots) + spotChecks
	if t.Logf("%.0f bytes on the wire for each slot", each); each > 170 {
		t.Error("want at most 170")
	}
}
