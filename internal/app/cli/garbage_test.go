package cli

import "testing"

func TestAKeepersGarbageFollowsItsHeap(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 400, 8: 400, 32: 200, 128: 50, 1200: 50, 2000: 30, 8000: 25} {
		if got := garbagePercent(liveMiB << 20); got != want {
			t.Errorf("a heap of %d MiB may have %d%% of garbage, want %d%%", liveMiB, got, want)
		}
	}
}

func TestACommandsGarbageIsBoundedWhileItsWindowsFill(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 100, 48: 100, 96: 50, 200: 25, 600: 50} {
		if got := clientGarbage(liveMiB << 20); got != want {
			t.Errorf("a heap of %d MiB may have %d%% of garbage, want %d%%", liveMiB, got, want)
		}
	}
}
