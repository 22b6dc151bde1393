package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/backuppb"
)

// Writer appends to an archive. It is not safe for concurrent use, and the caller must exclude other writers.
// After an error it must be closed, and a new one continues from the last checkpoint.
type Writer struct {
	directory       string
	changes, points *appendFile
	segmentStartAt  time.Time
	lastFrame       frameReference
}

// appendFile is a file of frames. The offset of its first byte is start.
type appendFile struct {
	*os.File
	start, end int64
}

// End describes the end of an archive. Its checkpoints are those with the highest offsets, or nil.
type End struct {
	Checkpoint, RestorePoint *backuppb.Checkpoint
	// Incarnation is the highest one that the archive is known to have.
	Incarnation ids.Incarnation
}

// ReadEnd reads only a few checkpoints of each file in directory.
func ReadEnd(directory string) (end End, err error) {
	files, summaries, err := readSummaries(directory)
	if err != nil {
		return End{}, err
	}
	end.Checkpoint = findLastCheckpoint(summaries).Checkpoint
	for _, summary := range summaries {
		if summary.lastPoint.GetChangesEnd() > end.RestorePoint.GetChangesEnd() {
			end.RestorePoint = summary.lastPoint.Checkpoint
		}
		incarnation, _ := files.getIncarnation(summary.lastCheckpoint.Checkpoint)
		end.Incarnation = max(end.Incarnation, incarnation)
	}
	return end, nil
}

