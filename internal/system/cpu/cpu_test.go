package cpu

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestATimeoutLastsItsTimeInAProcessThatIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := WithTimeout(t.Context(), time.Second)
		defer cancel()
		if <-ctx.Done(); time.Since(began) != time.Second {
			t.Errorf("it ended after %v", time.Since(began))
		}
	})
}

func TestATimeoutOutlastsAWaitForTheProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := WithTimeout(t.Context(), time.Microsecond)
	defer cancel()
	for range 2 {
		for began := time.Now(); time.Since(began) < 10*time.Microsecond; {
		}
		runtime.Gosched()
	}
	if ctx.Err() != nil {
		t.Error("it ended within two turns")
	}
	<-ctx.Done()
}
