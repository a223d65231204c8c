package catalog

import "testing"

// B1585.
func TestAHeadOutlastsAKeeperThatDoesNotCountLosses(t *testing.T) {
	loss := Loss{Draw: 1}
	for _, c := range []struct{ ofHead, ofGeneration Loss }{{Loss{}, loss}, {loss, Loss{}}} {
		g, head := Generation{History: Rebuilt, BehindMS: 5, LastLoss: c.ofGeneration}, NameHead{History: Rebuilt, BehindMS: 5, Loss: c.ofHead}
		if !g.VouchesFor(head) {
			t.Errorf("%+v: the head is not believed", c)
		}
		if g.countLoss(WaitEnded); g.VouchesFor(head) {
			t.Errorf("%+v: it is believed after another loss", c)
		}
	}
}
