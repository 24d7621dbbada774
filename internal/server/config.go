package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/base/hostport"
	"github.com/telwick/telwick/internal/base/osfs"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server/gateway"
)

// maxNameSize bounds --cluster-name, and --zone and --rack, which every copy of the directory holds for every node.
const maxNameSize = 255

// ErrInvalidConfig marks an error of Run that only another configuration can fix.
var ErrInvalidConfig = errors.New("invalid configuration")

// Config configures a node. Its first fields are the flags of `telwick server`.
type Config struct {
	DataDirectory string
	Listen        string
	// HTTPListen may be empty, for a node without HTTP.
	HTTPListen string
	// Advertise defaults to Listen.
	Advertise string
	Zone      string
	Rack      string
	Join      []string
	// ClusterName is required at the first start, unless Listen is a loopback address.
	ClusterName string
	// Memory is divided among the node's caches and budgets. It defaults to MinMemory.
	// See also ConfigureRuntime.
	Memory         int64
	CertsDirectory string
	Insecure       bool
	// OwnsRuntime lets the node change GOMAXPROCS while it runs. The process must run nothing else.
	OwnsRuntime bool
	// Markers holds the boot marker. It defaults to the memory of this call of Run.
	Markers lineage.MarkerStore

	// FS and Network default to those of the operating system.
	FS      vfs.FS
	Network wire.Network
	// Registry receives the node's metrics, and is served on /metrics. It defaults to a new one.
	Registry *prometheus.Registry
	// Logger defaults to discarding everything.
	Logger *slog.Logger
	// Hooks is nil outside simulations.
	Hooks *testhook.Hooks
}

func (c *Config) setDefaults() {
	c.Advertise = cmp.Or(c.Advertise, c.Listen)
	c.Memory = cmp.Or(c.Memory, MinMemory)
	c.Markers = cmp.Or[lineage.MarkerStore](c.Markers, &lineage.MemoryMarkers{})
	c.FS = cmp.Or(c.FS, osfs.New())
	c.Network = cmp.Or[wire.Network](c.Network, wire.NewTCP())
	c.Registry = cmp.Or(c.Registry, prometheus.NewRegistry())
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
}

// validateFrontend checks the fields that RunGateway uses too.
func (c *Config) validateFrontend() error {
	if err := c.validateListener("--listen", c.Listen); err != nil {
		return err
	}
	if c.HTTPListen != "" {
		if err := c.validateListener("--http-listen", c.HTTPListen); err != nil {
			return err
		}
	}
	switch {
	case c.CertsDirectory != "" && c.Insecure:
		return errors.New("--certs-dir and --insecure exclude each other")
	case c.Memory < MinMemory:
		return fmt.Errorf("--memory is %s; the minimum is %s", humanize.IBytes(uint64(c.Memory)), humanize.IBytes(MinMemory))
	}
	return nil
}

func (c *Config) validate() error {
	switch err := c.validateFrontend(); {
	case err != nil:
		return err
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case isWildcard(c.Advertise) && slices.ContainsFunc(c.Join, isRemote):
		return fmt.Errorf("other machines cannot reach this node at %s; pass --advertise HOST:PORT", c.Advertise)
	}
	return cmp.Or(validateName("--zone", c.Zone), validateName("--rack", c.Rack), validateName("--cluster-name", c.ClusterName), validateAddress("--advertise", c.Advertise))
}

func validateName(flag, name string) error {
	if len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s is %.80q; expected up to %d bytes of UTF-8 without control characters", flag, name, maxNameSize)
	}
	return nil
}

// validateForEmptyNode applies to a node that has never belonged to a cluster.
func (c *Config) validateForEmptyNode() error {
	if c.ClusterName != "" || isLoopback(c.Listen) {
		return nil
	}
	return fmt.Errorf("%w: the data directory belongs to no cluster and --listen %s is not a loopback address, so pass --cluster-name: "+
		"the name that `telwick cluster status` shows, or a unique one for a new cluster", ErrInvalidConfig, c.Listen)
}

// validateMarkers refuses a boot marker that could be restored together with the data directory, which must exist.
func (c *Config) validateMarkers() error {
	const reason = "or a restored disk would pass for the current one"
	location, err := c.Markers.Locate(c.DataDirectory)
	switch {
	case err != nil:
		return fmt.Errorf("--runtime-dir: %w", err)
	case location.IsInDataDirectory:
		return fmt.Errorf("--runtime-dir must be outside --data-dir, %s", reason)
	case location.IsOnDisk:
		return fmt.Errorf("--runtime-dir must be on a memory-backed file system (tmpfs), such as /dev/shm or /run, %s", reason)
	}
	return nil
}

func (c *Config) validateListener(flag, address string) error {
	if err := validateAddress(flag, address); err != nil {
		return err
	}
	if !isLoopback(address) && c.CertsDirectory == "" && !c.Insecure {
		return fmt.Errorf("%s %s is not a loopback address: pass --certs-dir with a directory from `telwick certs create`, "+
			"or --insecure to let anyone who can connect read and change everything", flag, address)
	}
	return nil
}

func validateAddress(flag, address string) error {
	if err := hostport.ValidateListener(address); err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	return nil
}

// getAdvertisedHTTPAddress replaces a wildcard in HTTPListen with the advertised host.
func (c *Config) getAdvertisedHTTPAddress() string {
	if _, port, err := net.SplitHostPort(c.HTTPListen); err == nil && isWildcard(c.HTTPListen) {
		return net.JoinHostPort(getHost(c.Advertise), port)
	}
	return c.HTTPListen
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func isLoopback(address string) bool { return gateway.IsLoopbackHost(getHost(address)) }

func isWildcard(address string) bool {
	host := getHost(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}

func isRemote(address string) bool { return !isLoopback(address) && !isWildcard(address) }
