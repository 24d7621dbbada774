package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// decodeListBody decodes body into object, whose one required member is list. An error names expectedForm.
func decodeListBody[Element any](body io.Reader, object any, list *[]Element, expectedForm string) error {
	reader := openJSONBody(body)
	defer closeJSONBody(reader)
	err := json.UnmarshalRead(reader, object, batchOptions)
	if err == nil && *list == nil {
		err = errors.New("the list is missing")
	}
	switch {
	case err == nil:
		return nil
	case pb.HasCode(err, pb.Code_CODE_TOO_LARGE):
		return pb.ToError(err)
	}
	return fmt.Errorf("%.400w; expected %s", err, expectedForm)
}

// decodeBoundedList returns a list that is not nil, or errTooMany as soon as it exceeds maxCount.
func decodeBoundedList[Element any](decoder *jsontext.Decoder, maxCount int, errTooMany error) ([]Element, error) {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return nil, cmp.Or(err, errors.New("not an array"))
	}
	list := []Element{}
	for decoder.PeekKind() != ']' {
		if len(list) == maxCount {
			return nil, errTooMany
		}
		var element Element
		if err := json.UnmarshalDecode(decoder, &element); err != nil {
			return nil, err
		}
		list = append(list, element)
	}
	_, err := decoder.ReadToken()
	return list, err
}
