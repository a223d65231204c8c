package verdict

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

func checkPlaced(h *history, f *Finding) {
	seating := h.seating()
	for _, a := range h.acks {
		f.Checked++
		h.wantPlaced(a, f)
		h.wantProperHosts(a, seating, f)
		h.wantPartsAcked(a, f)
		if a.Acked != a.CID {
			f.violate(a.Span, "%s was acknowledged as %s", a.CID, a.Acked)
		}
	}
	for _, s := range h.Stores {
		if !s.Miscoded {
			continue
		}
		if f.Checked++; s.OK() {
			f.violate(s.Span, "%s was acknowledged, though its slots were wrongly encoded", s.CID)
		}
	}
}

func (h *history) wantPlaced(a ack, f *Finding) {
	switch {
	case a.placing == nil:
		f.violate(a.Span, "%s was acknowledged in group %s at offset %d, but no disk ever had a slot of it there in the network's code", a.CID, a.Copy.Group, a.Copy.Offset)
	case len(a.missing) > 0:
		f.violate(a.Span, "%v was acknowledged while slots %v had no host of their own that could prove them; slot %d: %s",
			a.placing, a.missing, a.missing[0], h.story(a.placing.holdings[a.missing[0]]))
	}
}

func checkOverload(h *history, f *Finding) {
	overloaded := func(s record.Span) bool {
		return slices.ContainsFunc(h.Faults, func(f record.Fault) bool { return f.Has(record.Overload) && f.Touches(s) })
	}
	for _, a := range h.acks {
		if overloaded(a.Span) {
			f.Checked++
			h.wantPlaced(a, f)
		}
	}
	for _, s := range h.Stores {
		if s.OK() || !overloaded(s.Span) || (s.Manner != "" && s.Manner != record.Flood && s.Manner != record.InParts) {
			continue
		}
		f.Checked++
		if !h.putOff(s.Span, s.Outcome) {
			f.violate(s.Span, "the store of %s was neither refused as busy nor delayed, but ended in %s: %s", s.CID, s.Code, s.Error)
		}
	}
}

// putOff reports whether a request was only told to wait, or kept waiting.
func (h *history) putOff(when record.Span, o record.Outcome) bool {
	return o.Code == record.Busy || o.Code == record.Timeout || o.Code == record.Unavailable && !h.keepersCalm(when)
}

func checkOneCopy(h *history, f *Finding) {
	h.wantNoVainTries(f)
	for cid, acks := range h.acksOf {
		first := acks[0]
		if len(acks) < 2 || first.Manner != record.Crowd || first.placing == nil {
			continue
		}
		crowd := first.Span
		for _, a := range acks {
			if a.Manner == record.Crowd {
				crowd.From, crowd.To = min(crowd.From, a.From), max(crowd.To, a.To)
			}
		}
		// A copy that has lost a host cannot acknowledge a duplicate, and
		// keepers that disagree on who is alive cannot bring a crowd together.
		sufficed := func(until record.Time) bool {
			return h.keepersCalm(record.Span{From: crowd.From, To: until}) && h.whole(first.placing, record.Span{From: first.To, To: until})
		}
		if !sufficed(crowd.To) || h.slowHolder(first.placing, record.Span{From: first.To, To: crowd.To}) {
			continue
		}
		copies, stores := 0, crowd
		for _, p := range h.placings[first.Root] {
			// A later store of the file must find the crowd's copy too, unless a fault has come between.
			untilMade := record.Span{From: crowd.From, To: max(crowd.To, p.began)}
			if len(h.remains(p, h.run.To)) >= h.run.K && sufficed(untilMade.To) && !h.spoiledTry(p, untilMade) && !(p.began > crowd.To && h.outran(p, first.placing)) {
				copies, stores.To = copies+1, max(stores.To, untilMade.To)
			}
		}
		if copies > 1 && !h.freedBy(record.Span{From: stores.To, To: h.run.To}) {
			continue
		}
		if f.Checked++; copies > 1 {
			f.violate(stores, "%s, stored by a crowd and acknowledged %d times, is kept %d times", cid, len(acks), copies)
		}
	}
}

