package merkle

// A job is to compute one node of some tree, from a whole cell or from a pair of nodes.
type job struct {
	in   []byte
	cell int64 // its number; zero for a pair
	out  *[HashSize]byte
}

// hashEach is [hashMany], one job at a time.
func hashEach(jobs []job, roots bool) {
	for _, j := range jobs {
		if len(j.in) == CellSize {
			*j.out = finish(overData(j.in, j.cell*CellSize), roots)
		} else {
			*j.out = finish(overNodes(j.in), roots)
		}
	}
}
