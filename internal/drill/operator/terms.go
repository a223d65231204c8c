package operator

import (
	"context"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// temporary is a client whose stores have a term, and whose fetches are owed only within one.
type temporary struct {
	Endpoint
	term settings.Term
}

// WithTerm returns an endpoint for temporary files. They are left out of the ordinary fetches, and of the reading at the end.
func WithTerm(e Endpoint, term settings.Term) Endpoint { return temporary{e, term} }

func (t temporary) Put(ctx context.Context, file load.File, options ...client.PutOption) (load.Ack, error) {
	return t.Endpoint.Put(ctx, file, append(options, client.WithTerm(t.term))...)
}

func termOf(e Endpoint) settings.Term {
	t, _ := e.(temporary)
	return t.term
}

// Novices returns a client that is often replaced by a new one.
func (o *Operators) Novices() Endpoint { return o.novices }

// Admissible returns how many more bytes of files status says that the swarm would take.
func (o *Operators) Admissible(ctx context.Context) (int64, error) {
	status, _, err := ask(ctx, o, api.Status, rpc.None{})
	return status.BytesAdmissible, err
}
