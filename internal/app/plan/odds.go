package plan

import (
	"math"
	"time"
)

// Loss is what follows when a share of the hosts, drawn at random, go at once.
type Loss struct {
	Share float64 `json:"share"`
	Any   float64 `json:"any_file"` // the odds of losing any file
	Each  float64 `json:"one_file"` // of losing a given one, and so the expected share
}

// atOnce takes groups to fail independently. That errs on the gloomy side, most
// in a small network, where they overlap.
func (n Network) atOnce(share float64, groups int64) Loss {
	gone := int(math.Round(min(1, share) * float64(n.Hosts)))
	each := 0.0
	for lost := n.Code.N - n.Code.K + 1; lost <= n.Code.N; lost++ {
		each += math.Exp(logChoose(gone, lost) + logChoose(n.Hosts-gone, n.Code.N-lost) - logChoose(n.Hosts, n.Code.N))
	}
	each = min(1, each)
	return Loss{Share: share, Each: each, Any: -math.Expm1(float64(groups) * math.Log1p(-each))}
}

// yearlyLoss returns the odds of losing any file to churn or to a storm, if
// every lost slot stays lost for heal. Hosts that fail together for some other
// reason are a far greater risk than either, and no formula knows its size.
func (n Network) yearlyLoss(groups int64, heal time.Duration) float64 {
	leaving := n.Churn / day                                           // of a host, each second
	missing := leaving * heal.Seconds() / (1 + leaving*heal.Seconds()) // the share of seats, at any time

	// A group dies when it is down to k slots, and one of those k leaves.
	k, spare := float64(n.Code.K), n.Code.N-n.Code.K
	atTheBrink := math.Exp(logChoose(n.Code.N, spare)) * math.Pow(missing, float64(spare)) * math.Pow(1-missing, k)
	byChurn := float64(groups) * atTheBrink * k * leaving * year
	byStorms := n.Storms * float64(groups) * n.atOnce(0.05+missing, groups).Each
	return -math.Expm1(-byChurn - byStorms)
}

func logChoose(n, k int) float64 {
	if k < 0 || k > n {
		return math.Inf(-1)
	}
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}

func logFactorial(n int) float64 {
	log, _ := math.Lgamma(float64(n + 1))
	return log
}
