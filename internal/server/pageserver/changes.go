package pageserver

import (
	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// readPage returns a complete page unless the request has a trusted watermark.
func (b *pageBuild) readPage() (body *page.Body, deletions page.Deletions, next position.Position, routes []*pb.Route, err error) {
	options := buildPageOptions(b.request)
	options.IsLocal = b.isLocal
	if b.class == admission.ClassListing {
		limitToListing(&options)
		options.IsForeground = b.Scheduler.IsForeground(b.class)
	}
	since := b.request.Changes
	if !isTrusted(since, b.ClusterID, b.reader.GetWatermark()) || !b.reader.Continues(since) {
		body, next, routes, err = b.reader.ReadPage(b.interval, options)
		return body, deletions, next, routes, err
	}
	return b.reader.ReadChanges(b.interval, options, since)
}

// buildChangeClaim returns nil for a complete page.
func buildChangeClaim(deletions page.Deletions) *pb.ChangeClaim {
	if deletions.Proof == page.ProofComplete {
		return nil
	}
	return &pb.ChangeClaim{Proof: uint32(deletions.Proof), Keys: deletions.Keys, Versions: deletions.Versions}
}

// completeWatermark must follow readPage, since a page can reflect writes that followed the barrier.
func (b *pageBuild) completeWatermark() *pb.Watermark {
	watermark := b.reader.GetWatermark()
	if watermark != nil {
		b.reader.AddHead(watermark)
	}
	return watermark
}

// isTrusted reports whether a partition with the watermark current has the cluster, the recovery epoch and the versions of since, which may be nil.
func isTrusted(since *pb.ChangeRequest, clusterID string, current *pb.Watermark) bool {
	return since.GetSinceVersion() != 0 && since.ClusterId == clusterID &&
		since.RecoveryEpoch == current.RecoveryEpoch && since.SinceVersion <= current.NextVersion
}

func validateChangeRequest(request *pb.PageRequest) error {
	switch proof := request.Changes.GetFallbackProof(); {
	case request.Changes == nil:
	case request.KeysOnly || request.ValueDigests || len(request.Contains) > 0:
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "a change page has every changed value whole, so it excludes keys_only, value_digests and contains")
	case proof < uint32(page.ProofUnchangedKeys) || proof > uint32(page.ProofNone):
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "fallback_proof is %d; expected %d to %d", proof, page.ProofUnchangedKeys, page.ProofNone)
	}
	return nil
}
