package link

// askUnread is FIONREAD, which package unix lacks.
const askUnread = 0x4004667f

// useReno is not needed on a system that does not use BBR.
func useReno(uintptr) {}

func avoidBBR(uintptr) {}
