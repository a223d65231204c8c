package slot

// Cost returns what a file counts for in a quota: what its slots take on the hosts, less their redundancy.
func (l Layout) Cost() int64 {
	return l.Span() * int64(l.code.DataSymbols()) / int64(l.code.Symbols())
}
