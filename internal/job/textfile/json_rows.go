package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// jsonRows reads objects that follow each other or are the elements of arrays.
type jsonRows struct {
	keySpec     KeySpec
	pathColumns []PathColumn
	recorder    *rowRecorder
	source      errorRecorder
	decoder     *jsontext.Decoder
	// fieldDecoder and fieldSource are reused for each search in a row.
	fieldDecoder jsontext.Decoder
	fieldSource  bytes.Buffer
	lineNumber   int
	key          []byte
	row          jsontext.Value
	// changeMarkers is the result of listChangeMarkers.
	changeMarkers []string
	// strictErr is nil unless the row has a lone surrogate or a repeated name, which only its key may not have.
	strictErr error
	// hasRepeatedField is set by findField, if strictErr is.
	hasRepeatedField bool
}

var (
	strictOptions = []jsontext.Options{jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false)}
	// lenientOptions also admit invalid bytes, which readRow refuses itself.
	lenientOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
)

func newJSONRows(text io.Reader, keySpec KeySpec, pathColumns []PathColumn) *jsonRows {
	rows := &jsonRows{keySpec: keySpec, pathColumns: pathColumns, recorder: &rowRecorder{source: text}, changeMarkers: listChangeMarkers(keySpec)}
	rows.source.source = rows.recorder
	rows.decoder = jsontext.NewDecoder(&rows.source, lenientOptions...)
	return rows
}

func (r *jsonRows) GetLineNumber() int { return r.lineNumber }

func (r *jsonRows) Read() (page.Record, error) {
	err := r.readRow()
	if err == nil {
		err = r.encodeKey()
	}
	if err == nil {
		err = pb.ValidateRecord(r.key, r.row)
	}
	switch {
	case err == nil:
		return page.Record{Key: r.key, Value: r.row}, nil
	case errors.Is(r.source.err, errRowTooLong):
		return page.Record{}, pb.Errorf(pb.Code_CODE_TOO_LARGE, "line %d: %v", r.lineNumber, errRowTooLong)
	case r.source.err != nil:
		return page.Record{}, r.source.err
	case errors.Is(err, io.EOF):
		return page.Record{}, io.EOF
	}
	return page.Record{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "line %d: %v", r.lineNumber, err)
}

func (r *jsonRows) readRow() error {
	row, err := r.readElement()
	if err != nil {
		pending := r.recorder.pending.Bytes()
		r.lineNumber = r.recorder.takenLineCount + 1 + countLineFeeds(pending) - countLineFeeds(bytes.TrimLeft(pending, "[, \t\r\n"))
		return err
	}
	r.recorder.takeUntil(r.decoder.InputOffset())
	r.lineNumber = r.recorder.takenLineCount + 1 - countLineFeeds(row)
	if row.Kind() != '{' {
		return fmt.Errorf("expected a JSON object, but found %.40s", row)
	}
	r.row = append(r.row[:0], row...)
	if r.strictErr = r.row.Compact(strictOptions...); r.strictErr != nil {
		if !utf8.Valid(row) {
			return errors.New("the row has invalid UTF-8: save the file as UTF-8")
		}
		if err := r.row.Compact(lenientOptions...); err != nil {
			return err
		}
	}
	for _, marker := range r.changeMarkers {
		if r.findField(r.row, marker) != nil {
			return fmt.Errorf("the row has %q, so it describes a change, %s", marker, changeRecordAdvice)
		}
	}
	for _, column := range r.pathColumns {
		if r.findField(r.row, column.name) == nil {
			r.row = column.appendTo(r.row)
		}
	}
	return nil
}

func countLineFeeds(text []byte) int { return bytes.Count(text, []byte("\n")) }

// readElement returns the next value, and skips the brackets of top-level arrays.
func (r *jsonRows) readElement() (jsontext.Value, error) {
	for {
		kind := r.decoder.PeekKind()
		if kind != ']' && (kind != '[' || r.decoder.StackDepth() > 0) {
			return r.decoder.ReadValue()
		}
		if _, err := r.decoder.ReadToken(); err != nil {
			return nil, err
		}
	}
}

func (r *jsonRows) encodeKey() error {
	r.key, r.hasRepeatedField = r.key[:0], false
	for _, field := range r.keySpec.Fields {
		value := r.findField(r.row, field)
		part := r.decodeScalar(value)
		if part == nil {
			// DynamoDB wraps each row, and the wrapper matches an attribute named "item".
			name, item := r.getOnlyMember(r.row)
			if attribute := r.findField(item, field); name == "Item" && attribute != nil {
				value, part = attribute, r.decodeScalar(attribute)
			}
		}
		if value == nil {
			return fmt.Errorf("the row has no key field %q: %.80s", field, r.row)
		}
		if r.strictErr != nil && (r.hasRepeatedField || !value.IsValid()) {
			return fmt.Errorf("the key field %q has a duplicate name or a lone surrogate: %.80s", field, r.row)
		}
		if len(part) == 0 {
			return fmt.Errorf("the key field %q is %.80s: expected a number or a non-empty string; a nested field is named as outer.inner", field, value)
		}
		r.key = r.keySpec.appendPart(r.key, part)
	}
	return nil
}

// findField returns the member of object with the name path, else its only member with that name in
// another letter case, else the nested member that the dots of path lead to, else nil.
func (r *jsonRows) findField(object jsontext.Value, path string) (found jsontext.Value) {
	var exact jsontext.Value
	matchCount := 0
	for name, value := range r.listMembers(object) {
		switch {
		case string(name) == path && r.strictErr == nil:
			return value
		case string(name) == path:
			r.hasRepeatedField, exact = r.hasRepeatedField || exact != nil, value
		case strings.EqualFold(string(name), path):
			found, matchCount = value, matchCount+1
		}
	}
	if exact != nil {
		return exact
	} else if matchCount == 1 {
		return found
	}
	if outer, inner, ok := strings.Cut(path, "."); ok {
		return r.findField(r.findField(object, outer), inner)
	}
	return nil
}

// getOnlyMember returns a nil value unless object has exactly one member.
func (r *jsonRows) getOnlyMember(object jsontext.Value) (onlyName string, onlyValue jsontext.Value) {
	for name, value := range r.listMembers(object) {
		if onlyValue != nil {
			return "", nil
		}
		onlyName, onlyValue = string(name), value
	}
	return onlyName, onlyValue
}

// listMembers requires valid JSON, and yields nothing unless it is an object. Its loops cannot nest.
func (r *jsonRows) listMembers(object jsontext.Value) iter.Seq2[[]byte, jsontext.Value] {
	return func(yield func([]byte, jsontext.Value) bool) {
		if object.Kind() != '{' {
			return
		}
		r.fieldSource = *bytes.NewBuffer(object)
		decoder := &r.fieldDecoder
		decoder.Reset(&r.fieldSource, lenientOptions...)
		readValue := func() jsontext.Value {
			value, _ := decoder.ReadValue()
			end := int(decoder.InputOffset())
			return object[end-len(value) : end]
		}
		_, _ = decoder.ReadToken()
		for decoder.PeekKind() == '"' {
			if !yield(unquote(readValue()), readValue()) {
				return
			}
		}
	}
}

// unquote requires a JSON string, and replaces its lone surrogates.
func unquote(quoted []byte) []byte {
	text, _ := jsontext.AppendUnquote(nil, quoted)
	return text
}
