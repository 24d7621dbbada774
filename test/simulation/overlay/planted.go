package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

const (
	controllerPausePath = "internal/control/cuts/pause.go"
	nodePausePath       = "internal/replication/node/pause.go"
	groupCutPath        = "internal/replication/group/cut.go"

	mutationsPath         = "internal/replication/statemachine/mutations.go"
	holdsPath             = "internal/replication/statemachine/holds.go"
	snapshotResumePath    = "internal/storage/snapshot_resume.go"
	snapshotIncrementPath = "internal/storage/snapshot_increment.go"
)

// plantedBugs holds edits of the repository's files, each of which breaks cuts, holds, recoveries, incremental snapshots, versions or the stop of a fork. The simulation must find them all.
var plantedBugs = map[string][]edit{
	"early-resume": {{controllerPausePath, `\tvar startTime time\.Time`, `
		if *decisionTime = time.Now(); len(leaders) > 0 {
			var results []*pb.CutStepResult
			for i := range nodeIDs {
				current.routing.run(ctx, tiers[len(tiers)-1].step, nodeIDs[i:i+1], tiers[len(tiers)-1].replyTimeout)
				results = append(results, current.routing.run(ctx, &pb.CutStep{Kind: pb.CutStep_KIND_RESUME, PauseId: current.id}, nodeIDs[i:i+1], stepTimeout)...)
			}
			return results, nil
		}
		$0`, 1}},
	"entry-after-timeout": {
		{nodePausePath, `l\.endPause\(step\.PauseId, false\)`, "for _, r := range l.pause.replicas { r.group.ResumeProposals(); l.runEffects(r) }", 1},
		{groupCutPath, `g\.pause = pauseState\{\}`, "g.pause.isPaused = false", 1},
		{groupCutPath, `!g\.pause\.isPaused \|\| `, "", 1},
	},
	"entry-in-later-term": {{groupCutPath, `g\.getLeaderTerm\(\) != g\.pause\.term`, "g.getLeaderTerm() == 0", 1}},
	"resume-of-late-node": {{controllerPausePath, `failure != "" \{`, `failure != "" && tier.step != tiers[0].step {`, 1}},
	"entry-in-right-side": {
		{nodePausePath, `\tpause\.timer\.Stop\(\)`, `$0
		for r := range l.listDataReplicas(position.NewSet(position.All())) {
			if !pause.isKnown[r.group.PartitionID()] && r.group.PauseProposals() {
				pause.replicas = append(pause.replicas, r)
			}
		}`, 1},
		{nodePausePath, `\tbudget +pauseBudget`, "$0; isKnown map[uint64]bool", 1},
		{nodePausePath, `\tfor r := range l\.listDataReplicas\(positions\) \{`, "pause.isKnown = map[uint64]bool{}; $0 pause.isKnown[r.group.PartitionID()] = true", 1},
	},
	"increment-keeps-deleted-keys": {
		{snapshotResumePath, `m\.write\(&block\.Row\{Hash: staged\.Hash.*`, "", 1}, {snapshotIncrementPath, `digest != expectedDigest`, "false", 1},
	},
	"increment-is-not-installed":        {{snapshotIncrementPath, `staged\.increment\.addTo\(base, .*`, "base)", 1}},
	"atomic-writes-before-all-verdicts": {{mutationsPath, `!request\.IsAtomic && !v\.hasFailed`, "!v.hasFailed", 1}},
	"atomic-across-a-bound":             {{mutationsPath, `len\(request\.Mutations\) < 2`, "true", 1}},
	"atomic-retry-applies-again":        {{"internal/replication/statemachine/write.go", `record\.id\); isApplied`, "$0 && !request.IsAtomic", 1}},
	"hold-lost-in-right-side":           {{holdsPath, `\tright\.set\(.*`, "", 1}},
	"hold-lost-in-snapshot":             {{"internal/replication/snapshot/header.go", `state\.HoldChunks = nil`, "$0; chunks = nil", 1}},
	"hold-lost-in-restart":              {{"internal/replication/statemachine/metadata.go", `listHoldChunks\(metadata\)`, "nil", 1}},
	"hold-ignored-by-run":               {{holdsPath, `!run\.IfAbsent && `, "false && ", 1}},
	"version-jump-omitted":              {{"internal/replication/group/write.go", `g\.proposals\.versionJumpTerm != term && `, "false && ", 1}},
	"version-jump-repeats":              {{"internal/replication/statemachine/versions.go", `return 1 \+ computeBranchID\(.*`, "return 1<<31 + first.Sequence*0", 1}},
	"fork-with-equal-terms":             {{"internal/replication/group/term.go", `random>>\(64-RandomTermBits\)`, "random*0", 1}},
	"fork-stops-only-follower":          {{"internal/replication/group/receive.go", `case \*pb\.ReplicaControl_Fork:`, "$0 if true { return }", 1}},
	"recovery-without-guard":            {{"internal/protocol/pb/timeline_change.go", `p\.CanAbsentNodesServe && `, "false && ", 1}},
	"recovery-forgets-stored-plan":      {{"internal/control/recovery/participant.go", `case change\.Reference == nil:`, "case change.Vote.GetDecided() == undecided:", 1}},
}

// plantBug stores the edited files below root in contents, by their absolute paths.
func plantBug(root, name string, contents map[string][]byte) error {
	root, err := filepath.Abs(root)
	if err != nil {
		return err
	}
	if plantedBugs[name] == nil {
		return fmt.Errorf("PLANTED_BUG is %q; expected one of %v", name, slices.Sorted(maps.Keys(plantedBugs)))
	}
	for _, e := range plantedBugs[name] {
		if err := e.editFiles(root, contents); err != nil {
			return fmt.Errorf("plant the bug %s: %w", name, err)
		}
	}
	return nil
}
