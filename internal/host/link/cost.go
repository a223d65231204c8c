package link

// Limits are quoted in bytes on an Ethernet. These figures turn the bytes of a
// call into those, and were checked against the kernel's counts.
const (
	payload = 1448 // bytes of a full TCP segment with timestamps
	headers = 66   // Ethernet, IP and TCP; also the size of an acknowledgement
	// What HTTP adds to a chunk, and TLS to a record.
	perChunk, perRecord = 10, 22
	// net/http ends a record once it has filled its buffer, and TLS at the largest.
	httpBuffer, largestRecord = 4096, 16 << 10
	// handshake is about what each side sends to open a TLS connection: a key
	// share, a certificate, and seven packets' headers.
	handshake = 1300
	// readAhead is what a sender gets ahead of its reader besides the window: what TLS and HTTP have buffered.
	readAhead = 4 * payload
	// tightWaste is what a window of a few packets costs. It is shut most of the
	// time, so its sender probes it, and resends what seems to have been lost.
	tightWaste = 0.03
	// lonePacketWaste is the further framing and acknowledgements of a repair that sends one packet at a time, among peers that do so too.
	lonePacketWaste = 0.02
)

// framing returns what TLS and HTTP add to a piece.
func framing(piece int) int {
	return perChunk + perRecord*(1+min(piece/httpBuffer, 2)+max(0, piece-httpBuffer)/largestRecord)
}

// onWire returns what n bytes take of their own direction, in pieces of a size.
func onWire(n, piece int) float64 {
	return float64(n) * (1 + float64(headers)/payload + float64(framing(piece))/float64(piece))
}

// acks returns what they take of the other direction: an acknowledgement for
// every second packet, and one for the pause after each piece.
func acks(n, piece int) float64 {
	return float64(n) * headers * (0.5/payload + 1/float64(piece))
}