// spoiledTry reports whether a placing was never acknowledged, and one of its own hosts
// was at fault during the stores. The others may have proved it, and must then keep it.
// A slot that no disk ever had points to any host that was lying then.
func (h *history) spoiledTry(p *placing, stores record.Span) bool {
	return p.acked == 0 && p.began <= stores.To && slices.ContainsFunc(p.holdings, func(holdings []*holding) bool {
		if len(holdings) == 0 || holdings[0].came.From > stores.To {
			return slices.ContainsFunc(h.Faults, func(f record.Fault) bool { return f.Has(record.Dishonest) && f.Touches(stores) })
		}
		return slices.ContainsFunc(h.faultsOf[holdings[0].host], func(f record.Fault) bool { return f.Covers(p.group) && f.Touches(stores) })
	})
}

// wantNoVainTries allows a store one try at each keeper, which may learn only by that
// commit that the catalog refuses writes. Hosts keep every slot of such a try.
func (h *history) wantNoVainTries(f *Finding) {
	for _, refusing := range h.under(h.keepers[0], record.NoWrites) {
		for _, s := range h.Stores {
			if s.Manner != "" || !s.Touches(refusing) {
				continue
			}
			tries := slices.DeleteFunc(slices.Clone(h.placings[s.Root]), func(p *placing) bool {
				return p.began < refusing.From || !p.wasWhole(refusing.To)
			})
			if f.Checked++; len(tries) > len(h.keepers) {
				f.violate(s.Span, "%s was sent in full %d times while the catalog refused writes", s.CID, len(tries))
			}
		}
	}
}

// slowHolder reports whether a host that has had a slot of a placing was slow during s.
func (h *history) slowHolder(p *placing, s record.Span) bool {
	return slices.ContainsFunc(slices.Concat(p.holdings...), func(c *holding) bool { return h.under(c.host, record.Slow).Touches(s) })
}

// outran reports whether the store that made a later placing need not have waited for a slow host of the first.
// Slowness harms no slot, so it excuses nothing once it has been over for a grace.
func (h *history) outran(later, first *placing) bool {
	lately := record.Span{From: later.began.Add(-h.grace), To: later.began}
	return slices.ContainsFunc(h.Stores, func(s record.Store) bool {
		return s.Root == later.root && s.Touches(lately) && h.slowHolder(first, record.Span{From: s.From.Add(-h.grace), To: later.began})
	})
}

// whole reports whether every slot of a placing could be proved throughout s.
func (h *history) whole(p *placing, s record.Span) bool {
	for _, holdings := range p.holdings {
		if !slices.ContainsFunc(holdings, func(c *holding) bool {
			return c.came.From <= s.From && c.went.From > s.To && !h.outagesOf(c.shelf).unread.Touches(s)
		}) {
			return false
		}
	}
	return true
}

// remains returns the hosts that had a slot of a placing at t, and that had
// been honest and in reach for the deadline before.
func (h *history) remains(p *placing, t record.Time) (hosts []string) {
	lately := record.Span{From: t.Add(-h.run.Deadline), To: t}
	for _, c := range slices.Concat(p.holdings...) {
		if c.went.From > t && !h.under(c.host, record.Down, record.Full, record.Dishonest).Touches(lately) {
			hosts = append(hosts, c.host)
		}
	}
	return hosts
}

// checkNotBlocked takes ordinary stores of new files as its witnesses that the swarm
// had hosts for one. A duplicate needs none.
func checkNotBlocked(h *history, f *Finding) {
	tries := map[string][]record.Store{}
	for _, s := range h.Stores {
		if s.Manner == record.Insisting {
			tries[s.CID] = append(tries[s.CID], s)
		}
	}
	for cid, tries := range tries {
		last := tries[len(tries)-1]
		if last.OK() {
			f.Checked++
		} else if h.tookNewFiles(last.Span) || !h.putOff(last.Span, last.Outcome) {
			f.Checked++
			f.violate(last.Span, "%s could not be stored in %d tries: %s: %s", cid, len(tries), last.Code, last.Error)
		}
	}
}