// RemoveTail removes what follows last, which is from ReadEnd. No restore can reach that. The checkpoints are first,
// so that an interrupted removal leaves none without its files.
func RemoveTail(directory string, last *backuppb.Checkpoint) error {
	files, summaries, err := readSummaries(directory)
	if err != nil {
		return err
	}
	end := last.GetChangesEnd()
	for _, summary := range summaries {
		if summary.file.offset < end && summary.lastCheckpoint.ChangesEnd > end {
			if err := truncateCheckpoints(summary.file, end); err != nil {
				return err
			}
		}
	}
	for _, file := range files.listFiles() {
		suffix := filepath.Ext(file.path)
		if file.offset >= end || suffix == partialSuffix {
			err = os.Remove(file.path)
		} else if suffix == changesSuffix && file.getEnd() > end {
			err = os.Truncate(file.path, end-file.offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// truncateCheckpoints durably removes the checkpoints of stored that reach beyond changesEnd.
func truncateCheckpoints(stored storedFile, changesEnd int64) error {
	var size int64
	err := scanCheckpoints(stored, firstCheckpointPosition, func(checkpoint storedCheckpoint) bool {
		size = checkpoint.filePosition
		return checkpoint.ChangesEnd <= changesEnd
	})
	if err != nil {
		return ignoreDamage(err)
	}
	file, err := os.OpenFile(stored.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Sync(), file.Close())
}

// OpenWriter removes what follows last, which is End.Checkpoint, and continues after it.
func OpenWriter(directory string, last *backuppb.Checkpoint) (*Writer, error) {
	if err := RemoveTail(directory, last); err != nil {
		return nil, err
	}
	end := last.GetChangesEnd()
	if last == nil {
		// The stream grows by less than a byte per nanosecond, so its files replace none in an earlier copy of the directory.
		end = max(time.Now().UnixNano(), 0)
	}
	writer := &Writer{directory: directory, lastFrame: getLastFrame(last)}
	if err := writer.startSegment(end); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

// startSegment syncs the directory, which also makes the removals of OpenWriter durable before a new checkpoint is.
func (writer *Writer) startSegment(offset int64) (err error) {
	writer.segmentStartAt = time.Now()
	if writer.changes, err = writer.createFile(offset, changesSuffix, changesMagic); err != nil {
		return err
	}
	if writer.points, err = writer.createFile(offset, pointsSuffix, pointsMagic); err != nil {
		return err
	}
	return syncDirectory(writer.directory)
}

func (writer *Writer) createFile(offset int64, suffix, magic string) (*appendFile, error) {
	file, err := createExclusive(filepath.Join(writer.directory, formatFileName(offset, suffix)))
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(magic)
	return &appendFile{File: file, start: offset, end: offset + int64(len(magic))}, err
}

func createExclusive(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (file *appendFile) writeFrame(payload []byte) error {
	if len(payload) > maxFrameSize {
		return fmt.Errorf("a record for %s has %d bytes, the limit is %d", file.Name(), len(payload), maxFrameSize)
	}
	count, err := file.Write(appendFrame(nil, file.end, payload))
	file.end += int64(count)
	return err
}

// GetEnd returns the offset of the next changes.
func (writer *Writer) GetEnd() int64 { return writer.changes.end }

// AppendChanges adds rows, a sequence from kv.AppendChange. They count from the next checkpoint on.
func (writer *Writer) AppendChanges(group ids.GroupID, rows []byte) error {
	frame := changeFrame{id: rand.Uint64(), previousID: writer.lastFrame.id, group: group, rows: rows}
	writer.lastFrame = frameReference{offset: writer.changes.end, id: frame.id}
	return writer.changes.writeFrame(frame.encodePayload())
}

// AppendCheckpoint sets the end and the last frame of checkpoint, and makes it durable after the changes that it covers.
func (writer *Writer) AppendCheckpoint(checkpoint *backuppb.Checkpoint, limits Limits) error {
	checkpoint.ChangesEnd = writer.changes.end
	checkpoint.LastFrameOffset = writer.lastFrame.offset
	checkpoint.LastFrameId = writer.lastFrame.id
	payload, err := proto.Marshal(checkpoint)
	if err != nil {
		return err
	}
	if err := writer.changes.Sync(); err != nil {
		return err
	}
	if err := writer.points.writeFrame(payload); err != nil {
		return err
	}
	if err := writer.points.Sync(); err != nil {
		return err
	}
	segmentSize := writer.changes.end - writer.changes.start
	if segmentSize < limits.GetSegmentSize() && time.Since(writer.segmentStartAt) < limits.GetSegmentDuration() {
		return nil
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return writer.startSegment(checkpoint.ChangesEnd)
}

// Close may be repeated.
func (writer *Writer) Close() (err error) {
	for _, file := range []*appendFile{writer.changes, writer.points} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	writer.changes = nil
	writer.points = nil
	return err
}

// Dump describes a complete dump. The zero value is none.
type Dump struct {
	Offset, Size int64
	CompletedAt  time.Time
}

// ListDumps returns the dump from which each group reaches End.Checkpoint. It verifies no checksum.
func ListDumps(directory string) ([]Dump, error) {
	files, summaries, err := readSummaries(directory)
	if err != nil || len(summaries) == 0 {
		return nil, err
	}
	selected, _ := files.selectDumps(findLastCheckpoint(summaries))
	var dumps []Dump
	for _, file := range selected {
		dumps = append(dumps, Dump{Offset: file.offset, Size: file.size, CompletedAt: file.modifiedAt})
	}
	return dumps, nil
}

// CheckFiles returns an error if the files that writer appends to have been removed or shortened.
func (writer *Writer) CheckFiles() error {
	for _, file := range []*appendFile{writer.changes, writer.points} {
		info, err := os.Stat(file.Name())
		if err != nil {
			return err
		}
		if expected := file.end - file.start; info.Size() != expected {
			return fmt.Errorf("%s has %d bytes, expected %d", file.Name(), info.Size(), expected)
		}
	}
	return nil
}

// PartialDump is a dump in progress. It is independent of its Writer.
type PartialDump struct {
	*os.File
	Offset int64
	path   string
}

// CreateDump must precede the opening of the dump's view, and that the next cut of the group.
func (writer *Writer) CreateDump(group ids.GroupID) (*PartialDump, error) {
	if err := writer.AppendChanges(group, nil); err != nil { // This separates the earlier checkpoints from the later ones.
		return nil, err
	}
	path := filepath.Join(writer.directory, formatDumpName(group, writer.lastFrame))
	file, err := createExclusive(path + partialSuffix)
	if err != nil {
		return nil, err
	}
	return &PartialDump{File: file, Offset: writer.lastFrame.offset, path: path}, nil
}

// Finish adds the dump to the archive if writeError is nil, and removes it otherwise.
func (dump *PartialDump) Finish(writeError error) (Dump, error) {
	info, err := dump.Stat()
	if err = errors.Join(writeError, err); err == nil {
		err = dump.Sync()
	}
	if err = errors.Join(err, dump.Close()); err == nil {
		err = os.Rename(dump.Name(), dump.path)
	}
	if err != nil {
		return Dump{}, errors.Join(err, os.Remove(dump.Name()))
	}
	return Dump{Offset: dump.Offset, Size: info.Size(), CompletedAt: info.ModTime()}, syncDirectory(filepath.Dir(dump.path))
}
