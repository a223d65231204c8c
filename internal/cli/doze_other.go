//go:build !linux

package cli

func doze() {}
