package jsonl

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// MaxLineSize admits the largest record with every byte escaped.
const MaxLineSize = 8 << 20

// Reader reads records. It uses jsontext because encoding/json replaces invalid UTF-8 and
// unpaired surrogates, which would change keys and values without an error.
type Reader struct {
	lines         *bufio.Scanner
	lineNumber    int
	line          bytes.Buffer
	decoder       jsontext.Decoder
	record        page.Record
	text          []byte
	isQuarantined bool
}

// NewReader returns a reader of the UTF-8 text in source.
func NewReader(source io.Reader) *Reader {
	lines := bufio.NewScanner(source)
	lines.Buffer(make([]byte, 0, 64<<10), MaxLineSize)
	return &Reader{lines: lines}
}

// Read returns the next record, which is valid until the next call, or io.EOF. It skips blank
// lines; an unusable version is 0. A line that is malformed or has an unknown field yields an
// INVALID_ARGUMENT error with its number.
func (r *Reader) Read() (page.Record, error) {
	for r.lines.Scan() {
		r.lineNumber++
		line := bytes.TrimSpace(r.lines.Bytes())
		if len(line) == 0 {
			continue
		}
		if err := r.parseLine(line); err != nil {
			if r.lines.Err() != nil { // The read error truncated the line.
				break
			}
			return page.Record{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "line %d: %v", r.lineNumber, err)
		}
		return r.record, nil
	}
	switch err := r.lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return page.Record{}, pb.Errorf(pb.Code_CODE_TOO_LARGE, "line %d: longer than the limit of %d bytes", r.lineNumber+1, MaxLineSize)
	case err != nil:
		return page.Record{}, err
	}
	return page.Record{}, io.EOF
}

// IsQuarantined reports whether the last record is from AppendQuarantinedRecord.
func (r *Reader) IsQuarantined() bool { return r.isQuarantined }

func (r *Reader) parseLine(line []byte) error {
	if line[0] != '{' {
		return fmt.Errorf("expected one JSON object on each line, with no array, comment or other text around it, but the line starts with %q",
			line[:min(len(line), 16)])
	}
	r.line = *bytes.NewBuffer(line)
	r.decoder.Reset(&r.line)
	if err := r.parseObject(); errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the JSON object is incomplete: each record must be on one line")
	} else if syntaxErr, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d: %w", syntaxErr.ByteOffset+1, syntaxErr.Err)
	} else if err != nil {
		return err
	}
	if rest := line[r.decoder.InputOffset():]; len(rest) > 0 {
		return fmt.Errorf("unexpected %q after the JSON object", rest[:min(len(rest), 16)])
	}
	return pb.ValidateRecord(r.record.Key, r.record.Value)
}

func (r *Reader) parseObject() error {
	if _, err := r.decoder.ReadToken(); err != nil {
		return err
	}
	keyCount, valueCount := 0, 0
	r.record.Version, r.isQuarantined = 0, false
	for r.decoder.PeekKind() != '}' {
		token, err := r.decoder.ReadToken()
		if err != nil {
			return err
		}
		name := strings.ToLower(token.String())
		content, err := r.decoder.ReadValue()
		if err != nil {
			return err
		}
		switch name {
		case "key", "key_base64":
			keyCount++
			r.record.Key, err = r.decodeField(r.record.Key[:0], name, content)
		case "value", "value_base64":
			valueCount++
			r.record.Value, err = r.decodeField(r.record.Value[:0], name, content)
		case "version":
			r.record.Version, _ = strconv.ParseUint(string(bytes.Trim(content, `"`)), 10, 64)
		case "quarantined":
			if r.isQuarantined = content.Kind() == 't'; !r.isQuarantined {
				err = errors.New(`field "quarantined" must be true or absent`)
			}
		default:
			err = fmt.Errorf(`unknown field %.80q: a record has only "key", "value" and "version"`, name)
		}
		if err != nil {
			return err
		}
	}
	if keyCount != 1 {
		return fmt.Errorf(`expected one "key" or "key_base64" field, found %d`, keyCount)
	}
	if valueCount != 1 {
		return fmt.Errorf(`expected one "value" or "value_base64" field, found %d`, valueCount)
	}
	_, err := r.decoder.ReadToken()
	return err
}

// decodeField appends the bytes of a key or value field to dst.
func (r *Reader) decodeField(dst []byte, name string, content jsontext.Value) (_ []byte, err error) {
	if content.Kind() != '"' {
		return nil, fmt.Errorf("field %q must be a JSON string, but starts with %s", name, content[:min(len(content), 16)])
	}
	if !strings.HasSuffix(name, "_base64") {
		return jsontext.AppendUnquote(dst, content)
	}
	r.text, err = jsontext.AppendUnquote(r.text[:0], content)
	if err == nil {
		dst, err = base64.StdEncoding.AppendDecode(dst, r.text)
	}
	if err != nil {
		return nil, fmt.Errorf("field %q: %w", name, err)
	}
	return dst, nil
}
