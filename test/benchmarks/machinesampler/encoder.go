package main

import (
	"encoding/csv"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
)

const (
	timeColumn = "time"
	// unitsPerValue is the precision of the output. Totals are rounded before they are subtracted, so that errors do not accumulate.
	unitsPerValue = 1000
)

// encoder writes samples as rows of differences.
type encoder struct {
	output   *csv.Writer
	columns  []string
	previous map[string]float64
}

func newEncoder(output io.Writer) *encoder {
	return &encoder{output: csv.NewWriter(output), previous: map[string]float64{}}
}

// writeSample leaves the field of a column empty if values lacks it.
func (e *encoder) writeSample(values sample) error {
	for name := range values {
		if _, isKnown := e.previous[name]; !isKnown {
			e.previous[name] = 0
		}
	}
	var rows [][]string
	if len(e.columns) != len(e.previous) {
		others := slices.DeleteFunc(slices.Sorted(maps.Keys(e.previous)), func(name string) bool { return name == timeColumn })
		e.columns = append([]string{timeColumn}, others...)
		rows = append(rows, e.columns)
	}
	row := make([]string, len(e.columns))
	for index, name := range e.columns {
		if value, isPresent := values[name]; isPresent {
			units := math.Round(value * unitsPerValue)
			row[index] = strconv.FormatFloat((units-e.previous[name])/unitsPerValue, 'f', -1, 64)
			e.previous[name] = units
		}
	}
	return e.output.WriteAll(append(rows, row))
}
