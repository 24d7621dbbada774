//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes keeps the terminal's Ctrl-C from the child.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