// tookNewFiles reports whether the ordinary stores during s show that the swarm had hosts for a new file. One that began
// a group does. Those that went to open groups do only if no more were put off, since such a group may be the last with room.
func (h *history) tookNewFiles(s record.Span) bool {
	taken, putOff := 0, 0
	for _, a := range h.acks {
		if a.Manner != "" || a.From <= s.From || a.To >= s.To || a.placing != nil && a.placing.acked <= s.From {
			continue
		} else if taken++; a.placing == nil || !h.beganBefore(a.placing.group, s.From) {
			return true
		}
	}
	for _, other := range h.Stores {
		if other.Manner == "" && other.Touches(s) && h.putOff(other.Span, other.Outcome) {
			putOff++
		}
	}
	return taken > 0 && taken >= putOff
}

// beganBefore reports whether some disk had had a slot of a group by t.
func (h *history) beganBefore(group string, t record.Time) bool {
	return slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(h.placings))...), func(p *placing) bool { return p.group == group && p.began < t })
}

// checkSpaceBack allows a slot to stay only if its host had to keep it, and only if
// the last status counts at least as many unlisted slots as are so allowed.
func checkSpaceBack(h *history, f *Finding) {
	unlisted, since := h.keptOfHostileStores()
	for _, s := range h.Stores {
		if s.Manner != record.Vanished && s.Manner != record.Killed || len(h.acksOf[s.CID]) > 0 {
			continue
		}
		after := record.Span{From: s.To, To: h.run.To}
		for _, p := range h.placings[s.Root] {
			if s.Manner == record.Killed && p.wasWhole(s.To.Add(h.grace/2)) {
				continue // its commit may have been on the way
			}
			remains := len(h.remains(p, h.run.To)) > 0
			if remains && !h.freedBy(after) {
				continue
			}
			f.Checked++
			kept, rest := h.splitKept(s, p)
			if hosts := h.remains(rest, h.run.To); len(hosts) > 0 {
				f.violate(after, "slots of %s, whose client vanished, still lie in group %s on %v", s.CID, p.group, hosts)
			}
			if n := len(h.remains(kept, h.run.To)); n > 0 {
				unlisted, since = unlisted+int64(n), after
			}
		}
	}
	if counted := h.lastReport().Unlisted; counted < unlisted {
		f.violate(since, "hosts keep %d slots of stores that were given up, and status counts %d", unlisted, counted)
	}
}

// keptOfHostileStores counts the slots that are left of hostile operators' stores which never
// reached k indexes, and so are in no list. Their hosts may have been made to keep them.
func (h *history) keptOfHostileStores() (slots int64, since record.Span) {
	seen := map[*placing]bool{}
	for _, s := range slices.Backward(h.Stores) {
		after := record.Span{From: s.To, To: h.run.To}
		for _, p := range h.placings[s.Root] {
			if s.Manner != record.Forged || seen[p] {
				continue
			}
			seen[p] = true
			indexes := slices.DeleteFunc(slices.Clone(p.holdings), func(holdings []*holding) bool { return len(holdings) == 0 })
			if n := len(h.remains(p, h.run.To)); n > 0 && len(indexes) < h.run.K && h.freedBy(after) {
				slots, since = slots+int64(n), after
			}
		}
	}
	return slots, since
}

