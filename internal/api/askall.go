package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// AskAll puts a question to every keeper at once, and returns the first answer. If
// none comes, the error matches [ErrNoKeeper] and has a line on how each keeper failed.
// A keeper with no descriptor or processor left cannot say so, and this is all that shows.
func AskAll[Req, Reply any](ctx context.Context, k *Keepers, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	type answer struct {
		from  rpc.Peer
		reply Reply
		err   error
	}
	keepers := k.Ranked(k.rankKey)
	answers := make(chan answer, len(keepers))
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, keeper := range keepers {
		go func() {
			a := answer{from: keeper}
			if a.err = k.client.CheckPort(asking, keeper); a.err == nil {
				a.reply, a.err = call.Do(asking, k.client, keeper, req)
			}
			answers <- a
		}()
	}
	var lines []string
	for range keepers {
		a := <-answers
		if a.err == nil {
			return a.reply, nil
		}
		lines = append(lines, fmt.Sprintf("\n  keeper %s %s", a.from.Addr, describeFailure(a.err)))
	}
	slices.Sort(lines)
	var none Reply
	return none, fmt.Errorf("%w, so nothing shows that slots are being proved or repaired:%s", ErrNoKeeper, strings.Join(lines, ""))
}

func describeFailure(err error) string {
	if _, ok := errors.AsType[rpc.ConnectError](err); ok && errors.Is(err, syscall.ECONNREFUSED) {
		return "refused the connection: it is not running, and the end of its log may say why"
	} else if ok {
		return fmt.Sprintf("is out of reach, or has long stopped taking connections (%v)", err)
	} else if errors.Is(err, context.DeadlineExceeded) {
		return "took the connection and never answered: it is paused, or has run out of processor or descriptors"
	} else if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		return "says: " + refusal.Message
	}
	return fmt.Sprintf("took the connection, and then failed (%v)", err)
}
