package faults

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// CheckMissingMount requires that a node refuses to run on an empty mount point.
const CheckMissingMount Check = "missing_mount"

// startWithoutMount restarts the node name with an empty piece directory, and then with its own.
func (r *run) startWithoutMount(ctx context.Context, name string) error {
	mountPoint := r.getDiskPath(name)
	unmountedDisk := r.getDiskCopyPath(name)
	return runSteps(
		func() error { return r.killProcesses(name) },
		func() error { return os.Rename(mountPoint, unmountedDisk) },
		func() error { return os.Mkdir(mountPoint, 0o700) },
		func() error { return r.Start(name) },
		func() error {
			err := r.waitForExit(ctx, name)
			r.report.expect(CheckMissingMount, err == nil, "on an empty mount point, %v", err)
			return r.Kill(name)
		},
		func() error { return errors.Join(os.RemoveAll(mountPoint), os.Rename(unmountedDisk, mountPoint)) },
		func() error { return r.Start(name) },
	)
}

func (r *run) waitForExit(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return poll.WaitUntil(ctx, pollInterval, func() error {
		isRunning, err := r.IsRunning(name)
		if isRunning {
			return fmt.Errorf("%s is still running after %s", name, operationTimeout)
		}
		return err
	})
}
