package pageserver

import (
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
)

func buildPageOptions(request *pb.PageRequest) storage.PageOptions {
	var knownCodes map[symbols.ID]symbols.Set
	if len(request.KnownSymbols) > 0 {
		knownCodes = map[symbols.ID]symbols.Set{}
	}
	for _, known := range request.KnownSymbols {
		// Without a hint, the page carries its symbols.
		if len(known.Codes) == symbols.SetSize {
			knownCodes[symbols.ID(known.TableId)] = symbols.Set(known.Codes)
		}
	}
	return storage.PageOptions{
		Prefix: request.Prefix, Contains: request.Contains, KeysOnly: request.KeysOnly, ValueDigests: request.ValueDigests, Verify: request.Verify,
		KnownCodes: knownCodes,
		MaxRecords: int(request.MaxRecords), MaxBytes: int(request.MaxBytes),
	}
}
