package front

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

var wsaPoll = windows.NewLazySystemDLL("ws2_32.dll").NewProc("WSAPoll")

// peerHasClosed polls for no event, so that only a close or an error is reported.
func peerHasClosed(socket uintptr) bool {
	poll := struct {
		socket uintptr
		_, _   int16 // the events asked for, and those that came
	}{socket: socket}
	ready, _, _ := wsaPoll.Call(uintptr(unsafe.Pointer(&poll)), 1, 0)
	return int32(ready) > 0
}
