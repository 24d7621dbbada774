package grpcinternal

import (
	"context"
	"net"

	"google.golang.org/grpc/peer"
)

// GetAddresses returns the very values that LocalAddr and RemoteAddr of the accepted connection have
// returned, so that a listener can pass data to the handler of the call with ctx.
func GetAddresses(ctx context.Context) (local, remote net.Addr) {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr, caller.Addr
}
