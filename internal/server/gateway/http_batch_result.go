package gateway

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/telwick/telwick/internal/kvclient"
)

type jsonBatchResult struct {
	Error          *errorBody `json:"error,omitempty"`
	FailedIndexes  []int      `json:"failed_indexes,omitempty"`
	FailureReasons []string   `json:"failure_reasons,omitempty"`
	// Versions and Values have a decimal string or null for each mutation.
	Versions []*string `json:"versions"`
	Values   []*string `json:"values,omitempty"`
}

// encodeBatchResult returns the response to a batch that has succeeded or has failures and may have err, and the error in it.
func encodeBatchResult(batch batchRequest, result kvclient.BatchResult, err error) ([]byte, error) {
	encoded := jsonBatchResult{Versions: make([]*string, len(batch.mutations))}
	if slices.ContainsFunc(batch.mutations, func(m kvclient.Mutation) bool { return m.Add != nil }) {
		encoded.Values = make([]*string, len(batch.mutations))
	}
	for i, version := range result.Versions {
		if version == 0 {
			continue
		}
		encoded.Versions[i] = new(strconv.FormatUint(version, 10))
		if batch.mutations[i].Add != nil {
			encoded.Values[i] = new(strconv.FormatInt(result.Sums[i], 10))
		}
	}
	for _, failure := range result.Failures {
		encoded.FailedIndexes = append(encoded.FailedIndexes, failure.Index)
		encoded.FailureReasons = append(encoded.FailureReasons, formatFailureReason(classifyFailure(failure)))
	}
	if len(result.Failures) > 0 {
		if first := result.Failures[0]; err == nil {
			err = fmt.Errorf("%d of %d mutations failed, and the others are applied: mutation %d: %w", len(result.Failures), len(batch.mutations), first.Index, first.Err)
		}
		encoded.Error = &errorBody{Code: classifyError(err).name, Message: err.Error()}
	}
	body, _ := json.Marshal(encoded) // It has only strings and integers.
	return append(body, '\n'), err
}
