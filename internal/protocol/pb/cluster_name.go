package pb

// CheckEqualClusterName returns INVALID_ARGUMENT unless d, an initial member of a new cluster, has clusterName,
// which is the --cluster-name of another at address.
func (d *NodeDescription) CheckEqualClusterName(address, clusterName string) error {
	if d.ClusterName == clusterName {
		return nil
	}
	return Errorf(Code_CODE_INVALID_ARGUMENT, "the nodes of a new cluster need one --cluster-name, and it is %q at %s and %q at %s",
		d.ClusterName, d.Node.GetAddress(), clusterName, address)
}
