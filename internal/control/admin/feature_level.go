package admin

import (
	"github.com/telwick/telwick/internal/health"
)

// findOutdatedNodes returns a problem for each running member that its peers refuse for its binary.
func (s *statusCollection) findOutdatedNodes() (problems []health.Problem) {
	requiredLevel := s.table.GetFeatureLevels().GetRequired()
	for _, record := range s.table.ListNodes() {
		if answer := s.answers[record.Id].GetNode(); answer != nil && answer.SupportedFeatureLevel < requiredLevel {
			problems = append(problems, health.NewProblem(health.KindOutdated, record.Id,
				"runs a binary of feature level %d, and the cluster requires level %d; upgrade it", answer.SupportedFeatureLevel, requiredLevel))
		}
	}
	return problems
}
