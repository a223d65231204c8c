package members

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// The work is shared out among all keepers that reach etcd, so all of those must hear each other, whichever
// links between them are broken. A keeper whose call for gossip fails therefore posts the request in the
// catalog, and the other keeper posts the answer. While all calls succeed, nothing is posted.

var postTask = &task.Kind{Name: "post gossip", Limit: 1}

// post is what one keeper asks of the others through the catalog, and what it answers them.
type post struct {
	Requests map[identity.ID]request `cbor:"1,keyasint,omitempty"` // by the keeper that is asked
	Answered map[identity.ID]request `cbor:"2,keyasint,omitempty"` // by the keeper that asked
	Gossip   *gossip                 `cbor:"3,keyasint,omitempty"` // the one answer to all of those
}

// Purpose implements [identity.Statement].
func (postBody) Purpose() string { return "holdfast post v1" }

// postBody is an encoded post.
type postBody []byte

type signedPost struct {
	Body postBody `cbor:"1,keyasint"`
	Sig  []byte   `cbor:"2,keyasint"`
}

// request stands for a call for gossip. The answer repeats it, which shows the asker by its own
// clock how old the answer can be. An old post would otherwise make old proofs seem fresh.
type request struct {
	Session uint64        `cbor:"1,keyasint"` // the asker's
	At      time.Duration `cbor:"2,keyasint"` // by the asker's clock
	Since   time.Duration `cbor:"3,keyasint"` // as in the call
	Failing time.Duration `cbor:"4,keyasint"` // for how long the calls have failed
}

// posts is what a keeper knows of failed calls for gossip, its own and the others'.
type posts struct {
	mu           sync.Mutex
	failingSince map[identity.ID]time.Time // the keepers that did not answer our last call
	read         map[identity.ID]readPost
	answered     map[identity.ID]request
	asking       bool // our post has requests
}

// readPost is what is kept of another keeper's post.
type readPost struct {
	revision int64
	requests map[identity.ID]request
}

func (p *posts) init() {
	p.failingSince, p.read, p.answered = map[identity.ID]time.Time{}, map[identity.ID]readPost{}, map[identity.ID]request{}
}

// noteCall records how a call for gossip ended.
func (p *posts) noteCall(keeper identity.ID, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		delete(p.failingSince, keeper)
	} else if p.failingSince[keeper].IsZero() {
		p.failingSince[keeper] = time.Now()
	}
}

// unanswered returns the requests to a keeper that have had no answer, by the keeper that asked. It needs p.mu held.
func (p *posts) unanswered(self identity.ID) map[identity.ID]request {
	requests := map[identity.ID]request{}
	for keeper, read := range p.read {
		if r, ok := read.requests[self]; ok && r != p.answered[keeper] {
			requests[keeper] = r
		}
	}
	return requests
}

// CallsFail reports whether one keeper's calls to another fail, by every path, and for how long they have.
func (s *Service) CallsFail(from, to identity.ID) (time.Duration, bool) {
	s.posts.mu.Lock()
	defer s.posts.mu.Unlock()
	if since, ok := s.posts.failingSince[to]; ok && from == s.ID() {
		return time.Since(since), true
	}
	r, ok := s.posts.read[from].requests[to]
	return r.Failing, ok
}

// exchangePosts reads the posts that have changed, and posts this keeper's requests and answers.
func (s *Service) exchangePosts(v *view.View) {
	read := map[identity.ID]readPost{}
	for _, keeper := range v.Others() {
		last, now := s.posts.read[keeper.ID], s.Catalog.PostOf(keeper.ID) // Only ticks change s.posts.read.
		if now.Revision != last.revision {
			p := s.openPost(keeper.ID, now)
			s.hearAnswer(v, keeper.ID, p)
			last = readPost{now.Revision, p.Requests}
		}
		read[keeper.ID] = last
	}
	s.posts.mu.Lock()
	s.posts.read = read
	maps.DeleteFunc(s.posts.failingSince, func(id identity.ID, _ time.Time) bool { _, present := read[id]; return !present })
	due := s.posts.asking || len(s.posts.failingSince) > 0 || len(s.posts.unanswered(v.Self)) > 0
	s.posts.mu.Unlock()
	if due && s.CanWrite(v) {
		s.Tasks.Start(postTask, nil, s.post)
	}
}

