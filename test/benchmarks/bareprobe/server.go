package main

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	replicaCount = 3
	majority     = 2
	// With as many leaders in turn, a server has the 32 peers that Telwick's placement allows.
	maxFollowerCount = 16

	maxQueuedAppends = 1024
	fileSize         = 64 << 20
)

type server struct {
	followers []*peer
	// appends holds the callback of each request that waits for a sync.
	appends chan func()
}

// serve returns only on an error.
func serve(addresses []string, index int, directory string) error {
	host, port, err := net.SplitHostPort(addresses[index])
	if err != nil {
		return err
	}
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		return err
	}
	others := slices.Concat(addresses[index+1:], addresses[:index])
	s := &server{appends: make(chan func(), maxQueuedAppends)}
	s.followers, err = dialPeers(others[:min(len(others), maxFollowerCount)])
	if err != nil {
		return err
	}
	failures := make(chan error)
	go func() { failures <- s.syncAppends(filepath.Join(directory, fmt.Sprint("bareprobe-", index))) }()
	go func() { failures <- s.acceptConnections(listener) }()
	return <-failures
}

func (s *server) acceptConnections(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go s.readRequests(conn)
	}
}

func (s *server) readRequests(conn net.Conn) {
	defer conn.Close()
	reader, request := bufio.NewReader(conn), make([]byte, requestSize)
	for {
		if _, err := io.ReadFull(reader, request); err != nil {
			return
		}
		id := slices.Clone(request[:idSize])
		reply := func() { _, _ = conn.Write(id) } // A failure also ends this loop's read.
		if request[idSize] == kindWrite {
			s.replicateWrite(reply)
		} else {
			s.appends <- reply
		}
	}
}

func (s *server) replicateWrite(reply func()) {
	var syncCount atomic.Int32
	countSync := func() {
		if syncCount.Add(1) == majority {
			reply()
		}
	}
	for _, index := range rand.Perm(len(s.followers))[:replicaCount-1] {
		s.followers[index].send(kindAppend, countSync)
	}
	s.appends <- countSync
}

// syncAppends covers all waiting requests with one sync of blocks that are already allocated.
func (s *server) syncAppends(path string) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	data := make([]byte, (maxQueuedAppends+1)*requestSize)
	for offset := 0; offset < fileSize+len(data) && err == nil; offset += len(data) {
		_, err = file.Write(data)
	}
	if err == nil {
		err = file.Sync()
	}
	for offset := 0; err == nil; {
		batch := []func(){<-s.appends}
		for range len(s.appends) {
			batch = append(batch, <-s.appends)
		}
		size := len(batch) * requestSize
		_, err = file.WriteAt(data[:size], int64(offset))
		if err == nil {
			err = file.SyncData()
		}
		offset = (offset + size) % fileSize
		if err == nil {
			for _, onSync := range batch {
				onSync()
			}
		}
	}
	return err
}
