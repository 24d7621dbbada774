package testcluster

import (
	"slices"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
)

// HasFault reports whether status has a problem other than slowness, which a loaded machine really has.
func HasFault(status *admin.Status) bool {
	return slices.ContainsFunc(status.Problems, func(problem health.Problem) bool {
		return problem.Kind != health.KindDiskSlow && problem.Kind != health.KindNetworkSlow && problem.Kind != health.KindOverloaded
	})
}
