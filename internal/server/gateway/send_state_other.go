//go:build !linux

package gateway

import "net"

// getSendState returns the zero value: only Linux reports the state.
func getSendState(net.Conn) sendState { return sendState{} }
