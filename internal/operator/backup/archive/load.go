package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/backuppb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// ErrNoRestorePoint reports an archive from which nothing can be restored.
var ErrNoRestorePoint = errors.New("the continuous backup has no whole restore point")

// LoadOptions configures Load.
type LoadOptions struct {
	// Until is the latest acceptable time of the restore point.
	Until time.Time
	// RefusesLaterTime makes it an error if Until is more than MaxPointInterval after the newest restore point.
	RefusesLaterTime bool
	// TemporaryDirectory needs room for the changes since the dumps, which are about their size at most.
	TemporaryDirectory string
}

// Point is the verified state of all groups at one restore point. It is safe for concurrent use, and must be closed.
type Point struct {
	Checkpoint *backuppb.Checkpoint
	// Warnings describes the damage that was found in the search for the point.
	Warnings []string
	dumps    []storedFile
	overlay  *Overlay
}

// loader is one call of Load. It removes what it finds damaged from files, and searches again.
type loader struct {
	LoadOptions
	files    *inventory
	warnings []string
	// verifiedDumps is keyed by path.
	verifiedDumps map[string]bool
}

// Load returns the newest restore point up to options.Until whose files are all intact. A backup may be running.
func Load(ctx context.Context, directory string, options LoadOptions) (*Point, error) {
	files, err := readInventory(directory)
	if err != nil {
		return nil, err
	}
	search := &loader{LoadOptions: options, files: files, verifiedDumps: map[string]bool{}}
	for ctx.Err() == nil {
		checkpoint, warnings, err := search.findPoint()
		if err != nil {
			return nil, err
		}
		point := &Point{Checkpoint: checkpoint, dumps: files.selectDumps(checkpoint)}
		if !search.verifyDumps(ctx, point) {
			continue
		}
		if point.overlay, err = NewOverlay(options.TemporaryDirectory, len(point.dumps)); err != nil {
			return nil, err
		}
		if !search.readChanges(ctx, point) {
			_ = point.Close() // The file is discarded.
			continue
		}
		if err := point.overlay.Seal(); err != nil {
			return nil, errors.Join(err, point.Close())
		}
		point.Warnings = append(search.warnings, warnings...)
		return point, nil
	}
	return nil, ctx.Err()
}

// findPoint also returns warnings about the later checkpoints up to Until.
func (search *loader) findPoint() (point *backuppb.Checkpoint, warnings []string, err error) {
	hasLaterPoint := false
	incompleteCount := 0
	var lastEnd int64
	for _, file := range slices.Backward(search.files.points) {
		checkpoints, err := readCheckpoints(file)
		if err != nil && !errors.Is(err, errDamagedFrame) {
			return nil, nil, err
		} else if err != nil {
			warnings = append(warnings, err.Error())
		}
		for _, checkpoint := range slices.Backward(checkpoints) {
			lastEnd = max(lastEnd, checkpoint.ChangesEnd)
			isRestorable := search.files.isRestorable(checkpoint)
			switch {
			case GetWallTime(checkpoint).After(search.Until):
				hasLaterPoint = hasLaterPoint || isRestorable
				warnings = nil // The damage so far is after Until.
			case !isRestorable && checkpoint.IsRestorePoint:
				incompleteCount++
			case !isRestorable:
			case search.RefusesLaterTime && !hasLaterPoint && search.Until.Sub(GetWallTime(checkpoint)) > MaxPointInterval:
				return nil, nil, search.newRangeError()
			default:
				if incompleteCount > 0 {
					warnings = append(warnings, formatIncompleteWarning(incompleteCount))
				}
				if size := search.files.countBytesAfter(lastEnd); size > 0 && !hasLaterPoint {
					warnings = append(warnings, fmt.Sprintf("%d bytes of changes belong to no restore point, "+
						"because the backup was interrupted or its copy is truncated", size))
				}
				return checkpoint, warnings, nil
			}
		}
	}
	return nil, nil, search.newRangeError()
}

func (files *inventory) countBytesAfter(offset int64) (size int64) {
	for _, file := range files.changes {
		size += max(file.getEnd()-max(offset, file.offset+int64(len(changesMagic))), 0)
	}
	return size
}

func (search *loader) newRangeError() error {
	listing, err := search.files.listPoints()
	if err != nil {
		return err
	}
	damage := ""
	if warnings := slices.Concat(search.warnings, listing.Warnings); len(warnings) > 0 {
		damage = " (" + strings.Join(warnings, "; ") + ")"
	}
	if len(listing.Spans) == 0 {
		return fmt.Errorf("%w%s", ErrNoRestorePoint, damage)
	}
	return fmt.Errorf("%s is outside the backup, whose restore points are from %s to %s%s", FormatTime(search.Until),
		FormatTime(listing.Spans[0].First), FormatTime(listing.Spans[len(listing.Spans)-1].Last), damage)
}

