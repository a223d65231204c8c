package judge

import "time"

// Absence is all that the catalog keeps of a host's silences, so that they outlive its keeper. It is saved only now and then.
//
// Its dates are in Unix time, and not by the catalog's clock, which stands still with no keeper. By that clock a loss would
// look younger than it is, and a long break between two keepers would look like none.
type Absence struct {
	Downtime    time.Duration `cbor:"12,keyasint,omitempty"` // see [Host.Downtime]
	DownSinceMS int64         `cbor:"20,keyasint,omitempty"` // when that began. It dates losses, and judges nobody
	Doubt       time.Duration `cbor:"43,keyasint,omitempty"` // see [Host.DoubtAge]
	Spell       Spell         `cbor:"60,keyasint,omitzero"`
	Silence     time.Duration `cbor:"61,keyasint,omitempty"` // see [Host.ConfirmedSilence]
	SilenceAtMS int64         `cbor:"62,keyasint,omitempty"` // when that was measured
}

// ResumeAbsence carries on from what an earlier keeper saved. The wall clock is setBy ahead of the real time now.
func (h *Host) ResumeAbsence(a Absence, now, setBy time.Duration, gone bool) {
	var downSince time.Duration
	if a.DownSinceMS != 0 {
		downSince = time.Duration(a.DownSinceMS)*time.Millisecond - setBy
	}
	h.SetDoubt(a.Doubt)
	h.ResumeDowntime(a.Downtime, downSince, gone)
	h.resumeSilence(a.Silence, now+setBy-time.Duration(a.SilenceAtMS)*time.Millisecond)
}

// AbsenceToSave undoes [Host.ResumeAbsence].
func (h *Host) AbsenceToSave(spell Spell, now, setBy time.Duration) Absence {
	a := Absence{Downtime: h.Downtime(), Doubt: h.doubtAge, Spell: spell, Silence: h.ConfirmedSilence(), SilenceAtMS: (now + setBy).Milliseconds()}
	if since := h.DownSince(); since != 0 {
		a.DownSinceMS = (since + setBy).Milliseconds()
	}
	return a
}

// AbsenceUnsaved reports whether the host's absence is far enough from a saved one to be worth a write.
func (h *Host) AbsenceUnsaved(now Time, spell Spell, saved Absence, gone bool) bool {
	silence := h.ConfirmedSilence()
	// Keepers that each leave too soon to save a downtime must renew the silence, or it grows stale and the grace begins again.
	grown := h.pingFailed && (silence-saved.Silence > h.saveStep(now) || silence > 0 && saved.Silence == 0)
	outdated := !gone && (spell.Unsaved(saved.Spell) || saved.Silence > 0 && silence == 0 || grown)
	return outdated || h.downtimeUnsaved(now, saved.Downtime) || h.doubtUnsaved(now, saved.Doubt)
}
