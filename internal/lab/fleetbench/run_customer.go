package fleetbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// gatewaysPerGenerator share the requests of one host, as behind a load balancer.
const gatewaysPerGenerator = 4

func (run *hostRun) runCustomer(ctx context.Context) error {
	gatewayCount := len(run.plan.Gateways)
	formatRate := func(totalRate float64) string { return fmt.Sprint(totalRate / float64(gatewayCount)) }
	logPath := run.getPath("writes.log")
	logFlag, endpointFlag := "--log="+logPath, "--endpoint="+strings.Join(run.listEndpoints(), ",")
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
	preloadLog, err := os.Stat(logPath)
	if err != nil {
		return err
	}
	samplesPath := run.getPath(string(fileSamples))
	traffic, err := run.startProcess(ctx, run.log, "nimbara-lab", "fleet", "traffic", logFlag, endpointFlag,
		"--uploads", formatRate(run.plan.WriteRate), "--downloads", formatRate(run.plan.ReadRate),
		"--duration", run.options.timeout.String(), "--samples", samplesPath)
	if err != nil {
		return err
	}
	if err := errors.Join(waitForGrowth(ctx, logPath, preloadLog.Size()), run.sendFile(ctx, fileReady, nil)); err != nil {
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

func waitForGrowth(ctx context.Context, path string, size int64) error {
	return poll.WaitUntil(ctx, filePollInterval, func() error {
		status, err := os.Stat(path)
		if err == nil && status.Size() <= size {
			err = fmt.Errorf("%s has %d bytes, expected the traffic's first write", path, status.Size())
		}
		return err
	})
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
