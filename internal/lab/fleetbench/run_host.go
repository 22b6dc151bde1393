package fleetbench

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// maxLogSize is the part at the end of a host's log that the observer receives.
	maxLogSize          = 1 << 20
	cheaterDropFraction = "0.5"
	// gatewaysPerGenerator share the requests of one host, as behind a load balancer.
	gatewaysPerGenerator = 4
)

// hostRun is the part of a run on a host other than the observer.
type hostRun struct {
	exchangeClient
	plan    *plan
	options runOptions
	// programDirectory has nimbara, nimbara-node and nimbara-lab.
	programDirectory string
	log              *os.File
	// tasks are the goroutines that end with the run.
	tasks sync.WaitGroup
	// failRun ends the run on this host, and has the cause reported.
	failRun context.CancelCauseFunc
}

var errRunEnded = errors.New("the observer has ended the run")

func runHost(parentContext context.Context, plan *plan, host host, options runOptions) error {
	executable, err := os.Executable()
	if err = errors.Join(err, clustersetup.CreateEmptyDirectory(options.directory)); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(options.directory, "log"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, cancel := context.WithCancelCause(parentContext)
	run := &hostRun{
		exchangeClient: exchangeClient{plan.Observer, host}, plan: plan, options: options,
		programDirectory: filepath.Dir(executable), log: log, failRun: cancel,
	}
	var usage []usageSample
	run.startTask(func() error {
		if _, err := run.waitForEvent(ctx, eventPreloaded); err != nil {
			return err
		}
		usage, err = recordUsage(ctx, host)
		return err
	})
	run.startTask(func() error { return run.runRole(ctx) })
	_, _ = run.waitForEvent(ctx, eventEnded) // A failure has canceled ctx with its cause.
	cancel(errRunEnded)
	run.tasks.Wait()

	failure := context.Cause(ctx)
	ctx, cancelCollection := context.WithTimeout(context.WithoutCancel(ctx), collectionTimeout)
	defer cancelCollection()
	if errors.Is(failure, errRunEnded) {
		failure = nil
	} else {
		failure = errors.Join(failure, run.sendFile(ctx, fileFailure, []byte(failure.Error())))
	}
	return errors.Join(failure, run.sendLog(ctx), run.sendFile(ctx, fileUsage, encodeUsage(usage)))
}

func (run *hostRun) startTask(task func() error) {
	run.tasks.Go(func() {
		if err := task(); err != nil {
			run.failRun(err)
		}
	})
}

func (run *hostRun) runRole(ctx context.Context) error {
	if run.host.role != devcluster.RoleCoordinator {
		if _, err := run.waitForEvent(ctx, eventConfigured); err != nil {
			return err
		}
	}
	if run.host.role == devcluster.RoleNode {
		return run.runNodes(ctx)
	}
	bundleDirectory := run.getPath("bundle")
	// The source stays in its initial state, so that it serves any number of runs.
	if err := os.CopyFS(bundleDirectory, os.DirFS(filepath.Join(run.options.bundlesDirectory, run.host.name))); err != nil {
		return err
	}
	service, err := run.startProcess(ctx, run.log,
		"nimbara", string(run.host.role), "--config", filepath.Join(bundleDirectory, clustersetup.ConfigFileName))
	if err != nil {
		return err
	}
	run.startTask(func() error { return run.sendProfiles(ctx) })
	switch run.host.role {
	case devcluster.RoleGateway:
		return run.runCustomer(ctx)
	case devcluster.RoleCoordinator:
		leaderName, err := run.waitForEvent(ctx, eventKill)
		if leaderName == run.host.name {
			service.stop(syscall.SIGKILL)
		}
		return err
	default:
		return nil
	}
}

// sendProfiles omits the profiles of a killed coordinator.
func (run *hostRun) sendProfiles(ctx context.Context) error {
	if _, err := run.waitForEvent(ctx, eventDetected); err != nil {
		return err
	}
	service := devcluster.Process{Name: run.host.name, MetricsAddress: run.host.getMetricsAddress()}
	cpuProfile, cpuError := service.FetchPage(ctx, "/debug/pprof/profile?seconds="+strconv.Itoa(run.plan.ProfileSeconds))
	allocationProfile, allocationError := service.FetchPage(ctx, "/debug/pprof/allocs")
	if err := errors.Join(cpuError, allocationError); err != nil {
		_, err = fmt.Fprintln(run.log, "no profiles:", err)
		return err
	}
	return errors.Join(run.sendFile(ctx, fileAllocation, []byte(allocationProfile)), run.sendFile(ctx, fileCPUProfile, []byte(cpuProfile)))
}

func (run *hostRun) runCustomer(ctx context.Context) error {
	gatewayCount := len(run.plan.Gateways)
	formatRate := func(totalRate float64) string { return fmt.Sprint(totalRate / float64(gatewayCount)) }
	logFlag, endpointFlag := "--log="+run.getPath("writes.log"), "--endpoint="+strings.Join(run.listEndpoints(), ",")
	if _, err := run.waitForEvent(ctx, eventJoined); err != nil {
		return err
	}
	preload, err := run.runLabCommand(ctx, "preload", logFlag, "--segments", strconv.Itoa(run.plan.SegmentCount/gatewayCount))
	if err != nil {
		return err
	}
	gateway := devcluster.Process{Name: run.host.name, MetricsAddress: run.host.getMetricsAddress()}
	err = poll.WaitUntil(ctx, exchangeRetryInterval, func() error {
		_, err := gateway.FetchPage(ctx, "/ready")
		return err
	})
	if err = errors.Join(err, run.sendFile(ctx, filePreload, preload)); err != nil {
		return err
	}
	if _, err := run.waitForEvent(ctx, eventPreloaded); err != nil {
		return err
	}
	samplesPath := run.getPath(string(fileSamples))
	traffic, err := run.startProcess(ctx, run.log, "nimbara-lab", "fleet", "traffic", logFlag, endpointFlag,
		"--uploads", formatRate(run.plan.WriteRate), "--downloads", formatRate(run.plan.ReadRate),
		"--duration", run.options.timeout.String(), "--samples", samplesPath)
	if err != nil {
		return err
	}
	if err := run.sendFile(ctx, fileReady, nil); err != nil {
		return err
	}
	if _, err := run.waitForEvent(ctx, eventRepaired); err != nil {
		return err
	}
	traffic.stop(syscall.SIGTERM) // The samples count the wrong answers, for which it exits with an error.
	samples, err := os.ReadFile(samplesPath)
	if err != nil {
		return err
	}
	if err := run.sendFile(ctx, fileSamples, samples); err != nil {
		return err
	}
	check, err := run.runLabCommand(ctx, "check", logFlag, endpointFlag)
	if err != nil {
		return err
	}
	return run.sendFile(ctx, fileCheck, check)
}

// listEndpoints returns this host's gateway and those that follow it in the plan.
func (run *hostRun) listEndpoints() (endpoints []string) {
	gateways := run.plan.listHosts(devcluster.RoleGateway)
	firstIndex := slices.Index(gateways, run.host)
	for offset := range min(gatewaysPerGenerator, len(gateways)) {
		endpoints = append(endpoints, "http://"+gateways[(firstIndex+offset)%len(gateways)].getAddress())
	}
	return endpoints
}

// runLabCommand returns the result of a "fleet" command, also one that reports a failed check.
func (run *hostRun) runLabCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	command := run.newCommand(ctx, &output, "nimbara-lab", append([]string{"fleet", "--json"}, arguments...)...)
	if err := command.Run(); err != nil && output.Len() == 0 {
		return nil, fmt.Errorf("fleet %s: %w", arguments[0], err)
	}
	return output.Bytes(), nil
}

