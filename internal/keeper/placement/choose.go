package placement

import (
	"cmp"
	"crypto/aes"
	"encoding/binary"
	"math"
	"slices"
)

// Key decides a choice of hosts. To whoever lacks it the choice looks random.
type Key [32]byte

// Choose is [Pool.Fill] with no second draw. The key puts all hosts in an order,
// and Choose takes the first that fit. So a host that comes, goes or is passed
// over changes one seat, and a small change of weights seldom changes any.
func (p *Pool) Choose(key Key, l Limits, seated []Host, count int, ok func(Host) bool) ([]Host, bool) {
	blocks := p.blocks(l, len(seated), count)
	for try := range fillTries {
		order := p.rank(key, try, ok)
		if len(order.hosts) < count || order.older+max(0, l.Newcomers) < count { // No other order would do better.
			break
		}
		passed := make([]int, len(blocks)) // how far down the order each block has come
		chosen, filled := fill(blocks, seated, count, func(b int, seated []Host) (Host, bool) {
			for ; passed[b] < len(order.hosts); passed[b]++ {
				if h := p.hosts[order.at(passed[b])]; blocks[b].takes(h) && l.Admits(seated, h) {
					return h, true
				}
			}
			return Host{}, false
		})
		if filled {
			return chosen, true
		}
	}
	return nil, false
}

type ranked struct {
	at    int // in the pool
	score float64
}

// ranking is some hosts in the order of their scores. A group seldom needs more than the first few dozen
// of 40,000, so the others are sorted only if it does.
type ranking struct {
	hosts  []ranked
	older  int // those of them that are no newcomers
	sorted int // those from here on are in any order, but score no lower than those before
}

// sortedAtFirst is about how many hosts a ranking puts in order before it is asked for any.
const sortedAtFirst = 256

// at returns where in the pool the i-th host is.
func (r *ranking) at(i int) int {
	if i >= r.sorted {
		r.sortUpTo(math.Inf(1))
	}
	return r.hosts[i].at
}

func (r *ranking) sortUpTo(score float64) {
	from := r.sorted
	for i := from; i < len(r.hosts); i++ {
		if r.hosts[i].score <= score {
			r.hosts[i], r.hosts[r.sorted] = r.hosts[r.sorted], r.hosts[i]
			r.sorted++
		}
	}
	slices.SortFunc(r.hosts[from:r.sorted], func(a, b ranked) int { return cmp.Compare(a.score, b.score) })
}

// rank orders the hosts that are ok by weighted rendezvous hashing, which makes
// each first as often as a draw by weight would.
func (p *Pool) rank(key Key, try int, ok func(Host) bool) *ranking {
	prf, _ := aes.NewCipher(key[:]) // The length is valid.
	var in, out [aes.BlockSize]byte
	in[0] = byte(try)
	order := &ranking{hosts: make([]ranked, 0, len(p.hosts))}
	for i, h := range p.hosts {
		if ok(h) {
			binary.LittleEndian.PutUint32(in[1:], uint32(h.Num))
			prf.Encrypt(out[:], in[:])
			uniform := float64(binary.LittleEndian.Uint64(out[:])>>11+1) / (1 << 53) // in (0, 1]
			order.hosts = append(order.hosts, ranked{i, -math.Log(uniform) / p.rounded[i]})
			if !h.Newcomer {
				order.older++
			}
		}
	}
	order.sortUpTo(sortedAtFirst / p.Weight()) // A host scores under x with a chance of about x times its weight.
	return order
}

// rounded moves a weight by at most 5%, to one of eight steps in each doubling, so
// that the order holds while hosts' free space drifts.
func rounded(weight float64) float64 { return math.Exp2(math.Round(8*math.Log2(weight)) / 8) }
