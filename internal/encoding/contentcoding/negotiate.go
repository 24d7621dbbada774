package contentcoding

import (
	"mime"
	"strconv"
	"strings"
)

// Negotiate returns the coding that the values of an Accept-Encoding header prefer, or nil for none.
// Gzip, which costs less CPU, wins a tie. It ignores malformed elements.
func Negotiate(headerValues []string) *Coding {
	weights := map[string]float64{}
	for element := range strings.SplitSeq(strings.Join(headerValues, ","), ",") {
		name, parameters, err := mime.ParseMediaType(element)
		if err != nil {
			continue
		}
		weights[name] = 1
		if text, hasWeight := parameters["q"]; hasWeight {
			weights[name], _ = strconv.ParseFloat(text, 64)
		}
	}
	// Only gzip is universal enough to stand for the wildcard.
	if _, isNamed := weights[Gzip.Name]; !isNamed {
		weights[Gzip.Name] = weights["*"]
	}
	preferred := Gzip
	if weights[Zstd.Name] > weights[Gzip.Name] {
		preferred = Zstd
	}
	if weight := weights[preferred.Name]; weight > 0 && weight >= weights["identity"] {
		return preferred
	}
	return nil
}
