//go:build !linux

package link

import "time"

func kernelRoundTrip(_ uintptr, measured time.Duration) time.Duration { return measured }
