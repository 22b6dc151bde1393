package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

func TestInterruptedRestoreResumesWithTheMissingCoordinators(t *testing.T) {
	startedAt := time.Unix(1_900_000_000, 0)
	secrets := clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64), ShardCount: 1}
	backupDirectory := writeEmptyBackup(t, &secrets, startedAt)
	outputDirectory := filepath.Join(t.TempDir(), "output")
	stage := func(delay time.Duration, aliasGap uint32) (*Output, *Restorer, error) {
		output, err := OpenOutput(outputDirectory, startedAt.Add(delay))
		if err != nil {
			return nil, nil, err
		}
		restorer, err := NewRestorer(t.Context(), backupDirectory, new(secrets), RestoreOptions{
			WallTime: startedAt.Add(delay), Interrupted: output.GetInterruptedAttempt(), AliasGap: aliasGap,
			Members: map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"},
		})
		testcheck.RequireNoError(t, err)
		return output, restorer, output.StageCoordinators(t.Context(), restorer)
	}
	output, first, err := stage(0, DefaultAliasGap)
	testcheck.RequireNoError(t, err)
	// The restore is interrupted during b, after a has completed.
	testcheck.RequireNoError(t, os.WriteFile(output.getStagingPath("a/marker"), nil, 0o600))
	testcheck.RequireNoError(t, os.Rename(output.getStagingPath("b"), output.getStagingPath("b"+partialSuffix)))

	if _, _, err := stage(time.Minute, DefaultAliasGap+1); err == nil || !strings.Contains(err.Error(), "other options") {
		t.Errorf("a restore with another alias gap returned %v, expected a refusal", err)
	}
	secrets.Rotations = []clustersetup.Rotation{{MasterKey: strings.Repeat("1", 64)}}
	if _, _, err := stage(time.Minute, DefaultAliasGap); err == nil || !strings.Contains(err.Error(), "other secrets") {
		t.Errorf("a restore after a rotation returned %v, expected a refusal", err)
	}
	secrets.Rotations = nil
	if _, _, err := stage(maxResumeAge+time.Second, DefaultAliasGap); err == nil || !strings.Contains(err.Error(), "ago") {
		t.Errorf("a late restore returned %v, expected a refusal", err)
	}
	output, resumed, err := stage(time.Minute, DefaultAliasGap)
	testcheck.RequireNoError(t, err)
	if resumed.bootstrap.StartTime != first.bootstrap.StartTime {
		t.Errorf("the resumed restore starts at %v, expected %v", resumed.bootstrap.StartTime, first.bootstrap.StartTime)
	}
	testcheck.RequireNoError(t, output.Complete(resumed, func(directory, _ string) error { return os.Mkdir(directory, 0o700) }))
	for _, path := range []string{"a/data/marker", "b/data", "c/data"} {
		_, err := os.Stat(filepath.Join(outputDirectory, path))
		testcheck.RequireNoError(t, err)
	}
	if _, _, err := stage(time.Minute, DefaultAliasGap); err == nil {
		t.Error("a restore into a complete output succeeded")
	}
}

func TestInterruptedRestoreOfAnotherPointIsDiscarded(t *testing.T) {
	startedAt := time.Unix(1_900_000_000, 0)
	secrets := clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64), ShardCount: 1}
	outputDirectory := filepath.Join(t.TempDir(), "output")
	for _, now := range []time.Time{startedAt, startedAt.Add(time.Hour)} {
		output, err := OpenOutput(outputDirectory, now)
		testcheck.RequireNoError(t, err)
		restorer, err := NewRestorer(t.Context(), writeEmptyBackup(t, &secrets, now), new(secrets), RestoreOptions{
			WallTime: now, Interrupted: output.GetInterruptedAttempt(), Members: map[string]string{"a": "a:1"},
		})
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, output.StageCoordinators(t.Context(), restorer))
		if restorer.IsResumed() || restorer.incarnation.Number != uint64(now.Unix()) {
			t.Errorf("the restore has incarnation %d, expected a new attempt with %d", restorer.incarnation.Number, now.Unix())
		}
		// This fails if the directory of the first attempt remains.
		testcheck.RequireNoError(t, os.Mkdir(output.getStagingPath("a/marker"), 0o700))
	}
}
