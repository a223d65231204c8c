//go:build !linux || race

package rig

// lowerPriority does nothing here. Under the race detector, make race keeps the packages apart.
func lowerPriority() {}
