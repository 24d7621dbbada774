package pb

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Marshal encodes a message that the program built itself. It panics if a string field is not
// UTF-8, which is the only way for encoding to fail.
func Marshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