// openPost returns an empty post unless the keeper has signed it, and is one of the network's.
func (s *Service) openPost(keeper identity.ID, posted catalog.Post) post {
	var signed signedPost
	var p post
	if codec.Unmarshal(posted.Message, &signed) != nil || !identity.IsSignature(signed.Sig, s.Self.Network(), keeper, signed.Body) ||
		codec.Unmarshal(signed.Body, &p) != nil {
		return post{}
	}
	if p.Gossip != nil {
		s.trust.HearSet(p.Gossip.Set, p.Gossip.Overruled...) // A keeper that has just been added brings the set that names it.
	}
	if trust := s.Self.Trust(); trust.Omits(keeper) || trust.Revoked(keeper) {
		return post{}
	}
	return p
}

// hearAnswer takes in the gossip in a post, if it answers a request of this session, and no later request has had its answer.
func (s *Service) hearAnswer(v *view.View, from identity.ID, p post) {
	last, _ := s.LastGossip(from)
	r, ok := p.Answered[v.Self]
	if !ok || p.Gossip == nil || r.Session != v.Session || r.At <= last.heard {
		return
	}
	g := *p.Gossip
	if r.Since != 0 { // These are for another keeper, which has just started.
		g.Proved, g.Unsaved, g.DownSinceMS, g.Ages = nil, nil, nil, nil
	}
	delay := s.SteadyTime() - r.At
	for i := range g.Statuses {
		g.Statuses[i].Age += delay
	}
	g.heard = r.At
	s.hearGossip(from, g, r.Since, r.At)
}

// post writes this keeper's post, and then waits until it may write the next.
func (s *Service) post(ctx context.Context) error {
	v := s.View()
	p := s.nextPost(v)
	message := s.signPost(p)
	next := time.Now().Add(max(s.load.UpkeepInterval(s.gossipEvery()), postInterval(s.Deadline, len(message), len(v.Keepers))))
	err := s.Catalog.Post(ctx, message)
	s.posts.mu.Lock()
	if s.posts.asking = len(p.Requests) > 0 || err != nil; err == nil {
		maps.Copy(s.posts.answered, p.Answered)
	}
	s.posts.mu.Unlock()
	pause.For(ctx, time.Until(next)) // After a failure too, which may have written most parts.
	return err
}

// nextPost asks each keeper that cannot be called, and answers each request that has had no answer.
func (s *Service) nextPost(v *view.View) post {
	s.posts.mu.Lock()
	p := post{Requests: map[identity.ID]request{}, Answered: s.posts.unanswered(v.Self)}
	for keeper, began := range s.posts.failingSince {
		last, _ := s.LastGossip(keeper)
		p.Requests[keeper] = request{Session: v.Session, At: s.SteadyTime(), Since: last.AsOf, Failing: time.Since(began)}
	}
	s.posts.mu.Unlock()
	var since []time.Duration
	for _, r := range p.Answered {
		since = append(since, r.Since)
	}
	if len(since) > 0 {
		p.Gossip = new(s.gossipSince(slices.Min(since)))
	}
	return p
}

func (s *Service) signPost(p post) []byte {
	body := postBody(codec.MustMarshal(p))
	return codec.MustMarshal(signedPost{body, identity.Signature(s.Self, body)})
}

// postBudget is how many bytes all keepers together may post within [settings.Deadline.History].
// etcd holds at most twice that period's writes, which makes an eighth of its quota.
const postBudget = 512 << 20

// postInterval returns the time after a post of some size that keeps one keeper within its share of the budget.
func postInterval(d settings.Deadline, size, keepers int) time.Duration {
	return time.Duration(float64(d.History()) * float64(size) * float64(keepers) / postBudget)
}
