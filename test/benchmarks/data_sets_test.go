package benchmarks

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// dataSet holds keys in position order, and describes the value at each index.
type dataSet struct {
	name          string
	keys          []string
	valueSizes    []int
	meanValueSize int
	generateValue func(index, size int) []byte
}

func (d *dataSet) makeValue(index int) []byte { return d.generateValue(index, d.valueSizes[index]) }

func newUniformDataSet(name string, valueSize, keyCount int) dataSet {
	return dataSet{name, testcluster.MakeKeys("key", keyCount), slices.Repeat([]int{valueSize}, keyCount), valueSize, makeValue}
}

// newSkewedDataSet draws tags from a Zipf distribution, and value sizes from a Pareto distribution.
func newSkewedDataSet(keyCount int) dataSet {
	const minValueSize, maxValueSize, paretoShape = 200, 1 << 20, 1.1
	random := rand.New(rand.NewPCG(1, 1))
	tags, data, sizeSum := rand.NewZipf(random, 1.2, 1, uint64(keyCount)), dataSet{name: "skewed", generateValue: makeMixedValue}, 0
	for index := range keyCount {
		size := int(min(minValueSize*math.Exp(random.ExpFloat64()/paretoShape), maxValueSize))
		data.keys, data.valueSizes = append(data.keys, fmt.Sprintf("{u%d}/event/%d", tags.Uint64(), index)), append(data.valueSizes, size)
		sizeSum += size
	}
	slices.SortFunc(data.keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	data.meanValueSize = sizeSum / keyCount
	return data
}

// makeMixedValue returns log lines, a table of numbers or random bytes.
func makeMixedValue(index, size int) (value []byte) {
	random := rand.New(rand.NewPCG(uint64(index), 2))
	for kind := random.IntN(3); len(value) < size; {
		switch kind {
		case 0:
			value = fmt.Appendf(value, "level=info request=%08x path=/albums/%d status=200 duration=%dms\n", random.Uint32(), random.IntN(1e5), random.IntN(300))
		case 1:
			value = fmt.Appendf(value, "%d,%.4f,%.4f\n", random.IntN(1e4), random.NormFloat64(), random.ExpFloat64())
		default:
			value = append(value, byte(random.Uint32()))
		}
	}
	return value[:size]
}
