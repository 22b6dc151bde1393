package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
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

// allGroups is a groupCount that excludes no group.
const allGroups = math.MaxInt

// LoadOptions configures Load.
type LoadOptions struct {
	// Until, unless it is zero, is the latest acceptable time of the restore point. It may be at most MaxPointInterval
	// after the newest one.
	Until time.Time
	// AcceptsPartialPoint lets a partial point count as a restore point.
	AcceptsPartialPoint bool
	// TemporaryDirectory needs room for the changes since the dumps, which are about their size at most.
	TemporaryDirectory string
}

// Point is the verified state of all groups at one restore point. WriteDump is safe for concurrent use. It must be closed.
type Point struct {
	Checkpoint *backuppb.Checkpoint
	// Warnings describes the damage that was found in the search for the point.
	Warnings []string

	listed  listedPoint
	search  *loader
	dumps   []storedFile
	overlay *Overlay
	// laterControlStates is in ascending order, and may need damaged files.
	laterControlStates []listedPoint
	// mayLackLaterStates holds once a later checkpoint, or a file that one needs, was found damaged.
	mayLackLaterStates bool
}

const laterDamageWarning = "the backup is damaged after the restore point, so the restore may miss later revocations: repeat them before the unlock"

// loader records in files what it finds damaged, and searches again.
type loader struct {
	LoadOptions
	files    *inventory
	warnings []string
	// verifiedDumps is keyed by path.
	verifiedDumps map[string]bool
}

// Load returns the newest restore point up to options.Until whose files are all intact. It refuses to fall back to a
// superseded history, or to guess between points whose times contradict their order. A backup may be running.
func Load(ctx context.Context, directory string, options LoadOptions) (*Point, error) {
	files, err := readInventory(directory)
	if err != nil {
		return nil, err
	}
	search := &loader{LoadOptions: options, files: files, verifiedDumps: map[string]bool{}}
	for {
		list, err := files.listPoints()
		if err != nil {
			return nil, err
		}
		if options.AcceptsPartialPoint {
			list = list.withPartialPoints()
		}
		index, err := search.selectPoint(list)
		if err != nil {
			if damage := slices.Concat(search.warnings, files.newListing(list).Warnings); len(damage) > 0 {
				err = fmt.Errorf("%w (%s)", err, strings.Join(removeDuplicates(damage), "; "))
			}
			return nil, err
		}
		point, err := search.loadPoint(ctx, list.points[index], allGroups)
		if errors.Is(err, errIncompletePoint) {
			continue
		} else if err != nil {
			return nil, err
		}
		point.Warnings = removeDuplicates(slices.Concat(search.warnings, point.Warnings, files.describeSkippedPoints(list, index, options.Until),
			list.describeLaterPartialPoint(point.listed, options.Until)))
		point.laterControlStates = slices.DeleteFunc(list.controlStates, func(state listedPoint) bool {
			return compareControlStates(state, point.listed) <= 0
		})
		slices.SortFunc(point.laterControlStates, compareControlStates)
		point.mayLackLaterStates = slices.ContainsFunc(list.damagedFiles, func(damage damagedFile) bool {
			return damage.offset >= point.listed.file.offset
		})
		return point, nil
	}
}

// selectPoint also excludes from list the points whose checkpoints are of another copy than their changes. A file has
// many of them, and each would otherwise cost a reading of the stream.
func (search *loader) selectPoint(list pointList) (int, error) {
	for {
		index, err := list.selectPoint(search.Until)
		if err != nil {
			return 0, err
		}
		checkpoint, err := list.points[index].readCheckpoint()
		if err != nil {
			return 0, err
		}
		changes := search.files.streams[checkpoint.segmentOffset]
		lastFrame := getLastFrame(checkpoint.Checkpoint)
		if lastFrame.offset >= changes[0].offset && changes.findSegment(lastFrame.offset).checkFrame(lastFrame) == nil {
			return index, nil
		}
		list.points[index].hasFiles = false
	}
}

func removeDuplicates(texts []string) (unique []string) {
	for _, text := range texts {
		if !slices.Contains(unique, text) {
			unique = append(unique, text)
		}
	}
	return unique
}

var errIncompletePoint = errors.New("the restore point needs a damaged file")

// loadPoint loads the first groupCount groups. After errIncompletePoint, search.files knows of more damage than before,
// unless it already excluded listed.
func (search *loader) loadPoint(ctx context.Context, listed listedPoint, groupCount int) (*Point, error) {
	checkpoint, err := listed.readCheckpoint()
	if err != nil {
		return nil, err
	}
	dumps, skippedDumps := search.files.selectDumps(checkpoint)
	point := &Point{Checkpoint: checkpoint.Checkpoint, listed: listed, search: search, dumps: dumps[:min(groupCount, len(dumps))]}
	for _, err := range skippedDumps {
		point.Warnings = append(point.Warnings, err.Error())
	}
	if slices.Contains(point.dumps, storedFile{}) || !search.verifyDumps(ctx, checkpoint, point.dumps, runtime.GOMAXPROCS(0)) {
		return nil, cmp.Or(ctx.Err(), errIncompletePoint)
	}
	if point.overlay, err = NewOverlay(search.TemporaryDirectory, len(point.dumps)); err != nil {
		return nil, err
	}
	if !search.readChanges(ctx, checkpoint, point.dumps, point.overlay) {
		_ = point.Close() // The file is discarded.
		return nil, cmp.Or(ctx.Err(), errIncompletePoint)
	}
	if err := point.overlay.Seal(); err != nil {
		return nil, errors.Join(err, point.Close())
	}
	return point, nil
}

