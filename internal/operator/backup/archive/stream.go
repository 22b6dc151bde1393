package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/storage"
)

// errOtherStream reports files that were copied from the archive at different times, and do not belong together.
var errOtherStream = errors.New("the changes are damaged or from another copy of the backup")

// segment is a file of changes, and what is known about its damage.
type segment struct {
	storedFile
	// damagedRanges has the offsets that are unreadable. A range between two intact frames of different streams is empty.
	damagedRanges []offsetRange
	// dumpErrors caches the results of checkDump by path.
	dumpErrors map[string]error
}

// stream has the segments that lead to its last one without a gap. A directory has several if copies of two
// continuations of one archive were merged, and their offsets may overlap.
type stream []*segment

// linkStreams returns the stream that ends with each of files, keyed by the offset of that.
func linkStreams(files []storedFile) map[int64]stream {
	streams := map[int64]stream{}
	isContinued := map[int64]bool{}
	var candidates []storedFile
	for _, file := range files {
		candidates = slices.DeleteFunc(candidates, func(candidate storedFile) bool { return candidate.getEnd() < file.offset })
		var preceding stream
		if len(candidates) > 0 {
			previous := selectPredecessor(candidates, file)
			preceding = streams[previous.offset]
			if isContinued[previous.offset] { // Only the first continuation may share the array.
				preceding = slices.Clip(preceding)
			}
			isContinued[previous.offset] = true
		}
		streams[file.offset] = append(preceding, &segment{storedFile: file, dumpErrors: map[string]error{}})
		candidates = append(candidates, file)
	}
	return streams
}

// selectPredecessor returns the one of candidates that file continues. A Writer continues exactly at the end of a file, but a
// copy may have the tail that it has removed. If two continuations end at the same offset, their last frames decide.
func selectPredecessor(candidates []storedFile, file storedFile) storedFile {
	nearest := slices.MinFunc(candidates, func(left, right storedFile) int {
		return cmp.Or(cmp.Compare(left.getEnd(), right.getEnd()), right.modifiedAt.Compare(left.modifiedAt))
	})
	for _, other := range candidates {
		if other.offset != nearest.offset && other.getEnd() == file.offset && precedesSegment(other, file) {
			return other
		}
	}
	return nearest
}

// precedesSegment reports whether the first frame of file follows the last one of previous. Damage makes it false.
func precedesSegment(previous, file storedFile) bool {
	last, previousError := readLastFrame(previous, previous.getEnd())
	first, err := readLastFrame(file, file.offset+int64(len(changesMagic))+1)
	return previousError == nil && err == nil && first.previousID == last.id
}

// readLastFrame returns the last frame of stored that starts before end.
func readLastFrame(stored storedFile, end int64) (changeFrame, error) {
	file, err := os.Open(stored.path)
	if err != nil {
		return changeFrame{}, err
	}
	defer file.Close()
	frames := &frameReader{offset: stored.offset + int64(len(changesMagic))}
	frames.source = bufio.NewReaderSize(io.NewSectionReader(file, int64(len(changesMagic)), stored.size), readBufferSize)
	var payload []byte
	for frames.offset < end {
		if payload, err = frames.readFrame(); err != nil {
			return changeFrame{}, err
		}
	}
	return parseChangeFrame(payload, math.MaxInt32)
}

// findSegment requires an offset that is not before the stream.
func (changes stream) findSegment(offset int64) *segment {
	count, _ := slices.BinarySearchFunc(changes, offset+1, func(part *segment, end int64) int { return cmp.Compare(part.offset, end) })
	return changes[count-1]
}

// getSegmentEnd returns the offset at which the stream leaves the segment with index, but at most end.
func (changes stream) getSegmentEnd(index int, end int64) int64 {
	if index+1 < len(changes) {
		return min(end, changes[index+1].offset)
	}
	return end
}

// findIntactStart returns the lowest offset from which the stream has no known damage before end.
func (changes stream) findIntactStart(end int64) int64 {
	if len(changes) == 0 || changes[len(changes)-1].getEnd() < end {
		return end
	}
	start := changes[0].offset
	for index, part := range changes {
		for _, damaged := range part.damagedRanges {
			if damaged.start < changes.getSegmentEnd(index, end) {
				start = max(start, damaged.end)
			}
		}
	}
	return start
}

// checkDump returns nil if dump began at a frame of the segment, is not truncated, and has no known damage.
func (part *segment) checkDump(dump storedFile) error {
	err, isKnown := part.dumpErrors[dump.path]
	if !isKnown {
		err = part.recordDumpResult(dump, cmp.Or(part.checkFrame(frameReference{dump.offset, dump.startFrameID}), checkDumpEnd(dump)))
	}
	return err
}

