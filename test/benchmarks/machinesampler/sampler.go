package main

import (
	"bufio"
	"context"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const (
	ticksPerSecond = 100
	sectorsPerKiB  = 2
	// processListInterval is the number of samples between two searches of all processes.
	processListInterval = 5
)

// sample holds totals by column. Times are in seconds.
type sample map[string]float64

type sampler struct {
	procDirectory string
	processNames  []string
	metricsURL    string
	series        *regexp.Regexp
	client        *http.Client

	sampleCount int
	processes   []procfs.Proc
	// processStats keeps the last reading of each process, so that totals do not fall when one exits.
	processStats map[int]procfs.ProcStat
}

// takeSample omits the columns of a source that this kernel lacks, and of a node that does not answer.
func (s *sampler) takeSample(ctx context.Context) (sample, error) {
	proc, err := procfs.NewFS(s.procDirectory)
	if err != nil {
		return nil, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return nil, err
	}
	cpu := stat.CPUTotal
	values := sample{
		timeColumn: float64(time.Now().UnixMilli()) / 1e3, "cpu.user": cpu.User + cpu.Nice, "cpu.system": cpu.System,
		"cpu.interrupts": cpu.IRQ + cpu.SoftIRQ, "cpu.idle": cpu.Idle, "cpu.iowait": cpu.Iowait, "cpu.steal": cpu.Steal,
	}
	for _, resource := range []string{"cpu", "io"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			values["pressure."+resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	s.addProcesses(proc, values)
	addNetwork(proc, values)
	s.addDisks(values)
	s.addMetrics(ctx, values)
	return values, nil
}

func (s *sampler) addProcesses(proc procfs.FS, values sample) {
	if s.processStats == nil {
		s.processStats = map[int]procfs.ProcStat{}
	}
	if s.sampleCount%processListInterval == 0 {
		all, _ := proc.AllProcs()
		s.processes = slices.DeleteFunc(all, func(process procfs.Proc) bool {
			name, err := process.Comm()
			return err != nil || !slices.Contains(s.processNames, name)
		})
	}
	s.sampleCount++
	for _, process := range s.processes {
		if stat, err := process.Stat(); err == nil {
			s.processStats[process.PID] = stat
		}
	}
	for _, stat := range s.processStats {
		values["process."+stat.Comm+".user"] += float64(stat.UTime) / ticksPerSecond
		values["process."+stat.Comm+".system"] += float64(stat.STime) / ticksPerSecond
	}
}

func addNetwork(proc procfs.FS, values sample) {
	devices, _ := proc.NetDev()
	for name, device := range devices {
		if name != "lo" && device.TxPackets > 0 {
			prefix := "network." + name
			values[prefix+".sent_kib"], values[prefix+".received_kib"] = float64(device.TxBytes>>10), float64(device.RxBytes>>10)
			values[prefix+".sent_packets"], values[prefix+".received_packets"] = float64(device.TxPackets), float64(device.RxPackets)
		}
	}
	if self, err := proc.Self(); err == nil {
		if counters, err := self.Snmp(); err == nil && counters.RetransSegs != nil {
			values["tcp.retransmissions"] = *counters.RetransSegs
		}
	}
}

func (s *sampler) addDisks(values sample) {
	devices, err := blockdevice.NewFS(s.procDirectory, "/sys")
	if err != nil {
		return
	}
	disks, _ := devices.ProcDiskstats()
	for _, disk := range disks {
		if disk.WriteIOs > 0 {
			prefix := "disk." + disk.DeviceName
			values[prefix+".busy"] = float64(disk.IOsTotalTicks) / 1e3
			values[prefix+".read_kib"], values[prefix+".written_kib"] = float64(disk.ReadSectors/sectorsPerKiB), float64(disk.WriteSectors/sectorsPerKiB)
		}
	}
}

func (s *sampler) addMetrics(ctx context.Context, values sample) {
	if s.metricsURL == "" {
		return
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.metricsURL, nil)
	if err != nil {
		return
	}
	response, err := s.client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		line := lines.Text()
		separator := strings.LastIndexByte(line, ' ')
		if separator < 0 || line[0] == '#' || !s.series.MatchString(line[:separator]) {
			continue
		}
		if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil {
			values[line[:separator]] = value
		}
	}
}
