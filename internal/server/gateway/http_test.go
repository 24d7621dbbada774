package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestJSONPageRoundTripsWithinItsEstimate(t *testing.T) {
	data := rapid.SliceOf(rapid.Byte())
	record := rapid.Custom(func(t *rapid.T) kvclient.Record {
		return kvclient.Record{Key: data.Draw(t, "key"), Value: data.Draw(t, "value"), Version: rapid.Uint64().Draw(t, "version")}
	})
	rapid.Check(t, func(t *rapid.T) {
		next := position.New(1, make([]byte, rapid.IntRange(0, position.MaxKeySize).Draw(t, "bound size")))
		page := &kvclient.Page{Records: rapid.SliceOf(record).Draw(t, "records"), Interval: position.Interval{End: next}, ClusterID: "id"}
		page.Watermark.Interval, page.Watermark.RecoveryEpoch = page.Interval, rapid.Uint64().Draw(t, "recovery epoch")
		metadata := pageMetadata{recoveries: listRecoveries(nil, page.Watermark)}
		encoded := appendJSONPage(nil, page, metadata, false, func() {})
		require.LessOrEqual(t, len(encoded), estimateJSONSize(page, metadata))

		var actual struct {
			Records []struct {
				Key, Value []byte
				Version    uint64 `json:",string"`
			}
			Next position.Position `json:"next_token"`
		}
		require.NoError(t, json.Unmarshal(encoded, &actual))
		require.Equal(t, next, actual.Next)
		require.Len(t, actual.Records, len(page.Records))
		for i, expected := range page.Records {
			require.Equal(t, expected, kvclient.Record(actual.Records[i]))
		}
	})
}

func TestBatchDecoderStopsEarlyInALongToken(t *testing.T) {
	filler := strings.Repeat("1", maxBatchBodySize)
	for _, start := range []string{`{"`, `{"mutations": [{"`, `{"mutations": [{"value": "`, `{"mutations": [{"delete": `, `{"mutations": []} "`} {
		body := strings.NewReader(start + filler)
		_, err := decodeBatch(body)
		require.Equal(t, "too_large", classifyError(classifyBodyError(err)).name, "%s: %.200v", start, err)
		require.LessOrEqual(t, int(body.Size())-body.Len(), 3*maxMutationTextSize, start)
	}
}

func TestBatchDecoderAdmitsLargestMutationsWithEscapes(t *testing.T) {
	encode := func(size int) string {
		return strings.ReplaceAll(base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{0xff}, size)), "/", `\/`)
	}
	mutation := `{"key": "` + encode(limits.MaxKeySize) + `", "value": "` + encode(limits.MaxValueSize) + `"}`
	batch, err := decodeBatch(strings.NewReader(`{"mutations": [` + strings.Repeat(mutation+",", 4) + mutation + "]}"))
	require.NoError(t, err)
	require.Len(t, batch.mutations, 5)
}

func TestSmallBatchAllocatesNoReadBuffer(t *testing.T) {
	const batchCount = 1000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range batchCount {
		_, err := decodeBatch(strings.NewReader(`{"mutations": [{"key": "YQ==", "add": "1"}]}`))
		require.NoError(t, err)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/batchCount, batchReadSize)
}

func TestErrorsQuoteOnlyTheStartOfLongInput(t *testing.T) {
	long := strings.Repeat("x", limits.MaxValueSize)
	_, batchErr := decodeBatch(strings.NewReader(`{"mutations": [{"` + long + `": 1}]}`))
	_, segmentErr := scanrange.Parameters{Segment: long}.Resolve()
	require.Less(t, len(batchErr.Error()), 1000)
	require.Less(t, len(segmentErr.Error()), 1000)
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add([]byte(`{"mutations": [{"key": "YQ==", "value": ""}, {"key": "Yg==", "delete": true}]}`))
	f.Add([]byte(`{"mutations": [{"key": [1]}]} x`))
	f.Add([]byte(`{"atomic": true, "mutations": [{"key": "YQ==", "add": "-1"}, {"key": "Yg==", "check_only": true, "if_version": 7}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		batch, err := decodeBatch(bytes.NewReader(body))
		if err != nil {
			require.False(t, classifyError(classifyBodyError(err)).isRetryable, err)
		}
		for _, mutation := range batch.mutations {
			require.True(t, mutation.Delete || mutation.CheckOnly || mutation.Add != nil || mutation.Value != nil)
		}
	})
}

func FuzzDecodeGRPCBatch(f *testing.F) {
	const emptyMutation = "\x0a\x00"
	f.Add([]byte(emptyMutation + "\x0a\x03\x0a\x01k"))
	f.Add(bytes.Repeat([]byte(emptyMutation), limits.MaxBatchMutations+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		request := &telwickv1.BatchRequest{}
		if err := decodeRequest(data, request); err != nil {
			require.False(t, classifyError(err).isRetryable, err)
		}
		require.LessOrEqual(t, len(request.Mutations), limits.MaxBatchMutations)
	})
}

func FuzzParseScanQuery(f *testing.F) {
	f.Add("token=" + position.Segment(1, 2).Start.Token() + "&segment=1/2&prefix=%7Ba%7D&limit=5&max_bytes=9&keys_only=1")
	f.Fuzz(func(t *testing.T, query string) {
		request, err := parseScanQuery(query)
		if err == nil {
			_, err = scanrange.Parameters{Token: request.Token, End: request.End, Segment: request.Segment, Prefix: request.Prefix}.Resolve()
		}
		if err != nil {
			require.False(t, classifyError(err).isRetryable, err)
		}
	})
}
