package kvclient

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// LocalPages is a node in the client's own process. Its pages get the same checks as any others.
type LocalPages interface {
	ReadPage(ctx context.Context, request *pb.PageRequest, allocate func(size int) []byte) (*pb.PageHeader, error)
}

// findLocal returns nil unless target is in this process.
func (c *Client) findLocal(target wire.Target) LocalPages {
	if c.findLocalPages == nil {
		return nil
	}
	return c.findLocalPages(target)
}

// requestPage fills in header and the body of buffer.
func (f *pageFetch) requestPage(ctx context.Context, target wire.Target, request *pb.PageRequest, header *pb.PageHeader, buffer *pageBuffer) error {
	local := f.client.findLocal(target)
	if local == nil {
		return f.client.pageConns.use(ctx, target, func(conn *wire.Conn) error {
			return f.readReply(conn, target.NodeID, request, header, buffer)
		})
	}
	received, err := local.ReadPage(ctx, request, func(size int) []byte { return f.allocateBody(buffer, size) })
	if err == nil {
		header.Reset()
		proto.Merge(header, received)
	}
	return err
}

func (f *pageFetch) allocateBody(buffer *pageBuffer, size int) []byte {
	f.client.buffers.Put(buffer.body)
	buffer.body = f.client.buffers.Get(size)
	return *buffer.body
}
