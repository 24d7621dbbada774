package bench

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Placement assigns CPUs to the processes of a local run. The zero value pins nothing.
type Placement struct {
	serverCPUs              [][]uint64
	WriterCPUs, ScannerCPUs []uint64
}

// planPlacement divides the CPUs that this process may use. If they are too few, or the system
// cannot pin processes, it logs a warning and pins nothing.
func planPlacement(nodeCount, coresPerNode int, logger *slog.Logger) Placement {
	if coresPerNode == 0 {
		return Placement{}
	}
	allowed, err := listAllowedCPUs()
	placement := divideCPUs(allowed, nodeCount, coresPerNode)
	if !placement.IsPinned() {
		logger.Warn("running unpinned", "allowed_cpus", len(allowed), "required_cpus", nodeCount*coresPerNode+1, "error", err)
	}
	return placement
}

func listAllowedCPUs() ([]uint64, error) {
	if _, err := exec.LookPath("taskset"); err != nil {
		return nil, err
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

func divideCPUs(allowed []uint64, nodeCount, coresPerNode int) Placement {
	serverCount := nodeCount * coresPerNode
	if len(allowed) <= serverCount {
		return Placement{}
	}
	rest := allowed[serverCount:]
	placement := Placement{serverCPUs: slices.Collect(slices.Chunk(allowed[:serverCount], coresPerNode)), WriterCPUs: rest, ScannerCPUs: rest}
	if writerCount := min(8, max(1, len(rest)/3)); len(rest) > writerCount {
		placement.WriterCPUs, placement.ScannerCPUs = rest[:writerCount], rest[writerCount:]
	}
	return placement
}

// IsPinned reports whether the servers have CPUs of their own.
func (p Placement) IsPinned() bool { return len(p.serverCPUs) > 0 }

// PinServer returns the words that precede the command line of the server with index.
func (p Placement) PinServer(index int) []string {
	if index >= len(p.serverCPUs) {
		return nil
	}
	return pinCommand(p.serverCPUs[index])
}

// pinCoordinator confines this process, and the children that it does not pin, to the scanners' CPUs.
func (p Placement) pinCoordinator() error {
	if !p.IsPinned() {
		return nil
	}
	output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", formatCPUList(p.ScannerCPUs), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}

func pinCommand(cpus []uint64) []string {
	if len(cpus) == 0 {
		return nil
	}
	return []string{"taskset", "--cpu-list", formatCPUList(cpus)}
}

func formatCPUList(cpus []uint64) string {
	names := make([]string, len(cpus))
	for index, cpu := range cpus {
		names[index] = strconv.FormatUint(cpu, 10)
	}
	return strings.Join(names, ",")
}
