//go:build !linux

package wire

import "syscall"

func selectCongestionControl(string, string, syscall.RawConn) error { return nil }
