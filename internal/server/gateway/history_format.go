package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// A caller can present a history to a node of release 0.3.0, so both formats are those of that release, and
// hold the witnesses where it ignores them. Only that release reads the time, which is in Unix microseconds.
//
// The history of a page is a change token. Its version is the time, and the key of its end packs the witnesses.
//
// That of a range is rangeHistoryPrefix, the cluster ID, a dot, and the unpadded URL-safe base64 of the time, the
// packed heads and the CRC-32 of both. With markerHistoryPrefix, from release 0.3.0, the time is followed by the
// index of a head that stands in for the witnesses.
const (
	// pageScopePrefix and the cluster ID are the scope of the token.
	pageScopePrefix     = "/history/"
	rangeHistoryPrefix  = "h1."
	markerHistoryPrefix = "h2."
	historyTimeSize     = 8
	// maxRangeHeadCount includes the witnesses.
	maxRangeHeadCount = 64
)

// seenHistory is the content of a history.
type seenHistory struct {
	clusterID string
	// interval is what the history must show to be intact. Its heads can lack a part of it.
	interval  position.Interval
	heads     []watermark.SeenHead
	witnesses watermark.Witnesses
	// marker, from release 0.3.0, is one of heads that a restore of any partition has lost, or zero.
	marker watermark.SeenHead
	// isOfPage is false for the history of a range, whose verification ends a scan.
	isOfPage bool
}

// encodeWitnesses returns a head with version 0 for each witness.
func (h seenHistory) encodeWitnesses(interval position.Interval) (heads []watermark.SeenHead) {
	for _, witness := range h.witnesses {
		if witness.Timestamp != 0 {
			heads = append(heads, watermark.SeenHead{Interval: interval, RecoveryEpoch: witness.NodeID, Head: watermark.Head{BranchID: witness.Timestamp}})
		}
	}
	return heads
}

// addPacked adds the heads and the witnesses in packed, and reports whether they are valid.
func (h *seenHistory) addPacked(packed []byte) bool {
	heads, err := watermark.UnpackHeads(packed)
	witnessCount := 0
	for _, head := range heads {
		if head.Version != 0 {
			h.heads = append(h.heads, head)
		} else if witnessCount++; witnessCount <= len(h.witnesses) {
			h.witnesses[witnessCount-1], h.interval = watermark.Witness{NodeID: head.RecoveryEpoch, Timestamp: head.BranchID}, head.Interval
		}
	}
	return err == nil && len(heads) <= maxRangeHeadCount
}

// formatPageHistory requires a shared head.
func formatPageHistory(w watermark.Watermark, clusterID string, witnesses watermark.Witnesses) string {
	packed := watermark.PackHeads(nil, seenHistory{witnesses: witnesses}.encodeWitnesses(position.All()))
	mark := w.ToMark(position.Interval{Start: w.HeadPosition, End: w.HeadPosition})
	if end := position.New(math.MaxUint64, packed); mark.Interval.Start.Hash() != math.MaxUint64 {
		mark.Interval.End = end
	}
	mark.Version = uint64(w.SendTime.UnixMicro())
	return mark.FormatToken(watermark.Scope(pageScopePrefix + clusterID))
}

func parsePageHistory(text string) (h seenHistory, err error) {
	mark, scope, err := watermark.ParseToken(text)
	clusterID, isHistory := strings.CutPrefix(string(scope), pageScopePrefix)
	if err != nil || !isHistory || (!mark.Interval.IsEmpty() && !h.addPacked([]byte(mark.Interval.End.Key()))) {
		return h, newInvalidError("history or %s is %.40q; expected %s, or the history of a page", historyHeader, text, emptyHistory)
	}
	h.clusterID, h.interval, h.isOfPage = clusterID, position.Interval{Start: mark.Interval.Start, End: position.End()}, true
	h.heads = []watermark.SeenHead{{Interval: h.interval, RecoveryEpoch: mark.RecoveryEpoch, Head: mark.Head}}
	return h, nil
}

func (h seenHistory) formatRange(listTime time.Time) string {
	payload := binary.BigEndian.AppendUint64(nil, uint64(listTime.UnixMicro()))
	payload = watermark.PackHeads(payload, slices.Concat(h.heads, h.encodeWitnesses(h.interval)))
	payload = binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload))
	return rangeHistoryPrefix + h.clusterID + "." + base64.RawURLEncoding.EncodeToString(payload)
}

func parseRangeHistory(text string) (h seenHistory, err error) {
	errInvalid := newInvalidError("history is %.40q; expected one from /v1/histories or ListHistories", text)
	rest, hasMarker := strings.CutPrefix(text, markerHistoryPrefix)
	if !hasMarker && !strings.HasPrefix(text, rangeHistoryPrefix) {
		return h, errInvalid
	}
	clusterID, encoded, _ := strings.Cut(strings.TrimPrefix(rest, rangeHistoryPrefix), ".")
	payload, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	size := len(payload) - crc32.Size
	if err != nil || size <= historyTimeSize || crc32.ChecksumIEEE(payload[:size]) != binary.BigEndian.Uint32(payload[size:]) {
		return h, errInvalid
	}
	packed, markerIndex := payload[historyTimeSize:size], -1
	if hasMarker {
		packed, markerIndex = packed[1:], int(packed[0])
	}
	if !h.addPacked(packed) || markerIndex >= len(h.heads) {
		return h, errInvalid
	}
	if h.clusterID = clusterID; hasMarker {
		h.interval, h.marker = position.All(), h.heads[markerIndex]
	}
	return h, nil
}
