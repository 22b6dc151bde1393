package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

const (
	// stagingDirectoryName holds progressFileName, and the complete data directories by coordinator name. Neither
	// it, progressFileName nor a name with partialSuffix is a valid name of a coordinator.
	stagingDirectoryName = ".restoring"
	progressFileName     = ".progress.json"
	partialSuffix        = "~"
	// maxResumeAge keeps the start time of a resumed restore well within overrideAllowance.
	maxResumeAge = 2 * time.Hour
	// concurrentCoordinatorCount fills 32 cores if each coordinator has a dozen replicas.
	concurrentCoordinatorCount = 3
)

// Attempt is a restore that has begun. The zero value is none.
type Attempt struct {
	WallTime time.Time `json:"wall_time"`
	PointID  string    `json:"point_id"`
}

// restoreProgress identifies a restore, whose coordinators must all get the same initial state.
type restoreProgress struct {
	Attempt
	Digest string `json:"digest"`
}

// Output is the directory in which a restore writes its coordinators. An interrupted restore resumes there.
type Output struct {
	directory string
	// progress has no Digest unless a restore has begun.
	progress restoreProgress
}

// OpenOutput reads the state of an interrupted restore in directory, which need not exist.
func OpenOutput(directory string, now time.Time) (*Output, error) {
	output := &Output{directory: directory}
	content, err := os.ReadFile(output.getStagingPath(progressFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return output, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &output.progress)
	}
	if err != nil {
		return nil, fmt.Errorf("read the interrupted restore in %s: %w", directory, err)
	}
	if age := now.Sub(output.progress.WallTime); age < 0 || age > maxResumeAge {
		return nil, fmt.Errorf("the interrupted restore in %s began %s ago, expected 0s to %s: delete it",
			directory, age.Round(time.Second), maxResumeAge)
	}
	return output, nil
}

// GetInterruptedAttempt returns RestoreOptions.Interrupted.
func (output *Output) GetInterruptedAttempt() Attempt { return output.progress.Attempt }

// FindExistingDirectory returns the output directory, or else its nearest ancestor that exists.
func (output *Output) FindExistingDirectory() string {
	directory := output.directory
	for {
		if _, err := os.Stat(directory); err == nil || filepath.Dir(directory) == directory {
			return directory
		}
		directory = filepath.Dir(directory)
	}
}

func (output *Output) getStagingPath(name string) string {
	return filepath.Join(output.directory, stagingDirectoryName, name)
}

// StageCoordinators restores the coordinators that an earlier attempt has not completed.
func (output *Output) StageCoordinators(ctx context.Context, restorer *Restorer) error {
	if err := output.recordProgress(restorer); err != nil {
		return err
	}
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(concurrentCoordinatorCount)
	for _, member := range restorer.bootstrap.Members {
		restores.Go(func() error {
			if err := output.stageCoordinator(ctx, restorer, member.Name); err != nil {
				return fmt.Errorf("restore coordinator %s: %w", member.Name, err)
			}
			return nil
		})
	}
	return restores.Wait()
}

func (output *Output) recordProgress(restorer *Restorer) error {
	description, err := json.Marshal([]any{
		restorer.bootstrap, restorer.aliasGap, restorer.incarnation, restorer.accessLock, restorer.backupTime,
		restorer.controlStartTime, restorer.controlBackupTime, restorer.laterRevocations, restorer.masterKeys.ListFingerprints(),
	})
	if err != nil {
		return err
	}
	sum := sha256.Sum256(description)
	digest := hex.EncodeToString(sum[:])
	switch {
	case output.progress.Digest == "":
	case !restorer.isResumed:
		if err := output.discardProgress(); err != nil {
			return err
		}
	case output.progress.Digest == digest:
		return nil
	default:
		return fmt.Errorf("the interrupted restore in %s has other secrets or other options: delete it", output.directory)
	}
	output.progress = restoreProgress{Attempt: restorer.attempt, Digest: digest}
	content, err := json.Marshal(output.progress)
	if err != nil {
		return err
	}
	if err := clustersetup.CreateEmptyDirectory(output.directory); err != nil {
		return err
	}
	if err := os.Mkdir(output.getStagingPath(""), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(output.getStagingPath(progressFileName), content)
}

// discardProgress removes the progress file first, so that no partly removed data directory counts as complete.
func (output *Output) discardProgress() error {
	if err := os.Remove(output.getStagingPath(progressFileName)); err != nil {
		return err
	}
	return os.RemoveAll(output.getStagingPath(""))
}

func (output *Output) stageCoordinator(ctx context.Context, restorer *Restorer, name string) error {
	path := output.getStagingPath(name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(path + partialSuffix); err != nil {
		return err
	}
	if err := restorer.RestoreCoordinator(ctx, path+partialSuffix, name); err != nil {
		return err
	}
	return os.Rename(path+partialSuffix, path)
}

// Complete follows StageCoordinators. It calls writeBundle for each coordinator, and moves its data directory
// into that bundle. The restore does not resume afterwards.
func (output *Output) Complete(restorer *Restorer, writeBundle func(bundleDirectory, name string) error) error {
	if err := os.Remove(output.getStagingPath(progressFileName)); err != nil {
		return err
	}
	for _, member := range restorer.bootstrap.Members {
		bundleDirectory := filepath.Join(output.directory, member.Name)
		if err := writeBundle(bundleDirectory, member.Name); err != nil {
			return err
		}
		dataDirectory := filepath.Join(bundleDirectory, clustersetup.DataDirectoryName)
		if err := os.Rename(output.getStagingPath(member.Name), dataDirectory); err != nil {
			return err
		}
	}
	return os.Remove(output.getStagingPath(""))
}