func (search *loader) verifyDumps(ctx context.Context, point *Point) (areIntact bool) {
	errs := make([]error, len(point.dumps))
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for group, dump := range point.dumps {
		if !search.verifiedDumps[dump.path] {
			reads.Go(func() error {
				errs[group] = point.readDump(ids.GroupID(group), func(rows *storage.DumpReader) error {
					if err := search.files.checkDumpStart(ids.GroupID(group), dump.offset); err != nil {
						return err
					}
					for ctx.Err() == nil && rows.Next() { //nolint:revive // Reading a row verifies it.
					}
					return rows.GetError()
				})
				return nil
			})
		}
	}
	_ = reads.Wait() // Each group has its own error.
	for group, dump := range point.dumps {
		search.verifiedDumps[dump.path] = errs[group] == nil
		if id := ids.GroupID(group); errs[group] != nil {
			search.warnings = append(search.warnings, fmt.Sprintf("%s: %v", dump.path, errs[group]))
			search.files.dumps[id] = slices.DeleteFunc(search.files.dumps[id], func(file storedFile) bool { return file == dump })
		}
	}
	return cmp.Or(errs...) == nil && ctx.Err() == nil
}

// checkDumpStart requires the frame that CreateDump has written at offset. A copy of the archive can keep a dump that
// OpenWriter has removed. The stream has then continued differently, and may have later rows of group before offset.
func (files *inventory) checkDumpStart(group ids.GroupID, offset int64) error {
	expected := appendFrame(nil, offset, encodeChanges(group, nil))
	actual := make([]byte, len(expected))
	for _, stored := range slices.Backward(files.changes) {
		if stored.offset > offset {
			continue
		}
		file, err := os.Open(stored.path)
		if err != nil {
			return err
		}
		_, err = file.ReadAt(actual, offset-stored.offset)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		break
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("the changes have no start of this dump at offset %d, so it is ignored", offset)
	}
	return nil
}

// readDump calls read if the header of the dump of group precedes the point in its history.
func (point *Point) readDump(group ids.GroupID, read func(*storage.DumpReader) error) error {
	file, err := os.Open(point.dumps[group].path)
	if err != nil {
		return err
	}
	defer file.Close()
	rows, err := storage.NewDumpReader(file)
	if err != nil {
		return err
	}
	expected := GetPosition(point.Checkpoint, group)
	header := rows.Header
	if header.Group != expected.Group || !replication.IsSameHistory(expected, header.State) || header.State.Index > expected.Index {
		return fmt.Errorf("it is at {%v}, expected a position up to {%v}", replication.NewViewPosition(header.Group, header.State), expected)
	}
	return read(rows)
}

// GetPosition returns the last entry of group that checkpoint has.
func GetPosition(checkpoint *backuppb.Checkpoint, group ids.GroupID) *replicationpb.ViewPosition {
	return &replicationpb.ViewPosition{
		Group: uint32(group), ClusterId: checkpoint.ClusterId,
		RecoveryEpoch: checkpoint.RecoveryEpochs[group], Index: checkpoint.Indexes[group],
	}
}

func (search *loader) readChanges(ctx context.Context, point *Point) (areIntact bool) {
	start := slices.MinFunc(point.dumps, func(left, right storedFile) int { return cmp.Compare(left.offset, right.offset) }).offset
	for index, file := range search.files.changes {
		end := min(file.getEnd(), point.Checkpoint.ChangesEnd)
		if index+1 < len(search.files.changes) {
			end = min(end, search.files.changes[index+1].offset)
		}
		frames := &frameReader{offset: max(start, file.offset+int64(len(changesMagic)))}
		if frames.offset >= end {
			continue
		}
		if failedOffset, err := point.addChanges(ctx, file, frames, end); err != nil {
			search.warnings = append(search.warnings, fmt.Sprintf("%s at byte %d: %v", file.path, failedOffset-file.offset, err))
			search.files.damagedRanges = append(search.files.damagedRanges, offsetRange{failedOffset, failedOffset + 1})
			return false
		}
	}
	return true
}

// addChanges passes the frames of stored up to end to the overlay.
func (point *Point) addChanges(ctx context.Context, stored storedFile, frames *frameReader, end int64) (failedOffset int64, err error) {
	file, err := os.Open(stored.path)
	if err != nil {
		return frames.offset, err
	}
	defer file.Close()
	frames.source = bufio.NewReaderSize(io.NewSectionReader(file, frames.offset-stored.offset, end-frames.offset), readBufferSize)
	for frames.offset < end {
		offset := frames.offset
		payload, err := frames.readFrame()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return offset, err
		}
		group, rows, err := parseChanges(payload, len(point.dumps))
		if err != nil {
			return offset, err
		}
		if offset > point.dumps[group].offset {
			point.overlay.AddRows(group, rows)
		}
	}
	return 0, nil
}

// WriteDump writes the dump of group at the point.
func (point *Point) WriteDump(destination io.Writer, group ids.GroupID) error {
	return point.readDump(group, func(base *storage.DumpReader) error {
		checkpoint := point.Checkpoint
		state := base.Header.State
		state.Index = checkpoint.Indexes[group]
		state.Time = checkpoint.ControlTime + checkpoint.TimeOffsets[group]
		state.FeatureVersion = checkpoint.FeatureVersion
		if group == ids.ControlGroup {
			assignments := state.Membership.GetAssignments() // A restore uses only their number.
			state.Membership = proto.CloneOf(cmp.Or(checkpoint.Membership, &replicationpb.Membership{}))
			state.Membership.Assignments = assignments
		}
		return point.overlay.MergeDump(destination, group, state, base)
	})
}

// Close releases the temporary file.
func (point *Point) Close() error { return point.overlay.Close() }
