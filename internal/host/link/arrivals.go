package link

import "time"

// While a queue stands in the modem, bytes arrive at the link's full speed. Were they read at the paced speed, the senders'
// windows would take many seconds to close, and the queue as long to drain. So a repair pays for bytes when they arrive. That stops all
// its reading until the queue has moved into the sockets, and the link stays busy meanwhile.

// catchUp is the most of a piece's time that is taken as paid already. If the sockets were emptied at once, all their windows would open at once.
const catchUp = 0.2

// payForArrivals books the link for any more bytes that lie unread in repairs' sockets. The caller holds d.mu.
func (d *direction) payForArrivals(now time.Time) {
	bytes := 0
	for _, l := range []lane{repair, extraRepair} {
		for _, w := range d.queues[l] { // A call that is not waiting here has read all that has come.
			if w.socket != nil {
				_ = w.socket.Control(func(fd uintptr) { bytes += unreadBytes(fd) })
			}
		}
	}
	if d.unread = d.takes(onWire(bytes, d.piece())); d.unread > d.prepaid {
		d.occupy(now, d.unread-d.prepaid)
		d.prepaid = d.unread
	}
}

// discount returns how much of a repair's piece was paid for when it arrived. The caller holds d.mu.
func (d *direction) discount(takes time.Duration) time.Duration {
	paid := min(d.prepaid-d.unread, partOf(catchUp, takes))
	d.prepaid -= paid
	return paid
}
