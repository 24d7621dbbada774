package pageserver

import "github.com/telwick/telwick/internal/protocol/pb"

// oldJobPageSize is the PageRequest.MaxBytes of the jobs of release 0.3.0. Nothing else tells them from an application's scan.
const oldJobPageSize = 1 << 20

// checkJobCarriesHolds refuses an export or a copy that would succeed without the legal holds of the page.
func (b *pageBuild) checkJobCarriesHolds() error {
	request := b.request
	if !request.PrecedesHolds || request.MaxBytes != oldJobPageSize || request.KeysOnly || request.ValueDigests || !b.reader.GetHolds().MayOverlap(b.interval) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the cluster has legal holds, which an export or a copy of release 0.3.0 or earlier would drop: "+
		"upgrade this client. A scan of that release works with any page size other than %d bytes", oldJobPageSize)
}
