//go:build !linux

package cli

func allowTimerSlack() {}
