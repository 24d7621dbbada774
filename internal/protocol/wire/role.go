package wire

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Role is what a caller may do. Each role includes the ones before it.
type Role uint8

// The roles. Without TLS every caller has RoleNode.
const (
	RoleNone Role = iota
	RoleRead
	RoleWrite
	RoleAdmin
	RoleNode
)

var roleNames = [...]string{"none", "read", "write", "admin", "node"}

// String returns the name that a certificate carries as its subject's organizational unit.
func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	for role := RoleRead; role <= RoleNode; role++ {
		if name == role.String() {
			return role, nil
		}
	}
	return RoleNone, fmt.Errorf("unknown role %q; expected read, write, admin or node", name)
}

// Authorize returns a PERMISSION_DENIED error unless r includes required.
func (r Role) Authorize(required Role, operation string) error {
	if r >= required {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "%s needs the %s role; the certificate has the role %s", operation, required, r)
}

// GetRole returns the role in the verified certificate of a connection's peer. A nil state means
// a connection without TLS, which has RoleNode.
func GetRole(state *tls.ConnectionState) Role {
	if state == nil {
		return RoleNode
	}
	if len(state.VerifiedChains) == 0 {
		return RoleNone
	}
	units := state.VerifiedChains[0][0].Subject.OrganizationalUnit
	if len(units) != 1 {
		return RoleNone
	}
	role, _ := ParseRole(units[0])
	return role
}

// GetAddressRole returns the role of a connection from Server.GRPCListener, given its remote
// address, which gRPC reports as peer.Peer.Addr.
func GetAddressRole(address net.Addr) Role {
	authenticated, _ := address.(authenticatedAddress)
	return authenticated.role
}

// GetAddressCallerName is GetAddressRole for Caller.Name.
func GetAddressCallerName(address net.Addr) string {
	authenticated, _ := address.(authenticatedAddress)
	return authenticated.callerName
}

// GetCallerName returns Caller.Name for a connection whose state may be nil.
func GetCallerName(state *tls.ConnectionState) string {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.CommonName
}

type authenticatedAddress struct {
	net.Addr
	role       Role
	callerName string
}
