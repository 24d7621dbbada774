package wire

import (
	"context"
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Caller describes the other end of an accepted connection.
type Caller struct {
	Identity *pb.Identity
	// Name is the common name of its certificate, or empty without TLS.
	Name string
}

type callerKey struct{}

// GetCaller returns the caller of a handler, given the handler's context.
func GetCaller(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

func (c *Conn) describeCaller() Caller {
	caller := Caller{Identity: c.remote}
	if c.tls != nil {
		caller.Name = GetCallerName(new(c.tls.ConnectionState()))
	}
	return caller
}

// logAdministrativeRequest records who asks for a change, before it takes effect. Requests from nodes
// are the controller's own, or were logged by the node that forwards them.
func (c *serverConn) logAdministrativeRequest(methodName string, request proto.Message) {
	if c.conn.remote.NodeId != 0 {
		return
	}
	// Positions contain keys, so byte strings and the messages that may hold them are left out.
	var arguments []slog.Attr
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Kind() != protoreflect.BytesKind && field.Message() == nil && !field.IsList() {
			arguments = append(arguments, slog.String(field.TextName(), fmt.Sprintf("%.80s", value.String())))
		}
		return true
	})
	c.server.config.Logger.Info("administrative request", "method", methodName, "caller", GetCaller(c.ctx).Name,
		"remote", c.conn.socket.RemoteAddr().String(), slog.GroupAttrs("request", arguments...))
}