// recordDumpResult returns err with the path of dump.
func (part *segment) recordDumpResult(dump storedFile, err error) error {
	if err != nil {
		err = fmt.Errorf("%s: %w", dump.path, err)
	}
	part.dumpErrors[dump.path] = err
	return err
}

func checkDumpEnd(dump storedFile) error {
	file, err := os.Open(dump.path)
	if err != nil {
		return err
	}
	defer file.Close()
	return storage.CheckDumpEnd(file, dump.size)
}

// checkFrame returns nil if the segment has the ID of expected at its offset.
func (part *segment) checkFrame(expected frameReference) error {
	var id [frameIDSize]byte
	if err := readFileAt(part.path, id[:], expected.offset-part.offset+frameHeaderSize); err != nil {
		return err
	}
	if actual := binary.BigEndian.Uint64(id[:]); actual != expected.id {
		return fmt.Errorf("%w: the frame at offset %d has ID %016x, expected %016x", errOtherStream, expected.offset, actual, expected.id)
	}
	return nil
}

func readFileAt(path string, destination []byte, position int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(destination, position)
	return errors.Join(err, file.Close())
}

// streamReader verifies the frames from the first of dumps to checkpoint.
type streamReader struct {
	checkpoint storedCheckpoint
	// dumps is indexed by group. The rows of a group without one are ignored.
	dumps []storedFile
	// overlay may be nil.
	overlay *Overlay

	// lastFrame is zero before the first frame.
	lastFrame frameReference
	// dumpStarts has the groups whose dump's frame has been read.
	dumpStarts map[ids.GroupID]bool
}

// readChanges records the damage that it returns in changes.
func (reader *streamReader) readChanges(ctx context.Context, changes stream) error {
	end := reader.checkpoint.ChangesEnd
	start := findFirstOffset(reader.dumps, end)
	reader.dumpStarts = map[ids.GroupID]bool{}
	for index, part := range changes {
		frames := &frameReader{offset: max(start, part.offset+int64(len(changesMagic)))}
		if damaged, err := reader.readSegment(ctx, part, frames, changes.getSegmentEnd(index, end)); err != nil {
			part.damagedRanges = append(part.damagedRanges, damaged)
			return fmt.Errorf("%s at byte %d: %w", part.path, damaged.start-part.offset, err)
		}
	}
	// The calls of checkFrame do not suffice, because a file may have been replaced since.
	isComplete := start == end || reader.lastFrame == getLastFrame(reader.checkpoint.Checkpoint)
	for group, dump := range reader.dumps {
		isComplete = isComplete && (dump == storedFile{} || reader.dumpStarts[ids.GroupID(group)])
	}
	if !isComplete {
		part := changes[len(changes)-1]
		part.damagedRanges = append(part.damagedRanges, offsetRange{end - 1, end})
		return fmt.Errorf("offsets %d to %d: %w", start, end, errOtherStream)
	}
	return nil
}

func (reader *streamReader) readSegment(ctx context.Context, part *segment, frames *frameReader, end int64) (damaged offsetRange, err error) {
	if frames.offset >= end {
		return offsetRange{}, nil
	}
	file, err := os.Open(part.path)
	if err != nil {
		return offsetRange{frames.offset, frames.offset + 1}, err
	}
	defer file.Close()
	frames.source = bufio.NewReaderSize(io.NewSectionReader(file, frames.offset-part.offset, end-frames.offset), readBufferSize)
	for frames.offset < end {
		offset := frames.offset
		payload, err := frames.readFrame()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return offsetRange{offset, offset + 1}, err
		}
		frame, err := parseChangeFrame(payload, len(reader.checkpoint.ChainStarts))
		if err != nil {
			return offsetRange{offset, offset + 1}, err
		}
		if reader.lastFrame != (frameReference{}) && frame.previousID != reader.lastFrame.id {
			return offsetRange{offset, offset}, errOtherStream
		}
		reader.lastFrame = frameReference{offset, frame.id}
		if int(frame.group) >= len(reader.dumps) {
			continue
		}
		if dump := reader.dumps[frame.group]; reader.lastFrame == (frameReference{dump.offset, dump.startFrameID}) {
			reader.dumpStarts[frame.group] = true
		} else if offset > dump.offset && reader.overlay != nil {
			reader.overlay.AddRows(frame.group, frame.rows)
		}
	}
	return offsetRange{}, nil
}
