package fleetbench

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// maxLogSize is the part at the end of a host's log that the observer receives.
const maxLogSize = 1 << 20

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

// sendProfiles sends empty files for a killed coordinator.
func (run *hostRun) sendProfiles(ctx context.Context) error {
	if _, err := run.waitForEvent(ctx, eventDetected); err != nil {
		return err
	}
	service := devcluster.Process{Name: run.host.name, MetricsAddress: run.host.getMetricsAddress()}
	cpuProfile, cpuError := service.FetchPage(ctx, "/debug/pprof/profile?seconds="+strconv.Itoa(run.plan.ProfileSeconds))
	allocationProfile, allocationError := service.FetchPage(ctx, "/debug/pprof/allocs")
	if err := errors.Join(cpuError, allocationError); err != nil {
		_, _ = fmt.Fprintln(run.log, "no profiles:", err) // The empty files show it too.
	}
	return errors.Join(run.sendFile(ctx, fileAllocation, []byte(allocationProfile)), run.sendFile(ctx, fileCPUProfile, []byte(cpuProfile)))
}

func (run *hostRun) getPath(name string) string { return filepath.Join(run.options.directory, name) }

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
