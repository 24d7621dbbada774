package testcluster

import (
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

// ReadMetrics returns the metrics of node by name and labels.
func ReadMetrics(node *localcluster.Node) (map[string]float64, error) {
	response, err := http.Get(node.GetURL("/metrics"))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, valueText, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(valueText, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, err
}
