package page

import "crypto/sha256"

// ValueDigestSize bounds the size of a value digest.
const ValueDigestSize = sha256.Size

// AppendValueDigest appends to dst the SHA-256 of value, or value itself if that is shorter. Values
// come from users, so equal digests must imply equal values even for crafted input.
func AppendValueDigest(dst, value []byte) []byte {
	if len(value) < ValueDigestSize {
		return append(dst, value...)
	}
	digest := sha256.Sum256(value)
	return append(dst, digest[:]...)
}
