package testcluster

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// ReplicaReader reads pages from the replicas of one node, with no routing and no retries.
type ReplicaReader struct{ Node *localcluster.Node }

// PendingPage is a page request whose reply has not been read.
type PendingPage struct {
	*wire.Conn
	header *pb.PageHeader
}

// SmallWindowNetwork keeps most of an unread page in the server instead of in the client's kernel.
type SmallWindowNetwork struct{ wire.TCP }

// Dial implements wire.Network.
func (n SmallWindowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetReadBuffer(64 << 10)
}

// Connect opens a connection for one page.
func (r ReplicaReader) Connect(ctx context.Context) (*PendingPage, error) {
	conn, err := (&wire.Dialer{Network: SmallWindowNetwork{}}).Dial(ctx, wire.Target{Address: r.Node.Address}, pb.Channel_CHANNEL_PAGE)
	if err != nil {
		return nil, err
	}
	return &PendingPage{Conn: conn}, conn.SetDeadline(time.Now().Add(Timeout))
}

// ReadPage implements PageReader. A refusal is a *pb.Error.
func (r ReplicaReader) ReadPage(ctx context.Context, token string, limit int) (Page, error) {
	pending, err := r.Connect(ctx)
	if err != nil {
		return Page{}, err
	}
	defer pending.Close()
	if err := pending.SendRequest(token, limit); err != nil {
		return Page{}, err
	}
	return pending.ReadReply()
}

// SendRequest asks for a page under a client ID of its own.
func (p *PendingPage) SendRequest(token string, limit int) error {
	from, err := parseToken(token)
	if err != nil {
		return err
	}
	return p.WriteMessage(&pb.PageRequest{From: from.Encode(), End: position.End().Encode(), MaxRecords: uint32(limit), ClientId: rand.Uint64()})
}

// ReadHeader waits until the server has accepted or refused the request.
func (p *PendingPage) ReadHeader() error {
	if p.header == nil {
		header := &pb.PageHeader{}
		if err := p.ReadMessage(header); err != nil {
			return err
		}
		p.header = header
	}
	if p.header.Error != nil {
		return p.header.Error
	}
	return nil
}

// ReadReply reads the rest of the reply.
func (p *PendingPage) ReadReply() (Page, error) {
	if err := p.ReadHeader(); err != nil {
		return Page{}, err
	}
	body := make([]byte, p.header.BodySize)
	if _, err := io.ReadFull(p, body); err != nil {
		return Page{}, err
	}
	interval, err := pb.DecodeInterval(p.header.From, p.header.Next)
	if err != nil {
		return Page{}, err
	}
	decoded, err := new(page.Decoder).Decode(body, interval)
	var records []client.Record
	for _, record := range decoded {
		records = append(records, client.Record(record))
	}
	return Page{records, interval.End.Token(), interval.End.IsEnd()}, err
}
