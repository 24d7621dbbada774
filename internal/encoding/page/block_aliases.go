package page

import "github.com/telwick/telwick/internal/encoding/block"

// The former names of package block.
//
//nolint:revive // They are documented there.
type (
	BlockHeader  = block.Header
	BlockEncoder = block.Encoder
	BlockDecoder = block.Decoder
	Run          = block.Run
)

// The former names of package block.
const (
	BlockHeaderSize  = block.HeaderSize
	TargetBlockSize  = block.TargetSize
	MaxBlockSize     = block.MaxSize
	TargetRunRecords = block.TargetRunRecords
	CodecMinLZ       = block.CodecMinLZ
)

// The former names of package block.
var (
	ParseBlockHeader = block.ParseHeader
	CheckBlock       = block.Check
)
