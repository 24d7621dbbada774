package recovery

import (
	"slices"
	"testing"
)

// searchStates visits every reachable state breadth first. It returns the first violation, or "", and logs the states that lead to it.
func searchStates[State comparable](t *testing.T, initial State, expandState func(State, func(State)), findViolation func(State) string) string {
	parents := map[State]State{initial: initial}
	for queue := []State{initial}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		if violation := findViolation(state); violation != "" {
			var path []State
			for ; state != initial; state = parents[state] {
				path = append(path, state)
			}
			for _, state := range slices.Backward(path) {
				t.Logf("%+v", state)
			}
			return violation
		}
		expandState(state, func(next State) {
			if _, isSeen := parents[next]; !isSeen {
				parents[next], queue = state, append(queue, next)
			}
		})
	}
	t.Logf("no violation in %d states", len(parents))
	return ""
}
