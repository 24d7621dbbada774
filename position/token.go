package position

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
)

// ErrInvalidToken reports a token that is damaged or has an unknown format version.
var ErrInvalidToken = errors.New("invalid token")

// A token is tokenPrefix followed by the unpadded URL-safe base64 of the encoded position and
// its CRC-32C. The prefix holds the format version.
const tokenPrefix = "t1."

var (
	tokenEncoding = base64.RawURLEncoding
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Token returns the resume token for p. It is valid in every cluster and never expires.
func (p Position) Token() string {
	payload := p.Encode()
	payload = binary.BigEndian.AppendUint32(payload, crc32.Checksum(payload, checksumTable))
	return tokenPrefix + tokenEncoding.EncodeToString(payload)
}

// ParseToken is the inverse of Token. Its errors wrap ErrInvalidToken.
func ParseToken(token string) (Position, error) {
	text, ok := strings.CutPrefix(token, tokenPrefix)
	if !ok {
		return Position{}, fmt.Errorf("%w: expected the format version prefix %q", ErrInvalidToken, tokenPrefix)
	}
	payload, err := tokenEncoding.DecodeString(text)
	if err != nil || len(payload) <= crc32.Size {
		return Position{}, fmt.Errorf("%w: truncated or not base64", ErrInvalidToken)
	}
	// Encoding again checks the checksum and refuses non-canonical base64.
	p, err := Decode(payload[:len(payload)-crc32.Size])
	if err != nil || p.Token() != token {
		return Position{}, fmt.Errorf("%w: checksum mismatch", ErrInvalidToken)
	}
	return p, nil
}

// MarshalText returns the token, so that a position is a token in JSON.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.Token()), nil }

// UnmarshalText parses a token.
func (p *Position) UnmarshalText(text []byte) (err error) {
	*p, err = ParseToken(string(text))
	return err
}
