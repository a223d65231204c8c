package groups

import "context"

func (s *Service) FetchLists(ctx context.Context) error { return s.fetchLists(ctx) }

var ListsCall = listsCall
