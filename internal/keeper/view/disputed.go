package view

// DisputedAt is how many routine probes in a row must fail for a host to be disputed: those of two
// deadlines at most. Liars with a tenth of the seats could fake that once in a million times.
const DisputedAt = 6

// IsDisputed reports whether other hosts keep saying that they cannot read from a host. That is hearsay,
// so it moves no seat, but no report may call the host's slots safe.
func (h *Host) IsDisputed() bool { return h.Status.FailedProbes >= DisputedAt }