// splitKept sorts an abandoned store's slots into those that their hosts had to keep,
// and the rest. A host keeps a slot that it may have proved, or found at a restart or
// in its trash, or has copied from a host that kept it. A file that was kept at k indexes joins its
// group's list; once that has made it whole, its slots are in neither part.
func (h *history) splitKept(s record.Store, p *placing) (kept, rest *placing) {
	// A client asks for proofs once it has sent every slot, though some may be lost by then.
	unseen := 0
	for _, holdings := range p.holdings {
		if len(holdings) == 0 || holdings[0].came.To > s.To.Add(h.grace/2) {
			unseen++
		}
	}
	challenged := s.Manner == record.Killed && unseen <= h.swallowers(s.Span)
	kept, rest = new(placing), new(placing)
	for _, holdings := range p.holdings {
		var ofIndex []*holding
		for _, c := range holdings {
			copied := slices.ContainsFunc(ofIndex, func(from *holding) bool { return from.came.To < c.came.From && c.came.From < from.went.To })
			if challenged || copied || h.askedFor(c, s.To) || h.foundAtRestart(c, s.To) || h.foundInTrash(c, s.To, ofIndex) {
				ofIndex = append(ofIndex, c)
			} else {
				rest.holdings = append(rest.holdings, []*holding{c})
			}
		}
		if len(ofIndex) > 0 {
			kept.holdings = append(kept.holdings, ofIndex)
		}
	}
	if len(kept.holdings) >= h.run.K && p.wasWhole(h.run.To) {
		return new(placing), new(placing)
	}
	return kept, rest
}

// swallowers counts the hosts that threw uploads away at some time. The record shows
// them as dishonest, with no other effect.
func (h *history) swallowers(when record.Span) (count int) {
	for _, f := range h.Faults {
		if slices.Equal(f.Effects, []record.Effect{record.Dishonest}) && f.Touches(when) {
			count += len(f.Nodes)
		}
	}
	return count
}

// askedFor reports whether another operator had a slot proved, before its host must
// have freed that of a store that was given up at some time.
func (h *history) askedFor(c *holding, givenUp record.Time) bool {
	return slices.ContainsFunc(h.Asks, func(a record.Ask) bool {
		return a.Host == c.host && a.Slot == c.slot && a.Touches(c.perhaps()) && !h.freedBy(record.Span{From: givenUp, To: max(givenUp, a.From)})
	})
}

// foundAtRestart reports whether a slot's host was restarted while it had the slot,
// and had stopped before it must have freed that of a store that was given up at some time.
func (h *history) foundAtRestart(c *holding, givenUp record.Time) bool {
	return slices.ContainsFunc(h.Starts, func(s record.Start) bool {
		return s.Node == c.host && c.came.From <= s.At && s.At <= c.went.To && !h.freedBy(record.Span{From: givenUp, To: max(givenUp, h.stoppedBy(s))})
	})
}

// stoppedBy returns the latest time at which the process before a start can have run.
func (h *history) stoppedBy(s record.Start) record.Time {
	for _, down := range h.surelyDown(s.Node) {
		if down.From <= s.At && s.At <= down.To.Add(h.skew+h.grace/10) {
			return down.From
		}
	}
	return s.At
}

// foundInTrash reports whether a slot came back from its host's trash. As after a restart,
// the host then has only its disk to go by, and cannot tell what it has proved. The slot must
// have gone there before it had to be freed, or as one of those that were kept.
func (h *history) foundInTrash(c *holding, givenUp record.Time, kept []*holding) bool {
	wasKept := slices.ContainsFunc(kept, func(earlier *holding) bool { return earlier.host == c.host })
	return slices.ContainsFunc(h.readTrash()[heldSlot{c.host, c.slot}], func(stay record.Span) bool {
		return stay.Touches(c.came) && (wasKept || !h.freedBy(record.Span{From: givenUp, To: max(givenUp, stay.From)}))
	})
}

func (h *history) lastReport() (last record.Report) {
	if len(h.Reports) > 0 {
		last = h.Reports[len(h.Reports)-1]
	}
	return last
}

