//go:build !linux

package link

func setReno(uintptr) {}
