package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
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

// errOtherStream reports files that were copied from the archive at different times, and do not belong together.
var errOtherStream = errors.New("the changes are damaged or from another copy of the backup")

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
			case search.files.checkFrame(getLastFrame(checkpoint)) != nil:
				search.files.missingFrames[getLastFrame(checkpoint)] = true
				incompleteCount++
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
					if err := search.files.checkFrame(frameReference{dump.offset, dump.startFrameID}); err != nil {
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

// checkFrame returns nil if the stream has the ID of expected at its offset.
func (files *inventory) checkFrame(expected frameReference) error {
	var id [frameIDSize]byte
	for _, stored := range slices.Backward(files.changes) {
		if stored.offset > expected.offset {
			continue
		}
		file, err := os.Open(stored.path)
		if err != nil {
			return err
		}
		_, err = file.ReadAt(id[:], expected.offset-stored.offset+frameHeaderSize)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		break
	}
	if actual := binary.BigEndian.Uint64(id[:]); actual != expected.id {
		return fmt.Errorf("%w: the frame at offset %d has ID %016x, expected %016x", errOtherStream, expected.offset, actual, expected.id)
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

// streamReader passes the frames from a point's first dump to its checkpoint to its overlay.
type streamReader struct {
	*Point
	// lastFrame is zero before the first frame.
	lastFrame frameReference
	// dumpStartCount is the number of the point's dumps whose frame has been read.
	dumpStartCount int
}

func (search *loader) readChanges(ctx context.Context, point *Point) (areIntact bool) {
	start := slices.MinFunc(point.dumps, func(left, right storedFile) int { return cmp.Compare(left.offset, right.offset) }).offset
	stream := &streamReader{Point: point}
	for index, file := range search.files.changes {
		end := min(file.getEnd(), point.Checkpoint.ChangesEnd)
		if index+1 < len(search.files.changes) {
			end = min(end, search.files.changes[index+1].offset)
		}
		frames := &frameReader{offset: max(start, file.offset+int64(len(changesMagic)))}
		if frames.offset >= end {
			continue
		}
		if damaged, err := stream.readFile(ctx, file, frames, end); err != nil {
			search.recordDamage(damaged, fmt.Errorf("%s at byte %d: %w", file.path, damaged.start-file.offset, err))
			return false
		}
	}
	// The calls of checkFrame do not suffice, because a file may have been replaced since.
	if end := point.Checkpoint.ChangesEnd; stream.lastFrame != getLastFrame(point.Checkpoint) || stream.dumpStartCount != len(point.dumps) {
		search.recordDamage(offsetRange{end - 1, end}, fmt.Errorf("offsets %d to %d: %w", start, end, errOtherStream))
		return false
	}
	return true
}

func (search *loader) recordDamage(damaged offsetRange, cause error) {
	search.warnings = append(search.warnings, cause.Error())
	search.files.damagedRanges = append(search.files.damagedRanges, damaged)
}

// readFile reads the frames of stored up to end. The damaged range between two intact frames of different streams is empty.
func (stream *streamReader) readFile(ctx context.Context, stored storedFile, frames *frameReader, end int64) (damaged offsetRange, err error) {
	file, err := os.Open(stored.path)
	if err != nil {
		return offsetRange{frames.offset, frames.offset + 1}, err
	}
	defer file.Close()
	frames.source = bufio.NewReaderSize(io.NewSectionReader(file, frames.offset-stored.offset, end-frames.offset), readBufferSize)
	for frames.offset < end {
		offset := frames.offset
		payload, err := frames.readFrame()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return offsetRange{offset, offset + 1}, err
		}
		frame, err := parseChangeFrame(payload, len(stream.dumps))
		if err != nil {
			return offsetRange{offset, offset + 1}, err
		}
		if stream.lastFrame != (frameReference{}) && frame.previousID != stream.lastFrame.id {
			return offsetRange{offset, offset}, errOtherStream
		}
		stream.lastFrame = frameReference{offset, frame.id}
		if dump := stream.dumps[frame.group]; offset > dump.offset {
			stream.overlay.AddRows(frame.group, frame.rows)
		} else if stream.lastFrame == (frameReference{dump.offset, dump.startFrameID}) {
			stream.dumpStartCount++
		}
	}
	return offsetRange{}, nil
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
