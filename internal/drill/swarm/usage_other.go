//go:build !linux

package swarm

import (
	"syscall"
	"time"
)

func tiedToParent() *syscall.SysProcAttr { return nil }
func isZombie(int) bool                  { return false }

func (p *process) environment() []string { return nil }
func (p *process) cpu() time.Duration    { return 0 }
func (p *process) memory() int64         { return 0 }
func (p *process) peakMemory() int64     { return 0 }
