package node

// limitReplicaMemory bounds what the running replica r keeps of earlier writes. An idle leader still ticks for its heartbeats.
func (l *loop) limitReplicaMemory(r *replica) {
	if r.group.IsLeader() && !r.apply.isOnWorker && r.apply.applier.IsEvictionDue(l.environment.Time) {
		r.group.ProposeEviction()
	}
	if r.group.IsLeader() {
		l.removeExpiredTable(r)
	}
}
