package disk

import "testing"

// B5062. Linux cuts each piece of advice short at the device's limit, and reads no page twice.
func TestAPrefetchBringsAllOfItsBytesInFewRequests(t *testing.T) {
	const from, page = 1 << 20, 4 << 10
	for limit, most := range map[int64]int{128 << 10: 8, 512 << 10: 5, 1280 << 10: 1} {
		cached, requests := map[int64]bool{}, 0
		adviseInSteps(from, LongRead, func(off, n int64) {
			had := len(cached)
			for at := off; at < off+min(n, limit); at += page {
				cached[at] = true
			}
			if len(cached) > had {
				requests++
			}
		})
		if len(cached) != LongRead/page || requests > most {
			t.Errorf("under a limit of %d KiB, %d requests brought %d KiB", limit>>10, requests, len(cached)*page>>10)
		}
	}
}
