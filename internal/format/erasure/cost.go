package erasure

// DiskCost returns the bytes of all n slots for each byte of a file, without padding.
func (c Code) DiskCost() float64 { return float64(c.N*c.Symbols()) / float64(c.DataSymbols()) }

// RepairCost returns the bytes of shares that a rebuild takes for each byte that it makes. With
// too few helpers it takes k whole blocks instead.
func (c Code) RepairCost() float64 { return float64(c.D) / float64(c.Symbols()) }

// ReadCost returns the bytes that helpers read from their disks for each byte that a rebuild makes.
// Each reads a whole block to make its share.
func (c Code) ReadCost() float64 { return float64(c.D) }
