package recovery

import "github.com/telwick/telwick/test/recoverytest"

// recoveryCluster carries the helpers that only this package uses.
type recoveryCluster struct{ *recoverytest.Cluster }
