package fetch

// These are for the tests that need a swarm, which must be outside the package.
const (
	ShortFile = shortFile
)
