package testbed

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/nimbara/nimbara/internal/lab/cpulimit"
	"github.com/nimbara/nimbara/internal/lab/disks"
	"github.com/nimbara/nimbara/internal/lab/nodehost"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// joinsPerSecond keeps the handshakes of the joining nodes of shared processes within their timeouts.
	joinsPerSecond    = 250
	diskStateFileName = "disks.state"
)

// Hardware describes the machines that the processes stand for. The zero value emulates nothing.
type Hardware struct {
	// HasHardDisks gives each node an emulated disk with a page cache of DiskCacheBytes.
	HasHardDisks   bool
	DiskCacheBytes ByteSize
	// ScrubInterval is that of storagenode.Options.
	ScrubInterval time.Duration
	// NodeCores, WorkerCores and GatewayCores are the mean CPU limits of one process, or 0 for none.
	NodeCores, WorkerCores, GatewayCores float64
	// CPUSpread is the highest limit of a role over its lowest. 0 means 1.
	CPUSpread float64
	// LabProgram is the nimbara-lab that runs the processes with an emulated environment. The default
	// is the one in the binary directory.
	LabProgram string
}

// GetLabProgram returns the first word of a command line of nimbara-lab.
func (hardware Hardware) GetLabProgram() string { return cmp.Or(hardware.LabProgram, "nimbara-lab") }

func (hardware Hardware) validateLimits() error {
	if !(min(hardware.NodeCores, hardware.WorkerCores, hardware.GatewayCores) >= 0 &&
		cmp.Or(hardware.CPUSpread, 1) >= 1) {
		return fmt.Errorf("CPU limits are %v, %v and %v cores with a spread of %v, expected at least 0 and 1",
			hardware.NodeCores, hardware.WorkerCores, hardware.GatewayCores, hardware.CPUSpread)
	}
	return nil
}

// newNodeLauncher returns a value for Launch.GetCommandLine. It replaces nimbara-node where that
// cannot provide the hardware.
func newNodeLauncher(options Options, directory string) func(devcluster.Process) []string {
	if options.NodesPerProcess <= 1 && !options.HasHardDisks && options.ScrubInterval == 0 {
		return options.GetCommandLine
	}
	processCount := options.NodeCount / max(options.NodesPerProcess, 1)
	template := nodehost.Config{
		StartInterval:  time.Duration(processCount) * time.Second / joinsPerSecond,
		ScrubInterval:  options.ScrubInterval,
		DiskCacheBytes: int64(options.DiskCacheBytes),
	}
	if options.HasHardDisks {
		template.DiskStatePath = filepath.Join(directory, diskStateFileName)
	}
	return func(process devcluster.Process) []string {
		if process.Role == devcluster.RoleNode {
			config := template
			// A node's name is the path of its data from the working directory.
			config.DataDirectories = append([]string{process.Name}, process.GuestNames...)
			return append([]string{options.GetLabProgram()}, config.ListArguments()...)
		}
		if options.GetCommandLine == nil {
			return nil
		}
		return options.GetCommandLine(process)
	}
}

// StartCPULimits applies the CPU limits of hardware to the running processes.
func (bed *Testbed) StartCPULimits(ctx context.Context, hardware Hardware) (*cpulimit.Limiter, error) {
	processes, err := bed.ListProcesses()
	if err != nil {
		return nil, err
	}
	meanCores := map[devcluster.Role]float64{
		devcluster.RoleNode:    hardware.NodeCores,
		devcluster.RoleWorker:  hardware.WorkerCores,
		devcluster.RoleGateway: hardware.GatewayCores,
	}
	spread := cmp.Or(hardware.CPUSpread, 1)
	coresByPID, countsByRole := map[int]float64{}, map[devcluster.Role]int{}
	for _, process := range processes {
		if process.PID == 0 || meanCores[process.Role] == 0 {
			continue
		}
		// Multiples of the golden ratio are evenly spread, so each region has slow and fast processes.
		_, quantile := math.Modf(0.5 + float64(countsByRole[process.Role])*math.Phi)
		countsByRole[process.Role]++
		coresByPID[process.PID] = meanCores[process.Role] * 2 * (1 + quantile*(spread-1)) / (1 + spread)
	}
	return cpulimit.Start(ctx, coresByPID)
}

// DiskFigures is the work of all emulated disks in an interval, divided by its operations.
type DiskFigures struct {
	Seeks            float64 `json:"seeks"`
	ReadSeeks        float64 `json:"read_seeks"`
	Flushes          float64 `json:"flushes"`
	ReadMegabytes    float64 `json:"read_mb"`
	WrittenMegabytes float64 `json:"written_mb"`
	DiskSeconds      float64 `json:"disk_seconds"`
	// Utilization is the fraction of the interval in which the mean disk was busy.
	Utilization float64 `json:"utilization"`
}

// StartDiskMeter begins an interval, which finish ends. Its result is nil without emulated disks.
func (bed *Testbed) StartDiskMeter() (finish func(operationCount, diskCount int) *DiskFigures) {
	if bed.diskState == nil {
		return func(int, int) *DiskFigures { return nil }
	}
	initialUsage, start := bed.diskState.GetUsage(), time.Now()
	return func(operationCount, diskCount int) *DiskFigures {
		usage, divisor := bed.diskState.GetUsage().Subtract(initialUsage), float64(max(operationCount, 1))
		return &DiskFigures{
			Seeks:            float64(usage.SeekCount) / divisor,
			ReadSeeks:        float64(usage.ReadSeekCount) / divisor,
			Flushes:          float64(usage.FlushCount) / divisor,
			ReadMegabytes:    float64(usage.ReadBytes) / 1e6 / divisor,
			WrittenMegabytes: float64(usage.WrittenBytes) / 1e6 / divisor,
			DiskSeconds:      usage.GetBusyTime().Seconds() / divisor,
			Utilization:      usage.GetBusyTime().Seconds() / time.Since(start).Seconds() / float64(diskCount),
		}
	}
}

func (bed *Testbed) openDiskState(directory string) (err error) {
	if bed.diskState, err = disks.OpenState(filepath.Join(directory, diskStateFileName)); err == nil {
		bed.diskState.SetEnabled(true)
	}
	return err
}