func (run *hostRun) runNodes(ctx context.Context) error {
	nodes, err := run.startProcess(ctx, io.Discard, "nimbara-lab", "fleet", "nodes",
		"--dir", run.getPath("nodes"), "--host", run.host.address, "--region", run.host.region,
		"--first-port", strconv.Itoa(run.host.port), "--count", strconv.Itoa(run.plan.NodesPerHost))
	switch {
	case err != nil:
		return err
	case run.host.hasCheater || run.host.hasAuditOnlyNode:
		return run.runFaultyNode(ctx)
	case run.host.region != run.plan.LostRegion:
		return nil
	}
	if _, err := run.waitForEvent(ctx, eventLoss); err != nil {
		return err
	}
	if run.options.cutCommand == "" {
		return nodes.signalGroup(syscall.SIGSTOP)
	}
	if output, err := exec.CommandContext(ctx, "sh", "-c", run.options.cutCommand).CombinedOutput(); err != nil {
		return fmt.Errorf("--cut-command: %w: %s", err, output)
	}
	return nil
}

// runFaultyNode runs an honest node during the preload, and then restarts it with its fault.
func (run *hostRun) runFaultyNode(ctx context.Context) error {
	options := nodesOptions{
		directory: run.getPath("faulty"), host: run.host.address, region: run.host.region,
		allocation: defaultAllocation, count: 1, firstPort: run.host.port + run.plan.NodesPerHost,
	}
	var nodeID bytes.Buffer
	if err := initMissingNodes(ctx, run.options.getAdminConfigPath(), options, &nodeID); err != nil {
		return err
	}
	directoryFlag := "--data-dir=" + options.getDataDirectory(0)
	node, err := run.startProcess(ctx, run.log, "nimbara-node", "run", directoryFlag)
	if err != nil {
		return err
	}
	if _, err := run.waitForEvent(ctx, eventPreloaded); err != nil {
		return err
	}
	node.stop(syscall.SIGTERM)
	if run.host.hasAuditOnlyNode {
		_, err = run.startProcess(ctx, run.log, "nimbara-lab", "node", directoryFlag, "--behavior", "retries-only")
	} else if err = run.newCommand(ctx, run.log, "nimbara-lab", "damage", directoryFlag, "--drop", cheaterDropFraction).Run(); err == nil {
		_, err = run.startProcess(ctx, run.log, "nimbara-node", "run", directoryFlag)
	}
	if err != nil {
		return err
	}
	return run.sendFile(ctx, fileFaultyNodeID, bytes.TrimSpace(nodeID.Bytes()))
}

