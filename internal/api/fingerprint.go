package api

import "time"

// FingerprintTime is how much longer a host may take over a challenge that asks for the fingerprint
// of some bytes of slots. It allows a sixteenth of a hard disk's speed, as stores share the disk.
func FingerprintTime(bytes int64) time.Duration {
	const bytesASecond = 8 << 20
	return time.Duration(float64(bytes) / bytesASecond * float64(time.Second))
}
