package model

import "testing"

func TestLevellingLetsKeepersAdmitMoreAmongHomes(t *testing.T) {
	t.Parallel()
	p := homes(t, 50)
	p.Hosts, p.Groups, p.Age, p.Days, p.FirstStorm, p.Disks.Hard = 100, 400, 3, 0.1, 0.05, true
	level, c := run(t, p)
	p.Level = false
	uneven, _ := run(t, p)
	if with, without := level.Storms[0].Admitted, uneven.Storms[0].Admitted; with < 1.1*without || len(c.broken) > 0 {
		t.Errorf("keepers admit %.2f times the files, and %.2f with no levelling; broken: %v", with, without, c.broken)
	}
}
