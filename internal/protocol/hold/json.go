package hold

import (
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// AppendJSON appends h as an object with "case", and "key" or "prefix". Bytes that are not UTF-8 are in "key_base64" or "prefix_base64".
func (h Hold) AppendJSON(dst []byte) []byte {
	dst = append(jsonl.AppendField(append(dst, '{'), "case", []byte(h.Case)), ',')
	return append(jsonl.AppendField(dst, h.GetKindName(), h.Key), '}')
}

// JSON decodes the result of AppendJSON.
type JSON struct {
	Case         string  `json:"case"`
	Key          *string `json:"key"`
	KeyBase64    []byte  `json:"key_base64"`
	Prefix       *string `json:"prefix"`
	PrefixBase64 []byte  `json:"prefix_base64"`
}

// ToHold returns a valid hold, or a non-retryable error.
func (j JSON) ToHold() (Hold, error) {
	if (j.Key != nil && j.KeyBase64 != nil) || (j.Prefix != nil && j.PrefixBase64 != nil) {
		return Hold{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "a field is given both as text and in base64")
	}
	if j.Key != nil {
		j.KeyBase64 = []byte(*j.Key)
	}
	if j.Prefix != nil {
		j.PrefixBase64 = []byte(*j.Prefix)
	}
	return New(j.Case, j.KeyBase64, j.PrefixBase64)
}