// wasWhole reports whether, by t, there may have been a moment at which a placing
// had every slot.
func (p *placing) wasWhole(t record.Time) bool {
	return slices.ContainsFunc(slices.Concat(p.holdings...), func(last *holding) bool {
		there := func(c *holding) bool {
			return c.came.To <= t && c.came.From <= last.came.From && last.came.From <= c.went.To
		}
		return !slices.ContainsFunc(p.holdings, func(holdings []*holding) bool { return !slices.ContainsFunc(holdings, there) })
	})
}

// freedBy reports whether a store that was given up as s began must have been
// freed by its end.
func (h *history) freedBy(s record.Span) bool {
	return h.keepersTime(s) >= 2*h.run.Deadline && !h.catalogLost(s)
}

// catalogLost reports whether most of etcd's members forgot things at once during s.
// They must then keep whatever they find whole, as it may have been acknowledged.
func (h *history) catalogLost(s record.Span) bool { return h.catalogLosses().Touches(s) }

func (h *history) catalogLosses() record.Spans {
	var forgetful []record.Spans
	for _, k := range h.members {
		forgetful = append(forgetful, h.under(k, record.Forgets))
	}
	return record.AtLeast(len(h.members)/2+1, forgetful...)
}

// allForgot reports whether a swarm could have served a key during s with no way to know that it was revoked at some
// time: some host ran, and each node that still knew was down throughout.
func (h *history) allForgot(revoked record.Time, s record.Span) bool {
	ran := func(node string) bool { return s.Minus(h.under(node, record.Down)).Length() > 0 }
	return slices.ContainsFunc(h.hosts, ran) && !slices.ContainsFunc(h.stillKnow(revoked, s), ran)
}

// stillKnow returns the nodes that must know, throughout s, what the admin said at some time. A node
// forgets it with its disk. A keeper and a host that are in touch for a grace tell each other.
func (h *history) stillKnow(said record.Time, s record.Span) []string {
	nodes := slices.Concat(h.keepers, h.hosts)
	learnt := map[string]record.Time{}
	for _, node := range nodes {
		learnt[node] = said
	}
	knew := func(node string, during record.Span) bool {
		return learnt[node] <= during.From && !h.under(node, record.Forgets).Touches(record.Span{From: learnt[node], To: during.To})
	}
	for t := said.Add(h.grace); t <= s.From; t = t.Add(h.grace / 10) {
		lately := record.Span{From: t.Add(-h.grace), To: t}
		apart := func(node string) bool {
			return h.under(node, record.Down, record.Forgets, record.Isolated, record.Blind, record.Slow, record.Full, record.Dishonest).Touches(lately)
		}
		keepers, hosts := slices.DeleteFunc(slices.Clone(h.keepers), apart), slices.DeleteFunc(slices.Clone(h.hosts), apart)
		for _, side := range []struct{ tell, hear []string }{{keepers, hosts}, {hosts, keepers}} {
			told := slices.ContainsFunc(side.tell, func(node string) bool { return knew(node, lately) })
			for _, node := range side.hear {
				if told && !knew(node, record.Span{From: t, To: t}) {
					learnt[node] = t
				}
			}
		}
	}
	return slices.DeleteFunc(nodes, func(node string) bool { return !knew(node, s) })
}

func checkDenied(h *history, f *Finding) {
	for _, p := range h.Probes {
		switch {
		case p.FromCatalog && (!h.undisturbed(p.Span) || h.groupless.Touches(p.Span)), p.Revoked != 0 && h.allForgot(p.Revoked, p.Span):
			continue
		case p.OK():
			f.violate(p.Span, "%s was allowed", p.What)
		case p.Code == record.Denied || !p.Store:
		case !h.keepersCalm(p.Span):
			continue // nobody was there to deny it
		case p.Revoked == 0 && h.groupless.Touches(p.Span):
			continue // a swarm that can take no store says so before it looks at a quota
		default:
			f.violate(p.Span, "%s ended in %s, not denied: %s", p.What, p.Code, p.Error)
		}
		f.Checked++
	}
}
