package page

// GetBodyChecksum returns the first bytes of an encoded body: its format version, and the checksum
// against which Decode verifies all the rest.
func GetBodyChecksum(body []byte) []byte { return body[:min(len(body), offsetRowCount)] }

// GetChecksum is GetBodyChecksum for a sealed body.
func (b *Body) GetChecksum() []byte { return GetBodyChecksum(b.head.data) }
