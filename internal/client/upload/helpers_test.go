package upload

import (
	"math/rand/v2"
)

const (
	testK, testN = 2, 5
	small        = 100 << 10
	large        = 3<<20 + 12345 // too large to be kept in memory with this code
)

func randomFile(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}
