// Command transportlab measures the server CPU of sending 1 MiB file ranges over a framed TCP
// response and over gRPC. It starts itself as a single-threaded server for each variant.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	pageSize    = 1<<20 - 64
	pageCount   = 256
	clientCount = 4
	duration    = 1500 * time.Millisecond
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// bufferCodec hands pooled buffers to gRPC without copying them.
type bufferCodec struct{}

func (bufferCodec) Name() string { return "proto" }

func (bufferCodec) Marshal(message any) (mem.BufferSlice, error) {
	return message.(mem.BufferSlice), nil
}

func (bufferCodec) Unmarshal(mem.BufferSlice, any) error { return nil }

func serve(variant, path string) {
	file := must(os.Open(path))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	var pageIndex atomic.Int64
	pickOffset := func() int64 { return pageIndex.Add(1) % pageCount * pageSize }
	if variant == "grpc-protobuf" || variant == "grpc-pooled" {
		serveGRPC(variant, listener, func(buffer []byte) { must(file.ReadAt(buffer, pickOffset())) })
	}
	for {
		conn := must(listener.Accept()).(*net.TCPConn)
		go func() {
			buffer := make([]byte, 256<<10)
			for _, err := conn.Read(buffer[:1]); err == nil; _, err = conn.Read(buffer[:1]) {
				offset := pickOffset()
				if variant == "framed-copy" {
					must(io.CopyBuffer(struct{ io.Writer }{conn}, io.NewSectionReader(file, offset, pageSize), buffer))
					continue
				}
				end := offset + pageSize
				_ = must(conn.SyscallConn()).Write(func(fd uintptr) bool {
					_, _ = unix.Sendfile(int(fd), int(file.Fd()), &offset, int(end-offset))
					return offset == end
				})
			}
		}()
	}
}

func serveGRPC(variant string, listener net.Listener, read func([]byte)) {
	pool := sync.Pool{New: func() any { return new(make([]byte, pageSize)) }}
	options := []grpc.ServerOption{grpc.WriteBufferSize(256 << 10), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		buffer := pool.Get().(*[]byte)
		read(*buffer)
		if variant == "grpc-pooled" {
			return stream.SendMsg(mem.BufferSlice{mem.NewBuffer(buffer, bufferPool{&pool})})
		}
		defer pool.Put(buffer)
		return stream.SendMsg(wrapperspb.Bytes(*buffer))
	})}
	if variant == "grpc-pooled" {
		options = append(options, grpc.ForceServerCodecV2(bufferCodec{}))
	}
	panic(grpc.NewServer(options...).Serve(listener))
}

type bufferPool struct{ pool *sync.Pool }

func (p bufferPool) Get(int) *[]byte { return p.pool.Get().(*[]byte) }

func (p bufferPool) Put(buffer *[]byte) { p.pool.Put(buffer) }

func newFetcher(variant, address string) func() {
	if variant == "grpc-protobuf" || variant == "grpc-pooled" {
		conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithInitialWindowSize(8<<20), grpc.WithInitialConnWindowSize(8<<20)))
		return func() {
			must(0, conn.Invoke(context.Background(), "/lab/Page", mem.BufferSlice{}, nil, grpc.ForceCodecV2(bufferCodec{})))
		}
	}
	conn, buffer := must(net.Dial("tcp", address)), make([]byte, pageSize)
	return func() {
		must(conn.Write(buffer[:1]))
		must(io.ReadFull(conn, buffer))
	}
}

func measure(variant, path string) {
	server := exec.Command(must(os.Executable()), variant, path)
	server.Env = append(os.Environ(), "GOMAXPROCS=1")
	output := bufio.NewScanner(must(server.StdoutPipe()))
	must(0, server.Start())
	output.Scan()
	var fetchedCount atomic.Int64
	var group sync.WaitGroup
	for range clientCount {
		fetch := newFetcher(variant, output.Text())
		group.Go(func() {
			for start := time.Now(); time.Since(start) < duration; fetchedCount.Add(1) {
				fetch()
			}
		})
	}
	group.Wait()
	must(0, server.Process.Kill())
	_ = server.Wait()
	seconds := (server.ProcessState.UserTime() + server.ProcessState.SystemTime()).Seconds()
	fmt.Printf("%-16s %5.1f GB per server CPU-second\n", variant, float64(fetchedCount.Load())*pageSize/seconds/1e9)
}

func main() {
	if len(os.Args) == 3 {
		serve(os.Args[1], os.Args[2])
	}
	file := must(os.CreateTemp("", "pages"))
	defer os.Remove(file.Name())
	chunk := make([]byte, 512<<10)
	must(rand.Read(chunk))
	for range 2 * pageCount {
		must(file.Write(chunk))
	}
	for range 3 {
		for _, variant := range []string{"framed-sendfile", "framed-copy", "grpc-pooled", "grpc-protobuf"} {
			measure(variant, file.Name())
		}
	}
}
