package wire

import (
	"io"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// AdmitFunc decides on a connection with the node remote. It may block briefly, and may return a nil
// Admission. Closing conn, from any goroutine, revokes the connection.
type AdmitFunc func(remote *pb.Identity, channel pb.Channel, conn io.Closer) (Admission, error)

// Admission is the permission of one connection to deliver input.
type Admission interface {
	// Wait blocks until input may be delivered. An error ends the connection.
	Wait() error
	// Release is called once, after the last input has been delivered.
	Release()
}

// admit consults admitPeer, which may be nil, if the other end is a node.
func (c *Conn) admit(admitPeer AdmitFunc, channel pb.Channel) error {
	if admitPeer == nil || c.remote.NodeId == 0 {
		return nil
	}
	admission, err := admitPeer(c.remote, channel, c)
	if err == nil {
		c.admission = admission
	}
	return err
}

// WaitForAdmission calls Admission.Wait, if the connection has an admission.
func (c *Conn) WaitForAdmission() error {
	if c.admission == nil {
		return nil
	}
	return c.admission.Wait()
}

// ReleaseAdmission calls Admission.Release, at most once. Only the reading goroutine may call it.
// A Server does so for the connections that it accepts.
func (c *Conn) ReleaseAdmission() {
	if c.admission != nil {
		c.admission.Release()
		c.admission = nil
	}
}
