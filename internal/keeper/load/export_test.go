package load

import "time"

func (s *Service) SetOverloadedAt(steady time.Duration) { s.overloadedAt.Store(int64(steady)) }
