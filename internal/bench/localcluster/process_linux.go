package localcluster

import "syscall"

// newProcessAttributes keeps the terminal's Ctrl-C from the child, and kills the child with its
// parent even if the child is paused and so cannot see its standard input close.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
