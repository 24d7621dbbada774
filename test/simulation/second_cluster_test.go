package simulation

import "context"

// newSecondCluster returns a stopped cluster with its own configuration, network and invariants, for a
// scenario. It enables three of faultNames.
func (s *simulation) newSecondCluster(name string, faultNames []string) *simulation {
	second := newSimulation(s.t, s.random.Uint64())
	second.logger = s.logger.With("role", name)
	second.config.FaultWeights = map[string]int{}
	for range 3 {
		second.config.FaultWeights[pick(s.random, faultNames...)]++
	}
	second.network.SetConditions(second.getCalmConditions())
	return second
}

func (s *simulation) stopSecondCluster(second *simulation) {
	second.stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counters.addAll(second.counters)
}

// injectFaults returns when ctx and every fault have ended. Its old disks are no older than the call.
func (s *simulation) injectFaults(ctx context.Context) {
	s.network.SetConditions(s.config.Network)
	newInjector(s).run(ctx)
	s.network.SetConditions(s.getCalmConditions())
}
