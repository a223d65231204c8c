//go:build !amd64 || purego

package merkle

// hashMany does some jobs, which must be all of cells or all of pairs.
func hashMany(jobs []job, roots bool) { hashEach(jobs, roots) }
