package fleetbench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// maxErrorFraction is the share of failed requests from which a run does not count.
const maxErrorFraction = 0.001

// runReport is the result of "fleet run". Its times are in seconds after the detection.
type runReport struct {
	mergedResult
	checkResult
	Verification       verifyResult `json:"verification"`
	DisturbedNodeCount int          `json:"disturbed_nodes"`
	// LeaderTransferCount omits the groups of the killed leader.
	LeaderTransferCount int     `json:"leader_transfers"`
	KillSeconds         float64 `json:"kill_seconds,omitempty"`
	timeBreakdown

	verificationFailure string
}

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report DIR",
		Short: `Print the result of "fleet run" again, from the observer's directory`,
		Args:  cobra.ExactArgs(1),
		RunE:  func(command *cobra.Command, arguments []string) error { return printReport(command, arguments[0]) },
	}
}

// printReport returns an error if the run does not count.
func printReport(command *cobra.Command, directory string) error {
	report, err := buildReport(directory)
	if err != nil {
		return err
	}
	return errors.Join(testbed.PrintResult(command, report), report.checkValidity())
}

func buildReport(directory string) (report runReport, err error) {
	var record observerRecord
	plan, err := loadPlan(filepath.Join(directory, planFileName))
	if err = errors.Join(err, loadJSON(filepath.Join(directory, recordFileName), &record)); err != nil {
		return report, err
	}
	var samplePaths []string
	for _, gateway := range plan.listHosts(devcluster.RoleGateway) {
		samplePaths = append(samplePaths, getResultPath(directory, gateway, fileSamples))
		var check checkResult
		if err := loadJSON(getResultPath(directory, gateway, fileCheck), &check); err != nil {
			return report, err
		}
		report.KeyCount += check.KeyCount
		report.LostObjects += check.LostObjects
		report.WrongObjects += check.WrongObjects
	}
	report.mergedResult, err = mergeSamples(record.Observation, samplePaths, record.LostAt, plan.getCalmDuration())
	if err != nil {
		return report, err
	}
	report.Verification = record.Verification
	report.verificationFailure = record.VerificationFailure
	report.DisturbedNodeCount = record.DisturbedNodeCount
	for _, change := range record.LeaderChanges {
		if change.From != record.KilledLeader {
			report.LeaderTransferCount++
		}
	}
	if !record.KilledAt.IsZero() {
		report.KillSeconds = record.KilledAt.Sub(report.DetectedAt).Seconds()
	}
	report.timeBreakdown, err = buildTimeBreakdown(directory, plan, record)
	return report, err
}

func (report runReport) checkValidity() error {
	var failures []error
	if report.LostObjects > 0 || report.WrongObjects > 0 || report.WrongAnswerCount > 0 {
		failures = append(failures, fmt.Errorf("%d keys are lost, %d are wrong and %d answers were wrong, expected 0 of each",
			report.LostObjects, report.WrongObjects, report.WrongAnswerCount))
	}
	if report.ErrorFraction >= maxErrorFraction {
		failures = append(failures, fmt.Errorf("error_fraction is %v, expected under %v", report.ErrorFraction, maxErrorFraction))
	}
	if report.verificationFailure != "" {
		failures = append(failures, errors.New(report.verificationFailure))
	}
	return errors.Join(failures...)
}

func loadJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func saveJSON(path string, value any) error {
	content, err := json.Marshal(value)
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}
