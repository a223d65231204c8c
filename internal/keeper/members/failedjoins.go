package members

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxFailedJoins bounds what strangers can have a keeper remember. The oldest give way.
const maxFailedJoins = 1000

// failedJoins is for the admin, who could not otherwise know of the volunteers who never got in.
type failedJoins struct {
	mu     sync.Mutex
	recent []api.FailedJoin // the oldest first
}

func (f *failedJoins) note(join api.FailedJoin) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at := slices.IndexFunc(f.recent, func(old api.FailedJoin) bool { return old.Host == join.Host }); at >= 0 {
		join.Tries += f.recent[at].Tries
		f.recent = slices.Delete(f.recent, at, at+1)
	} else if len(f.recent) == maxFailedJoins {
		f.recent = slices.Delete(f.recent, 0, 1)
	}
	f.recent = append(f.recent, join)
}

// joinAndNote is [Service.Join], and notes the failures that are not a keeper's own trouble.
func (s *Service) joinAndNote(ctx context.Context, from rpc.Caller, req api.JoinRequest) (api.Welcome, error) {
	welcome, err := s.Join(ctx, from, req)
	if code := rpc.CodeOf(err); code == rpc.Denied || code == rpc.Usage || errors.Is(err, api.ErrNoCallBack) {
		s.failedJoins.note(api.FailedJoin{
			Host: from.ID, From: from.IP.String(), Addr: fmt.Sprintf("%.*s", maxLabel, req.Addr), Reason: err.Error(), Tries: 1, Last: time.Now(),
		})
	}
	return welcome, err
}

func (s *Service) listFailedJoins(context.Context, rpc.Caller, rpc.None) ([]api.FailedJoin, error) {
	s.failedJoins.mu.Lock()
	all := slices.Clone(s.failedJoins.recent)
	s.failedJoins.mu.Unlock()
	v := s.View()
	return slices.DeleteFunc(all, func(join api.FailedJoin) bool {
		record, enrolled := s.Catalog.HostByID(join.Host) // It may have joined through another keeper.
		return time.Since(join.Last) > s.Deadline.Day() || enrolled && v.Host(record.Num).Answering()
	}), nil
}
