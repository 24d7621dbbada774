package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

// Free ports are taken below the ephemeral range, so that no outgoing connection occupies the port
// of a node while the node is stopped. Base ports have their own range, because a saved cluster
// needs its ports again after the process that reserved them has ended.
const (
	firstFreePort = 10_000
	freePortCount = 16_000
	firstBasePort = firstFreePort + freePortCount
	basePortCount = 6_000
)

// nextPortIndex starts at random, so that concurrent processes use different ports, and only
// increases, so that clusters of one process do.
var nextPortIndex atomic.Int64

func init() { nextPortIndex.Store(rand.Int64N(freePortCount)) }

// reservations keeps the sockets of reservePort open. Its keys are *net.UDPConn.
var reservations sync.Map

// reservePort binds the UDP port with the number port until this process ends, so that no other
// process chooses the TCP port while its node is stopped.
func reservePort(port int) bool {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err == nil {
		reservations.Store(socket, nil)
	}
	return err == nil
}

// FindFreeAddress returns a loopback address on which nothing listens, and that no other call returns.
func FindFreeAddress() (string, error) {
	for range freePortCount {
		port := firstFreePort + int(nextPortIndex.Add(1)%freePortCount)
		if !reservePort(port) {
			continue
		}
		if address, err := probePort(port); err == nil {
			return address, nil
		}
	}
	return "", errors.New("no free loopback port")
}

// FindFreeBasePort returns a Config.BasePort at which a cluster of nodeCount nodes finds its ports free.
func FindFreeBasePort(nodeCount int) (int, error) {
	const maxAttempts = 100
	config := Config{NodeCount: nodeCount}
	for range maxAttempts {
		config.BasePort = firstBasePort + rand.IntN(basePortCount)
		isFree := true
		for index := 0; index < nodeCount && isFree; index++ {
			port := config.BasePort + index
			_, _, err := config.chooseAddresses(index)
			isFree = err == nil && reservePort(port) && reservePort(port+config.getHTTPPortOffset())
		}
		if isFree {
			return config.BasePort, nil
		}
	}
	return 0, fmt.Errorf("no free loopback ports for %d nodes", nodeCount)
}

// probePort returns the loopback address of port, or an error if it cannot be bound.
func probePort(port int) (string, error) {
	// A child that is forked meanwhile would hold the socket until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		err = errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
			syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}), syscall.Close(socket))
	}
	if err != nil {
		return "", fmt.Errorf("listen tcp %s: %w", address, err)
	}
	return address, nil
}

func (c Config) chooseAddresses(index int) (address, httpAddress string, err error) {
	if index < len(c.Hosts) {
		return net.JoinHostPort(c.Hosts[index], "7400"), net.JoinHostPort(c.Hosts[index], "7500"), nil
	}
	if c.BasePort == 0 {
		address, err = FindFreeAddress()
		if err == nil {
			httpAddress, err = FindFreeAddress()
		}
		return address, httpAddress, err
	}
	httpOffset := c.getHTTPPortOffset()
	if index >= httpOffset {
		return "", "", fmt.Errorf("base port %d has room for %d nodes", c.BasePort, httpOffset)
	}
	address, err = probePort(c.BasePort + index)
	if err == nil {
		httpAddress, err = probePort(c.BasePort + httpOffset + index)
	}
	return address, httpAddress, err
}
