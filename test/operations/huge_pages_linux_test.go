package operations

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

func TestHeapIsAdvisedToUseHugePagesWithoutBecomingResident(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil || os.Getpagesize() != 4096 {
		t.Skip("the kernel has no transparent huge pages, or has pages of over 4 KiB")
	}
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true, ExtraArguments: []string{"--memory=1GiB"}})
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", cluster.Nodes()[0].PID()))
	require.NoError(t, err)
	var advisedKiB, residentKiB int
	for _, match := range regexp.MustCompile(`(?s)\nSize: *(\d+).*?\nRss: *(\d+).*?\nVmFlags:([^\n]*)`).FindAllSubmatch(mappings, -1) {
		if regexp.MustCompile(`\bhg\b`).Match(match[3]) {
			mappingKiB, _ := strconv.Atoi(string(match[1]))
			mappingResidentKiB, _ := strconv.Atoi(string(match[2]))
			advisedKiB, residentKiB = advisedKiB+mappingKiB, residentKiB+mappingResidentKiB
		}
	}
	require.Greater(t, advisedKiB, 256<<10)
	require.Less(t, residentKiB, advisedKiB/2)
}
