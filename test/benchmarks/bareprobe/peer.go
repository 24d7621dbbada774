package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// A request is an ID, a kind and padding. A reply is the ID.
const (
	requestSize = 1000
	idSize      = 8

	kindWrite  = 0
	kindAppend = 1

	dialTimeout    = time.Minute
	dialRetryDelay = 100 * time.Millisecond
)

// peer is a connection to a server. Its failure ends the process.
type peer struct {
	conn net.Conn

	mutex     sync.Mutex
	lastID    uint64
	callbacks map[uint64]func()
}

// dialPeers waits for the servers at addresses to start.
func dialPeers(addresses []string) ([]*peer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	var peers []*peer
	for len(peers) < len(addresses) {
		address := addresses[len(peers)]
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			p := &peer{conn: conn, callbacks: map[uint64]func(){}}
			go p.readReplies()
			peers = append(peers, p)
		} else if wakeup.Sleep(ctx, dialRetryDelay) != nil {
			return nil, fmt.Errorf("connect to %s: %w", address, err)
		}
	}
	return peers, nil
}

func (p *peer) send(kind byte, onReply func()) {
	p.mutex.Lock()
	p.lastID++
	id := p.lastID
	p.callbacks[id] = onReply
	p.mutex.Unlock()
	request := make([]byte, requestSize)
	binary.LittleEndian.PutUint64(request, id)
	request[idSize] = kind
	if _, err := p.conn.Write(request); err != nil {
		log.Fatal(err)
	}
}

func (p *peer) readReplies() {
	reader, reply := bufio.NewReader(p.conn), make([]byte, idSize)
	for {
		if _, err := io.ReadFull(reader, reply); err != nil {
			log.Fatalf("read from %s: %v", p.conn.RemoteAddr(), err)
		}
		id := binary.LittleEndian.Uint64(reply)
		p.mutex.Lock()
		onReply := p.callbacks[id]
		delete(p.callbacks, id)
		p.mutex.Unlock()
		onReply()
	}
}
