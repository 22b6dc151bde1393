package archive

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// overlayBufferBytes is divided between the groups, and bounds the unsorted rows in memory.
const overlayBufferBytes = 256 << 20

// Overlay sorts any amount of changed rows in a temporary file, and merges them into dumps. The calls of AddRows
// precede one of Seal, after which MergeDump is safe for concurrent use.
type Overlay struct {
	file     *os.File
	fileSize atomic.Int64
	groups   []groupOverlay
	// runSize is the size of the rows from which a group's buffer becomes a run.
	runSize int
	sorts   errgroup.Group
}

type groupOverlay struct {
	buffer []byte
	// runs has the oldest delta first.
	runs []*offsetRange
}

// NewOverlay creates an unnamed file in temporaryDirectory. The caller must close the result.
func NewOverlay(temporaryDirectory string, groupCount int) (*Overlay, error) {
	file, err := os.CreateTemp(temporaryDirectory, ".overlay")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	overlay := &Overlay{file: file, groups: make([]groupOverlay, groupCount), runSize: overlayBufferBytes / groupCount}
	overlay.sorts.SetLimit(runtime.GOMAXPROCS(0))
	return overlay, nil
}

// AddRows copies rows, a sequence from kv.AppendChange that follows the earlier ones of group.
func (overlay *Overlay) AddRows(id ids.GroupID, rows []byte) {
	group := &overlay.groups[id]
	group.buffer = append(group.buffer, rows...)
	if len(group.buffer) >= overlay.runSize {
		overlay.writeRun(group)
	}
}

func (overlay *Overlay) writeRun(group *groupOverlay) {
	rows := group.buffer
	run := &offsetRange{}
	group.buffer = nil
	group.runs = append(group.runs, run)
	overlay.sorts.Go(func() error {
		var delta bytes.Buffer
		if err := storage.WriteChangesAsDelta(&delta, rows); err != nil {
			return err
		}
		run.end = overlay.fileSize.Add(int64(delta.Len()))
		run.start = run.end - int64(delta.Len())
		_, err := overlay.file.WriteAt(delta.Bytes(), run.start)
		return err
	})
}

// Seal returns the first error of any AddRows.
func (overlay *Overlay) Seal() error {
	for index := range overlay.groups {
		if group := &overlay.groups[index]; len(group.buffer) > 0 {
			overlay.writeRun(group)
		}
	}
	return overlay.sorts.Wait()
}

// MergeDump writes a dump of group with state, and the rows of base after the group's changes.
func (overlay *Overlay) MergeDump(
	destination io.Writer, group ids.GroupID, state *replicationpb.AppliedState, base *storage.DumpReader,
) error {
	var deltas []io.Reader
	for _, run := range overlay.groups[group].runs {
		deltas = append(deltas, io.NewSectionReader(overlay.file, run.start, run.end-run.start))
	}
	return storage.MergeDump(destination, &replicationpb.SnapshotHeader{Group: uint32(group), State: state}, base, deltas)
}

// Close releases the temporary file.
func (overlay *Overlay) Close() error {
	_ = overlay.sorts.Wait() // Seal reports the error to a caller that needs the rows.
	return overlay.file.Close()
}