// verifyDumps ignores the zero values in dumps.
func (search *loader) verifyDumps(ctx context.Context, checkpoint storedCheckpoint, dumps []storedFile, concurrency int) (areIntact bool) {
	errs := make([]error, len(dumps))
	var reads errgroup.Group
	reads.SetLimit(concurrency)
	for group, dump := range dumps {
		if dump != (storedFile{}) && !search.verifiedDumps[dump.path] {
			reads.Go(func() error {
				errs[group] = readDump(dump, func(rows *storage.DumpReader) error {
					for ctx.Err() == nil && rows.Next() { //nolint:revive // Reading a row verifies it.
					}
					return cmp.Or(rows.GetError(), checkDumpHeader(rows.Header, checkpoint.Checkpoint, ids.GroupID(group)))
				})
				return nil
			})
		}
	}
	_ = reads.Wait() // Each group has its own error.
	for group, dump := range dumps {
		search.verifiedDumps[dump.path] = errs[group] == nil
		if errs[group] != nil {
			part := search.files.streams[checkpoint.segmentOffset].findSegment(dump.offset)
			search.warnings = append(search.warnings, part.recordDumpResult(dump, errs[group]).Error())
		}
	}
	return cmp.Or(errs...) == nil && ctx.Err() == nil
}

// readChanges accepts a nil overlay.
func (search *loader) readChanges(ctx context.Context, checkpoint storedCheckpoint, dumps []storedFile, overlay *Overlay) (areIntact bool) {
	reader := &streamReader{checkpoint: checkpoint, dumps: dumps, overlay: overlay}
	err := reader.readChanges(ctx, search.files.streams[checkpoint.segmentOffset])
	if err != nil {
		search.warnings = append(search.warnings, err.Error())
	}
	return err == nil
}

func readDump(dump storedFile, read func(*storage.DumpReader) error) error {
	file, err := os.Open(dump.path)
	if err != nil {
		return err
	}
	defer file.Close()
	rows, err := storage.NewDumpReader(file)
	if err != nil {
		return err
	}
	return read(rows)
}

// checkDumpHeader returns nil if header precedes checkpoint in the history of group.
func checkDumpHeader(header *replicationpb.SnapshotHeader, checkpoint *backuppb.Checkpoint, group ids.GroupID) error {
	expected := GetPosition(checkpoint, group)
	// Only a restore point is certain to have reached a dump that began before it. A partial one needs a dump that it has reached.
	isAhead := checkpoint.IsRestorable() && header.State.Index > expected.Index
	if header.Group != expected.Group || !replication.IsSameHistory(expected, header.State) || isAhead {
		return fmt.Errorf("it is at {%v}, expected a position up to {%v}", replication.NewViewPosition(header.Group, header.State), expected)
	}
	return nil
}

// GetPosition returns the last entry of group that checkpoint has.
func GetPosition(checkpoint *backuppb.Checkpoint, group ids.GroupID) *replicationpb.ViewPosition {
	return &replicationpb.ViewPosition{
		Group: uint32(group), ClusterId: checkpoint.ClusterId,
		RecoveryEpoch: checkpoint.RecoveryEpochs[group], Index: checkpoint.Indexes[group],
	}
}

// WriteDump writes the dump of group at the point.
func (point *Point) WriteDump(destination io.Writer, group ids.GroupID) error {
	return readDump(point.dumps[group], func(base *storage.DumpReader) error {
		checkpoint := point.Checkpoint
		if err := checkDumpHeader(base.Header, checkpoint, group); err != nil {
			return err
		}
		state := base.Header.State
		state.Index = checkpoint.Indexes[group]
		if checkpoint.IsRestorable() {
			state.Time = checkpoint.ControlTime + checkpoint.TimeOffsets[group]
			state.FeatureVersion = checkpoint.FeatureVersion
		}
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

// VisitLaterControlStates calls visit with the last whole state of the control group in each of its logs that has a
// later checkpoint, the newest first. Such a Point has only that group, and is valid during the call. It adds to
// point.Warnings if damage can hide a newer state.
func (point *Point) VisitLaterControlStates(ctx context.Context, visit func(later *Point, hasSameLog bool) error) error {
	var visited []listedPoint
	for _, listed := range slices.Backward(point.laterControlStates) {
		if slices.ContainsFunc(visited, listed.hasSameControlLog) {
			continue
		}
		later, err := point.search.loadControlState(ctx, listed)
		if errors.Is(err, errIncompletePoint) {
			point.mayLackLaterStates = true
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(visit(later, listed.hasSameControlLog(point.listed)), later.Close()); err != nil {
			return err
		}
		visited = append(visited, listed)
	}
	if point.mayLackLaterStates {
		point.Warnings = append(point.Warnings, laterDamageWarning)
	}
	return nil
}

// loadControlState replaces a damaged dump by an earlier one.
func (search *loader) loadControlState(ctx context.Context, listed listedPoint) (*Point, error) {
	for {
		warningCount := len(search.warnings)
		point, err := search.loadPoint(ctx, listed, 1)
		if !errors.Is(err, errIncompletePoint) || len(search.warnings) == warningCount {
			return point, err
		}
	}
}
