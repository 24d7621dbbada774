package textfile

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// utf16Validator copies valid UTF-16, and refuses the rest. The library's decoder would replace it
// with U+FFFD, which turns distinct keys into one.
type utf16Validator struct {
	transform.NopResetter
	order         binary.ByteOrder
	lineFeedCount int
}

// newTextValidator returns the validator for the text that starts with byteOrderMark.
func newTextValidator(byteOrderMark []byte) transform.Transformer {
	switch {
	case bytes.HasPrefix(byteOrderMark, []byte("\xff\xfe")):
		return &utf16Validator{order: binary.LittleEndian}
	case bytes.HasPrefix(byteOrderMark, []byte("\xfe\xff")):
		return &utf16Validator{order: binary.BigEndian}
	}
	return transform.Nop
}

func (v *utf16Validator) Transform(dst, src []byte, atEOF bool) (int, int, error) {
	size := 0
	for size < len(src) {
		character, width := v.decodeRune(src[size:])
		switch {
		case width == 0 && !atEOF && len(src)-size < 4:
			return size, size, transform.ErrShortSrc
		case width == 0:
			return size, size, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "line %d: invalid UTF-16: an unpaired surrogate or a truncated character", v.lineFeedCount+1)
		case size+width > len(dst):
			return size, size, transform.ErrShortDst
		case character == '\n':
			v.lineFeedCount++
		}
		size += copy(dst[size:], src[size:size+width])
	}
	return size, size, nil
}

// decodeRune returns a width of 0 unless text starts with a whole, valid character.
func (v *utf16Validator) decodeRune(text []byte) (character rune, width int) {
	if len(text) < 2 {
		return 0, 0
	}
	character = rune(v.order.Uint16(text))
	if !utf16.IsSurrogate(character) {
		return character, 2
	}
	if len(text) < 4 {
		return 0, 0
	}
	character = utf16.DecodeRune(character, rune(v.order.Uint16(text[2:])))
	if character == utf8.RuneError {
		return 0, 0
	}
	return character, 4
}
