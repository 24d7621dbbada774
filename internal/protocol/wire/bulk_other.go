//go:build !linux

package wire

import "net"

// SetBulk has an effect only on Linux.
func SetBulk(net.Conn, bool) {}
