package fence

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/replication/lineage"
)

// This file has the steps of the model that start a process.

// The restart flags.
const (
	reboots = 1 << iota
	copiesDisk
	// swapsLog and swapsRecord start from that part of the image, and keep the former part in the image.
	swapsLog
	swapsRecord
	swapsDisk = swapsLog | swapsRecord
)

var restartFlagMasks = func() (masks []int) {
	for mask := range 2 * swapsRecord {
		if mask&copiesDisk == 0 || mask&swapsDisk == 0 {
			masks = append(masks, mask)
		}
	}
	return masks
}()

// getDisk returns the durable part of p.
func getDisk(p modelProcess) modelProcess {
	p.id, p.earlierLineage = 0, 0
	for partition := range p.replicas {
		p.replicas[partition].stepDown()
		p.replicas[partition].fence = 0
	}
	return p
}

// spendRestart reports whether the budget allows a restart of p with flags.
func spendRestart(w *world, p, flags int) bool {
	remaining := &w.remaining.restarts
	switch {
	case getNodeID(p) != 1:
		remaining = &w.remaining.peerRestarts
	case flags&swapsDisk == swapsDisk:
		remaining = &w.remaining.restores
	case flags&swapsDisk != 0:
		remaining = &w.remaining.logRestores
	}
	mayCopy := flags&copiesDisk == 0 || spend(&w.remaining.copies)
	return spend(remaining) && mayCopy && (flags&swapsDisk == 0 || w.image.lineage != 0)
}

func (m *model) restart(w *world, p, flags int) bool {
	if !spendRestart(w, p, flags) {
		return false
	}
	process, image := &w.processes[p], &w.image
	*process = getDisk(*process)
	if flags&copiesDisk != 0 {
		*image = *process
	}
	if flags&swapsLog != 0 {
		process.replicas, image.replicas = image.replicas, process.replicas
		process.logPosition, image.logPosition = image.logPosition, process.logPosition
	}
	if flags&swapsRecord != 0 {
		process.lineage, image.lineage = image.lineage, process.lineage
		process.acceptedID, image.acceptedID = image.acceptedID, process.acceptedID
	}
	hasMarker, isOldDisk := flags&reboots == 0, flags&swapsDisk != 0 && m.defect != markerIsRestored
	m.start(w, p, startConditions{matchesMarker: hasMarker && !isOldDisk})
	return true
}

func (m *model) startClone(w *world) bool {
	w.processes[cloneIndex], w.image = w.image, modelProcess{}
	m.start(w, cloneIndex, startConditions{})
	return true
}

func (m *model) swapWitness(w *world) {
	witness := &w.processes[witnessIndex]
	if w.pausedWitness != 0 {
		witness.lineage, w.pausedWitness = w.pausedWitness, witness.lineage
		return
	}
	w.pausedWitness = witness.lineage
	m.start(w, witnessIndex, startConditions{matchesMarker: m.defect == clonedWitnessCounts})
}

// startConditions are fields of lineage.Disk.
type startConditions struct{ matchesMarker bool }

func (m *model) start(w *world, p int, conditions startConditions) {
	process := &w.processes[p]
	if remaining := &w.remaining; remaining.restores+remaining.logRestores+remaining.clones == 0 {
		w.image = modelProcess{}
		remaining.elections, remaining.lateElections = remaining.elections+remaining.lateElections, 0
	}
	w.lastID++
	process.id = w.lastID
	disk := lineage.Disk{
		LogPosition: process.getLogPosition(), LogSequence: uint64(max(process.replicas[left].completeSequence, process.replicas[right].completeSequence)),
		MatchesMarker: conditions.matchesMarker,
	}
	if m.defect == logPositionIsIgnored {
		disk.LogPosition = math.MaxUint64
	}
	operation := fmt.Sprint("start", conditions, disk.LogPosition, disk.LogSequence)
	m.changeLineage(process, operation, uint64(process.id), func(state *lineage.State) *lineage.State {
		disk.Record = proto.CloneOf(state.GetRecord())
		if m.defect == markerDropsExclusion && disk.MatchesMarker {
			disk.Record.Exclusions = nil
		}
		return lineage.Start(getNodeID(p), uint64(process.id), disk)
	})
	for partition := range process.replicas {
		if r := &process.replicas[partition]; r.exists {
			r.fence = m.internFence(New(getNodeID(p), m.getDescriptor(r, partition), uint64(r.completeSequence)))
		}
	}
}
