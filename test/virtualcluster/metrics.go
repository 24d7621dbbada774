package virtualcluster

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
)

// SumMetric adds the values of the running nodes.
func (c *Cluster) SumMetric(name string) (sum float64) {
	for _, node := range c.Nodes {
		_, metrics := c.Send(node, http.MethodGet, "/metrics")
		if _, rest, isFound := strings.Cut(metrics, "\n"+name+" "); isFound {
			value, err := strconv.ParseFloat(rest[:strings.IndexByte(rest, '\n')], 64)
			require.NoError(c, err)
			sum += value
		}
	}
	return sum
}
