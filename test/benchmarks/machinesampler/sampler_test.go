package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEncoderWritesDifferencesAndNewColumns(t *testing.T) {
	var output strings.Builder
	encoder := newEncoder(&output)
	for _, values := range []sample{
		{timeColumn: 100, "cpu": 0.0014},
		{timeColumn: 101, "cpu": 0.0028, "a,b": 7},
		{timeColumn: 102, "cpu": 0.0042},
		{timeColumn: 103, "cpu": 0.0042, "a,b": 5},
	} {
		require.NoError(t, encoder.writeSample(values))
	}
	assert.Equal(t, "time,cpu\n100,0.001\ntime,\"a,b\",cpu\n1,7,0.002\n1,,0.001\n1,-2,0\n", output.String())
}

func formatProcessStat(pid int, name string, userTicks, systemTicks int) *fstest.MapFile {
	return &fstest.MapFile{Data: fmt.Appendf(nil, "%d (%s) S 1 1 1 0 0 0 0 0 0 0 %d %d%s\n", pid, name, userTicks, systemTicks, strings.Repeat(" 0", 37))}
}

func TestSampleHoldsKernelCountersAndSelectedProcessesAndSeries(t *testing.T) {
	procDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(procDirectory, fstest.MapFS{
		"stat":         {Data: []byte("cpu  100 50 200 300 400 25 50 600 0 0\n")},
		"pressure/cpu": {Data: []byte("some avg10=0.00 avg60=0.00 avg300=0.00 total=2500000\n")},
		"net/dev":      {Data: []byte("header\nheader\nlo: 9 9 0 0 0 0 0 0 9 9 0 0 0 0 0 0\neth0: 2048 3 0 0 0 0 0 0 4096 5 0 0 0 0 0 0\n")},
		"7/comm":       {Data: []byte("telwick\n")}, "7/stat": formatProcessStat(7, "telwick", 100, 25),
		"8/comm": {Data: []byte("telwick\n")}, "8/stat": formatProcessStat(8, "telwick", 200, 25),
		"9/comm": {Data: []byte("bash\n")}, "9/stat": formatProcessStat(9, "bash", 900, 900),
	}))
	node := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "# HELP pages 1\npages{code=\"a b\"} 1e+03\nwrites 5\n")
	}))
	defer node.Close()
	source := &sampler{procDirectory: procDirectory, processNames: []string{"telwick"}, metricsURL: node.URL, series: regexp.MustCompile("pages"), client: node.Client()}
	expected := sample{
		"cpu.user": 1.5, "cpu.system": 2, "cpu.idle": 3, "cpu.iowait": 4, "cpu.interrupts": 0.75, "cpu.steal": 6, "pressure.cpu": 2.5,
		"network.eth0.received_kib": 2, "network.eth0.received_packets": 3, "network.eth0.sent_kib": 4, "network.eth0.sent_packets": 5,
		"process.telwick.user": 3, "process.telwick.system": 0.5, `pages{code="a b"}`: 1000,
	}
	assertSample := func(message string) {
		values, err := source.takeSample(t.Context())
		require.NoError(t, err)
		delete(values, timeColumn)
		assert.Equal(t, expected, values, message)
	}
	assertSample("every source answers")

	node.Close()
	require.NoError(t, os.RemoveAll(procDirectory+"/8"))
	delete(expected, `pages{code="a b"}`)
	assertSample("the total includes a process that has exited")
}
