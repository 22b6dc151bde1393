package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/backuppb"
)

// source is the verified state that a restore starts from: a full backup, or a restore point of a continuous one.
type source struct {
	directory string
	// manifest has no row counts if the source is a restore point.
	manifest     Manifest
	warnings     []string
	isContinuous bool
	// partialWarning is empty unless the source is a partial point.
	partialWarning string
	// lagDuration is the time by which the oldest group of a partial point precedes manifest.CreatedAt.
	lagDuration time.Duration
	// laterStates has the newest first.
	laterStates []control.LaterState
	// newestIncarnation is the highest of any restore point.
	newestIncarnation ids.Incarnation
	// openDump is safe for concurrent use.
	openDump func(ids.GroupID) (io.ReadCloser, error)
	close    func() error
}

func hasArchive(directory string) bool {
	entries, _ := os.ReadDir(directory) // Verify reports an unreadable directory.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return archive.IsArchiveFile(entry.Name()) })
}

// openSource prefers the continuous backup in directory, which is newer than a full one beside it.
func openSource(ctx context.Context, directory string, options RestoreOptions) (*source, error) {
	var warnings []string
	if hasArchive(directory) {
		backup, err := openRestorePoint(ctx, directory, options)
		if _, manifestError := os.Stat(filepath.Join(directory, manifestFileName)); manifestError != nil ||
			!errors.Is(err, archive.ErrNoRestorePoint) {
			return backup, err
		}
		warnings = append(warnings, err.Error())
	}
	manifest, err := Verify(directory)
	if err != nil {
		return nil, err
	}
	if !options.Until.IsZero() {
		return nil, fmt.Errorf("backup %s has only the state of %s: omit --until, which needs a continuous backup",
			directory, archive.FormatTime(manifest.CreatedAt))
	}
	return &source{
		directory: directory, manifest: manifest, warnings: warnings, close: func() error { return nil },
		openDump: func(group ids.GroupID) (io.ReadCloser, error) { return os.Open(getDumpPath(directory, group)) },
	}, nil
}

func openRestorePoint(ctx context.Context, directory string, options RestoreOptions) (*source, error) {
	end, err := archive.ReadEnd(directory)
	if err != nil {
		return nil, err
	}
	point, err := archive.Load(ctx, directory, archive.LoadOptions{
		Until: options.Until, AcceptsPartialPoint: options.AcceptsPartialPoint, TemporaryDirectory: options.TemporaryDirectory,
	})
	if err != nil {
		return nil, fmt.Errorf("backup %s: %w", directory, err)
	}
	laterStates, err := readLaterStates(ctx, point)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read the later revocations in backup %s: %w", directory, err), point.Close())
	}
	return &source{
		directory: directory, manifest: newPointManifest(point.Checkpoint), warnings: point.Warnings, isContinuous: true, laterStates: laterStates,
		newestIncarnation: end.Incarnation, close: point.Close, partialWarning: archive.DescribePartialPoint(point.Checkpoint),
		lagDuration: time.Duration(max(point.Checkpoint.WallTime-point.Checkpoint.GetOldestWallTime(), 0)),
		openDump: func(group ids.GroupID) (io.ReadCloser, error) {
			return openPipe(func(pipe io.Writer) error { return point.WriteDump(pipe, group) }), nil
		},
	}, nil
}

func newPointManifest(point *backuppb.Checkpoint) Manifest {
	manifest := Manifest{
		CreatedAt: archive.GetWallTime(point), AuthorityDigest: point.AuthorityDigest, Addresses: point.Addresses, IsConsistent: true,
	}
	for group, index := range point.Indexes {
		manifest.Dumps = append(manifest.Dumps, replication.DumpInfo{
			ClusterID: point.ClusterId, Group: ids.GroupID(group), Index: index,
			Time: clustertime.Time(point.ControlTime + point.TimeOffsets[group]),
		})
	}
	return manifest
}

// joinedPipe waits for its writer when it is closed.
type joinedPipe struct {
	*io.PipeReader
	writerDone chan struct{}
}

// openPipe returns a reader of what write writes, followed by its error.
func openPipe(write func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	pipe := joinedPipe{PipeReader: reader, writerDone: make(chan struct{})}
	go func() {
		defer close(pipe.writerDone)
		writer.CloseWithError(write(writer))
	}()
	return pipe
}

func (pipe joinedPipe) Close() error {
	err := pipe.PipeReader.Close()
	<-pipe.writerDone
	return err
}

// ListRestorePoints describes the backup in directory, without reading its dumps.
func ListRestorePoints(directory string) (archive.Listing, error) {
	if hasArchive(directory) {
		return archive.List(directory)
	}
	manifest, err := readManifest(directory)
	if err != nil {
		return archive.Listing{}, err
	}
	listing := archive.Listing{
		Spans: []archive.Span{{First: manifest.CreatedAt, Last: manifest.CreatedAt, PointCount: 1}}, Warnings: []string{},
	}
	for group := range ids.GroupID(len(manifest.Dumps)) {
		info, err := os.Stat(getDumpPath(directory, group))
		if err != nil {
			return archive.Listing{}, err
		}
		listing.SizeBytes += info.Size()
	}
	return listing, nil
}
