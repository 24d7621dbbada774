package pb

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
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

// CountFields returns the number of top-level fields in an encoded message, up to a malformed one.
// It lets a receiver bound the memory of decoding: an empty element takes 2 bytes, and 100 decoded.
func CountFields(data []byte) (count int) {
	for ; ; count++ {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return count
		}
		data = data[size:]
	}
}