func (run *hostRun) getPath(name string) string { return filepath.Join(run.options.directory, name) }

// newCommand returns a command whose whole process group is killed when ctx ends.
func (run *hostRun) newCommand(ctx context.Context, output io.Writer, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(run.programDirectory, program), arguments...)
	command.Env = append(os.Environ(), config.ClientVariable+"="+run.options.getAdminConfigPath())
	command.Stdout = output
	command.Stderr = run.log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// childProcess fails the run if it exits without a call of stop.
type childProcess struct {
	pid                   int
	isStopping, hasExited chan struct{}
}

func (run *hostRun) startProcess(ctx context.Context, output io.Writer, program string, arguments ...string) (*childProcess, error) {
	command := run.newCommand(ctx, output, program, arguments...)
	if err := command.Start(); err != nil {
		return nil, err
	}
	child := &childProcess{pid: command.Process.Pid, isStopping: make(chan struct{}), hasExited: make(chan struct{})}
	run.startTask(func() error {
		defer close(child.hasExited)
		err := command.Wait()
		select {
		case <-child.isStopping:
			return nil
		default:
			return errors.Join(fmt.Errorf("%s %s exited", program, arguments[0]), err)
		}
	})
	return child, nil
}

func (child *childProcess) signalGroup(signal syscall.Signal) error {
	return syscall.Kill(-child.pid, signal)
}

func (child *childProcess) stop(signal syscall.Signal) {
	close(child.isStopping)
	_ = child.signalGroup(signal) // It fails only if the group has exited.
	<-child.hasExited
}

func (run *hostRun) sendLog(ctx context.Context) error {
	size, err := run.log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	_, err = io.Copy(compressor, io.NewSectionReader(run.log, max(0, size-maxLogSize), maxLogSize))
	return errors.Join(err, compressor.Close(), run.sendFile(ctx, fileLog, content.Bytes()))
}
