package fleet

import "os"

// askToStop cannot ask on Windows.
func askToStop(p *os.Process) { p.Kill() }
