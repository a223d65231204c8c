package erasure

// DiskCost returns the bytes of all n slots for each byte of a file, without padding.
func (c Code) DiskCost() float64 { return float64(c.N*c.Symbols()) / float64(c.DataSymbols()) }

// RepairCost returns the bytes of shares that a rebuild takes for each byte that it makes.
func (c Code) RepairCost() float64 { return c.RepairCostWith(c.D) }

// RepairCostWith is [Code.RepairCost] when only so many slots can help. With fewer than d, a rebuild
// takes patch shares if the code has them, and else k whole blocks.
func (c Code) RepairCostWith(helpers int) float64 {
	missing := c.D - min(max(helpers, c.K), c.D)
	if missing > c.MaxPatch() {
		return float64(c.K)
	}
	return float64(c.D-missing+missing*c.K) / float64(c.Symbols())
}

// ReadCost returns the bytes that helpers read from their disks for each byte that a rebuild makes.
// Each reads a whole block to make its share, unless the share is a lane. Even then some must, as they stand in
// for helpers that are gone or slow.
func (c Code) ReadCost() float64 {
	const standIns = 0.125 // of the helpers, in a storm
	const leaves = 1.16    // a lane is read in whole leaves; see journal/what-helpers-read.md
	if c.Kind == Lanes {
		return leaves + standIns*float64(c.D)
	}
	return float64(c.D)
}
