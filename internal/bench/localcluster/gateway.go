package localcluster

import (
	"path/filepath"
	"strings"
)

// NewGateway returns a stopped `telwick gateway` for the cluster, with free ports on loopback and its log in directory.
// It has no certificates unless ExtraArguments names them. The cluster does not list it, so the caller must stop it.
func (c *Cluster) NewGateway(directory string) (*Node, error) {
	address, httpAddress, err := Config{}.chooseAddresses(0)
	return &Node{
		Address: address, HTTPAddress: httpAddress, LogPath: filepath.Join(directory, "gateway.log"), Binary: c.config.Binary, cluster: c, isGateway: true,
	}, err
}

func (n *Node) buildGatewayCommandLine() []string {
	arguments := []string{
		n.Binary, "gateway", "--listen", n.Address, "--http-listen", n.HTTPAddress, "--endpoints", strings.Join(n.cluster.Endpoints(), ","),
		"--exit-on-stdin-close",
	}
	return append(arguments, n.ExtraArguments...)
}
