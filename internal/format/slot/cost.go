package slot

// Cost returns what a file counts against a quota: all that its n slots take on the hosts, less their redundancy.
// For a large file that is about its size. A small one counts with its padding, 25 KiB at least under the default code.
func (e Entry) Cost() int64 {
	return e.Layout().Span() * int64(e.Code.DataSymbols()) / int64(e.Code.Symbols())
}
