package task

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestAKindOfTaskThatOnlyFailsIsWarnedOfOnceInEachStretch(t *testing.T) {
	c, kind := NewRunner(settings.DefaultDeadline, nil, nil), new(Kind)
	var warned []int
	for second := range 40 {
		err := errors.New("failed")
		if second == 8 {
			err = nil
		}
		if c.keepsFailing(kind, err, time.Unix(int64(second), 0), 10*time.Second) {
			warned = append(warned, second)
		}
	}
	if want := []int{20, 31}; !slices.Equal(warned, want) {
		t.Errorf("warned at %v, want %v", warned, want)
	}
}
