package wire

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const wrongPortMessage = "this port serves plaintext gRPC and Telwick clients; HTTP is on --http-listen"

// unexpectedNodeIDPrefix starts the refusal of a Target.NodeID. It is the same in every release.
const unexpectedNodeIDPrefix = "the node has ID "

var httpMethodPrefixes = []string{"GET ", "HEAD", "PUT ", "POST", "DELE"}

// identifyProtocol completes TLS, if the server has it, and tells gRPC from this protocol.
func (s *Server) identifyProtocol(socket *socket) (conn *Conn, isGRPC bool, err error) {
	if s.config.TLS != nil {
		secure, err := s.tlsAdmission.runHandshake(socket)
		if err != nil {
			if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(header.RecordHeader[:len(preamble)]) == preamble {
				refusal := pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the node requires TLS; pass --certs-dir")
				_ = newConn(socket, nil).writeHandshake(&pb.Handshake{Error: refusal})
			}
			return nil, false, err
		}
		return newConn(socket, secure), secure.ConnectionState().NegotiatedProtocol != applicationProtocol, nil
	}
	conn = newConn(socket, nil)
	start, err := conn.reader.Peek(len(preamble))
	if err != nil || string(start) == preamble || string(start) == grpcPreamble {
		return conn, string(start) == grpcPreamble, err
	}
	if slices.Contains(httpMethodPrefixes, string(start)) {
		_, _ = io.WriteString(socket, "HTTP/1.0 400 Bad Request\r\n\r\n"+wrongPortMessage+"\n")
		return nil, false, errors.New("HTTP request")
	}
	// The preamble tells a dialer with TLS that the node has none. A dialer without TLS reads the
	// error only if its own preamble was corrupted, so the error is retryable.
	_ = conn.writeHandshake(&pb.Handshake{Error: pb.Errorf(pb.Code_CODE_UNAVAILABLE, wrongPortMessage)})
	return nil, false, fmt.Errorf("unknown protocol starting with %q", start)
}

func (s *Server) acceptHandshake(conn *Conn) (channelHandler, error) {
	request, err := conn.readHandshake()
	if err != nil {
		return channelHandler{}, err
	}
	s.mu.Lock()
	handler := s.channels[request.Channel]
	s.mu.Unlock()
	response := &pb.Handshake{Version: min(request.Version, protocolVersion), Identity: getIdentity(s.config.Identity)}
	err = s.checkHandshake(conn, request, response, handler)
	if err != nil {
		response.Error = pb.ToError(err)
	}
	err = errors.Join(err, conn.writeHandshake(response))
	conn.selectChannel(request.Channel)
	return handler, err
}

func (s *Server) checkHandshake(conn *Conn, request, response *pb.Handshake, handler channelHandler) error {
	local, remote := response.Identity, conn.remote
	if err := cmp.Or(s.config.ChannelRefusal, checkVersion(response.Version)); err != nil {
		return err
	}
	if remote.NodeId != 0 {
		if err := conn.role.Authorize(RoleNode, "a node identity"); err != nil {
			return err
		}
	}
	if err := conn.role.Authorize(handler.role, request.Channel.String()); err != nil {
		return err
	}
	if local.GetClusterId() != "" && remote.ClusterId != "" && local.ClusterId != remote.ClusterId {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node belongs to cluster %s, not to cluster %s", local.ClusterId, remote.ClusterId)
	}
	if request.ExpectedNodeId != 0 && request.ExpectedNodeId != local.GetNodeId() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, unexpectedNodeIDPrefix+"%d, expected %d", local.GetNodeId(), request.ExpectedNodeId)
	}
	if handler.serve == nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node does not serve %s yet", request.Channel)
	}
	if err := s.acquireSlot(conn, request); err != nil {
		return err
	}
	return conn.admit(s.config.AdmitPeer, request.Channel)
}

// ParseUnexpectedNodeID returns the ID of the node that has refused a Target.NodeID with err, which may be nil.
func ParseUnexpectedNodeID(err error) (nodeID uint64, ok bool) {
	_, suffix, _ := strings.Cut(fmt.Sprint(err), unexpectedNodeIDPrefix)
	_, scanErr := fmt.Sscanf(suffix, "%d,", &nodeID)
	return nodeID, scanErr == nil
}
