package group_test

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

// countTerms returns what term would be without random terms.
func countTerms(term uint64) uint64 {
	const initialTerm = 5
	if electionCount := term >> group.RandomTermBits; electionCount > 0 {
		return initialTerm + electionCount
	}
	return term
}

func formatMessage(received group.Received) string {
	message := received.Raft
	if message == nil {
		return strings.TrimPrefix(fmt.Sprintf("%T", received.Control.Kind), "*pb.ReplicaControl_")
	}
	term := countTerms(message.GetTerm())
	if message.GetType() == raftpb.MsgPreVote || (message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()) {
		term = countTerms(message.GetTerm()-1) + 1
	}
	text := fmt.Sprintf("%s term=%d", message.GetType(), term)
	switch message.GetType() {
	case raftpb.MsgApp:
		text += fmt.Sprintf(" entries=%s commit=%d", formatEntries(message.Entries), message.GetCommit())
		if len(message.Entries) > 0 && !group.IsAwaitedAppend(message) {
			text += " lazy"
		}
	case raftpb.MsgAppResp, raftpb.MsgReadIndexResp:
		text += fmt.Sprint(" index=", message.GetIndex())
	}
	if message.GetReject() {
		text += " rejected"
	}
	return text
}

var urgencySuffixes = map[group.SyncUrgency]string{group.SyncWithCycle: " with the cycle", group.SyncLazily: " lazily"}

func formatEntries(entries []*raftpb.Entry) string {
	if len(entries) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d..%d", entries[0].GetIndex(), entries[len(entries)-1].GetIndex())
}

func formatNotice(g *group.Group, notice group.Notice) string {
	switch notice {
	case group.LeaderChanged:
		return fmt.Sprintf("%s: node=%d term=%d", notice, g.GetRoute().LeaderNodeId, countTerms(g.Term()))
	case group.DescriptorChanged:
		text := fmt.Sprintf("%s: epoch=%d share=%.2f", notice, g.Descriptor().Epoch, g.Span().Interval.Fraction())
		for _, member := range g.Descriptor().Members {
			text += fmt.Sprintf(" n%d=%s", member.NodeId, strings.ToLower(strings.TrimPrefix(member.Role.String(), "ROLE_")))
		}
		return text
	}
	return string(notice)
}

func formatResult(err error) string {
	if err == nil {
		return "ok"
	}
	return fmt.Sprintf("%s (%s)", pb.ToError(err).Code.FormatLabel(), pb.ToError(err).Message)
}
