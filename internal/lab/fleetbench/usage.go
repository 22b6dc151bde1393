package fleetbench

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	usageInterval = time.Second
	// workerUsageInterval resolves the stages of a batch.
	workerUsageInterval = 250 * time.Millisecond
	diskSectorSize      = 512
)

// recordedMetrics selects the series of /metrics that a usageSample keeps.
var recordedMetrics = regexp.MustCompile(
	`^(nimbara_worker_|nimbara_coordinator_(demoted|problem)|nimbara_\w+_(sum|count)\b|process_resident_memory|go_gc_duration_seconds_count)`)

// usageSample is the state of one machine, which includes every host that shares it.
type usageSample struct {
	Time time.Time `json:"time"`
	// Counters only grow, except that the time of a program omits its exited processes. Times are in seconds.
	Counters map[string]float64 `json:"counters"`
	// Metrics is empty while the host's service does not answer.
	Metrics map[string]float64 `json:"metrics,omitempty"`
}

// recordUsage samples the machine until ctx ends.
func recordUsage(ctx context.Context, host host) (samples []usageSample, err error) {
	interval := usageInterval
	if host.role == devcluster.RoleWorker {
		interval = workerUsageInterval
	}
	poll.RunNowAndAtEachTick(ctx, interval, func() {
		sample := usageSample{Time: time.Now(), Counters: map[string]float64{}}
		if readError := errors.Join(readProcessorCounters(sample.Counters), readDeviceCounters(sample.Counters)); readError != nil {
			err = readError
		}
		if host.role != devcluster.RoleNode {
			sample.Metrics = fetchMetrics(ctx, host)
		}
		samples = append(samples, sample)
	})
	return samples, err
}

func readProcessorCounters(counters map[string]float64) error {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	statistics, statisticsError := fileSystem.Stat()
	times := statistics.CPUTotal
	counters["cores/user"] = times.User + times.Nice
	counters["cores/system"] = times.System
	counters["cores/interrupts"] = times.IRQ + times.SoftIRQ
	counters["cores/stolen"] = times.Steal
	counters["cores/disk_wait"] = times.Iowait
	counters["cores/idle"] = times.Idle
	counters["context_switches"] = float64(statistics.ContextSwitches)
	processes, err := fileSystem.AllProcs()
	for _, process := range processes {
		// A process may exit meanwhile. Kernel threads have no memory.
		if status, err := process.Stat(); err == nil && status.VSize > 0 {
			counters["program_cores/"+status.Comm] += status.CPUTime()
		}
	}
	return errors.Join(statisticsError, err)
}

func readDeviceCounters(counters map[string]float64) error {
	self, selfError := procfs.Self()
	devices, err := blockdevice.NewDefaultFS()
	if err = errors.Join(selfError, err); err != nil {
		return err
	}
	interfaces, networkError := self.NetDev()
	for name, traffic := range interfaces {
		if traffic.TxPackets > 0 {
			counters["sent_bytes/"+name] = float64(traffic.TxBytes)
			counters["sent_packets/"+name] = float64(traffic.TxPackets)
			counters["received_bytes/"+name] = float64(traffic.RxBytes)
			counters["received_packets/"+name] = float64(traffic.RxPackets)
		}
	}
	protocols, protocolError := self.Snmp()
	if protocolError == nil && protocols.RetransSegs != nil && protocols.ActiveOpens != nil {
		counters["tcp_retransmissions"] = *protocols.RetransSegs
		counters["tcp_dials"] = *protocols.ActiveOpens
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		if disk.WriteIOs > 0 {
			counters["disk_busy/"+disk.DeviceName] = float64(disk.IOsTotalTicks) / 1000
			counters["disk_read_bytes/"+disk.DeviceName] = float64(disk.ReadSectors * diskSectorSize)
			counters["disk_written_bytes/"+disk.DeviceName] = float64(disk.WriteSectors * diskSectorSize)
		}
	}
	return errors.Join(networkError, protocolError, err)
}

func fetchMetrics(ctx context.Context, host host) map[string]float64 {
	page, _ := devcluster.Process{MetricsAddress: host.getMetricsAddress()}.FetchPage(ctx, "/metrics") // The page is then empty.
	metrics := map[string]float64{}
	for line := range strings.Lines(page) {
		if separator := strings.LastIndexByte(line, ' '); separator > 0 && recordedMetrics.MatchString(line) {
			if value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64); err == nil && value != 0 {
				metrics[strings.Clone(line[:separator])] = value
			}
		}
	}
	return metrics
}

func encodeUsage(samples []usageSample) []byte {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	// Counters and metrics are finite, and a buffer accepts every write.
	_ = json.NewEncoder(compressor).Encode(samples)
	_ = compressor.Close()
	return content.Bytes()
}

// usageSeries is the samples of one host, in time order.
type usageSeries []usageSample

func loadUsage(path string) (series usageSeries, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&series)
	}
	if err != nil || len(series) < 2 {
		return nil, errors.Join(fmt.Errorf("%s has %d samples, expected at least 2", path, len(series)), err)
	}
	return series, nil
}

// findIndex returns the index of the first sample from start on, or of the last sample.
func (series usageSeries) findIndex(start time.Time) int {
	index, _ := slices.BinarySearchFunc(series, start, func(sample usageSample, start time.Time) int { return sample.Time.Compare(start) })
	return min(index, len(series)-1)
}

// selectInterval returns at least two samples, which approximate the interval.
func (series usageSeries) selectInterval(start, end time.Time) usageSeries {
	first := min(series.findIndex(start), len(series)-2)
	return series[first : max(series.findIndex(end), first+1)+1]
}

// getRates returns the growth of each counter per second.
func (series usageSeries) getRates() map[string]float64 {
	first, last := series[0], series[len(series)-1]
	rates := map[string]float64{}
	for name, value := range last.Counters {
		rates[name] = (value - first.Counters[name]) / last.Time.Sub(first.Time).Seconds()
	}
	return rates
}
