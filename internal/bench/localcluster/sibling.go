package localcluster

import "path/filepath"

// NewSibling returns a stopped node with the flags of n, free ports, and its files in directory.
// The cluster does not list it, so the caller must stop it.
func (n *Node) NewSibling(directory string) (*Node, error) {
	address, httpAddress, err := Config{}.chooseAddresses(n.index)
	if err != nil {
		return nil, err
	}
	dataDirectory := filepath.Join(directory, "sibling")
	return &Node{
		Address: address, HTTPAddress: httpAddress, DataDirectory: dataDirectory, LogPath: dataDirectory + ".log",
		Binary: n.Binary, cluster: n.cluster, index: n.index,
	}, nil
}
