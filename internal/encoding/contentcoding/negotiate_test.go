package contentcoding

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNegotiationFollowsWeights(t *testing.T) {
	for header, expected := range map[string]*Coding{
		"":                        nil,
		"identity":                nil,
		"br, deflate":             nil,
		"gzip;q=0":                nil,
		"*;q=0":                   nil,
		"gzip;q=0, *":             nil,
		"gzip;q=x":                nil,
		"identity, gzip;q=0.5":    nil,
		"*":                       Gzip,
		"GZip ; Q=0.2,, ;":        Gzip,
		"deflate, gzip, br, zstd": Gzip,
		"zstd":                    Zstd,
		"gzip;q=0.9, zstd":        Zstd,
	} {
		assert.Same(t, expected, Negotiate([]string{header}), "Accept-Encoding: %s", header)
	}
}
