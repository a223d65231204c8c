package erasure

// PaddingIn returns which bytes of one of the first K blocks are the padding of a stripe of some length.
func (c Code) PaddingIn(index, length int) (from, to int) {
	symbol := c.BlockFor(length) / c.Symbols()
	first, end, before := 0, c.Symbols(), index*c.Symbols() // its symbols of the stripe, and how many of those come before them
	if c.Kind == Lanes {
		first, end = c.DataLanes(index)
		before = index*c.D - index*(index-1)/2
	}
	return min(first*symbol+max(0, length-before*symbol), end*symbol), end * symbol
}
