// Package archive stores a continuous backup in a directory. docs/formats.md specifies its files.
//
// The changed rows of all groups form one stream, in which no offset before a checkpoint is reused. Each dump of a
// group has the offset at which it began. A group's state at a restore point is any dump in its chain from before the
// point, followed by the group's rows from that dump's offset to the point's. Rows hold whole values, so it does not
// matter that a dump already has some of them. Dumps and checkpoints name their frames by a frameReference, so no mix of
// files from different states of the directory gives wrong rows.
package archive

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/backuppb"
)

const (
	changesSuffix = ".changes"
	pointsSuffix  = ".points"
	dumpSuffix    = ".dump"
	partialSuffix = ".partial"

	changesMagic = "nimbara changes 1\n"
	pointsMagic  = "nimbara points 1\n"
)

// fileNamePattern defines the format: a later one must use other names, so that no damaged byte can imitate it.
var fileNamePattern = regexp.MustCompile(`^([0-7][0-9a-f]{15})(\.changes|\.points|\.([0-9]{1,4})\.([0-9a-f]{16})\.dump(\.partial)?)$`)

// IsArchiveFile reports whether name is that of a file which a Writer creates.
func IsArchiveFile(name string) bool { return fileNamePattern.MatchString(name) }

func formatFileName(offset int64, suffix string) string {
	return fmt.Sprintf("%016x%s", offset, suffix)
}

func formatDumpName(group ids.GroupID, start frameReference) string {
	return formatFileName(start.offset, fmt.Sprintf(".%d.%016x%s", uint32(group), start.id, dumpSuffix))
}

// storedFile is a file of the archive. offset is a position in the change stream.
type storedFile struct {
	path         string
	offset, size int64
	modifiedAt   time.Time
	// startFrameID is that of the frame at offset, if the file is a dump.
	startFrameID uint64
}

func (file storedFile) getEnd() int64 { return file.offset + file.size }

// inventory lists a directory. Each list is ordered by offset.
type inventory struct {
	changes, points, partialDumps []storedFile
	dumps                         map[ids.GroupID][]storedFile
	// damagedRanges has the parts of the change stream that are known to be unreadable.
	damagedRanges []offsetRange
	// missingFrames has the last frames of checkpoints that the stream is known to lack.
	missingFrames map[frameReference]bool
}

// offsetRange excludes end.
type offsetRange struct{ start, end int64 }

func readInventory(directory string) (*inventory, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	files := &inventory{dumps: map[ids.GroupID][]storedFile{}, missingFrames: map[frameReference]bool{}}
	for _, entry := range entries {
		match := fileNamePattern.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) { // A running backup has removed or renamed it.
			continue
		} else if err != nil {
			return nil, err
		}
		offset, _ := strconv.ParseInt(match[1], 16, 64) // The pattern admits only numbers.
		group, _ := strconv.ParseUint(match[3], 10, 16)
		startFrameID, _ := strconv.ParseUint(match[4], 16, 64)
		files.addFile(storedFile{filepath.Join(directory, entry.Name()), offset, info.Size(), info.ModTime(), startFrameID}, ids.GroupID(group))
	}
	var end int64
	for _, file := range files.changes {
		if file.offset > end {
			files.damagedRanges = append(files.damagedRanges, offsetRange{end, file.offset})
		}
		end = file.getEnd()
	}
	files.damagedRanges = append(files.damagedRanges, offsetRange{end, math.MaxInt64})
	return files, nil
}

func (files *inventory) addFile(file storedFile, group ids.GroupID) {
	switch filepath.Ext(file.path) {
	case changesSuffix:
		files.changes = append(files.changes, file)
	case pointsSuffix:
		files.points = append(files.points, file)
	case partialSuffix:
		files.partialDumps = append(files.partialDumps, file)
	default:
		files.dumps[group] = append(files.dumps[group], file)
	}
}

func (files *inventory) listFiles() []storedFile {
	all := slices.Concat(files.points, files.changes, files.partialDumps)
	for _, dumps := range files.dumps {
		all = append(all, dumps...)
	}
	return all
}

// findIntactStart returns the lowest offset from which the stream has no known damage before end.
func (files *inventory) findIntactStart(end int64) (start int64) {
	for _, damaged := range files.damagedRanges {
		if damaged.start < end {
			start = max(start, min(damaged.end, end))
		}
	}
	return start
}

// findDump returns the newest dump of group in usable.
func (files *inventory) findDump(group ids.GroupID, usable offsetRange) (dump storedFile, found bool) {
	dumps := files.dumps[group]
	count, _ := slices.BinarySearchFunc(dumps, usable.end, func(dump storedFile, end int64) int {
		return cmp.Compare(dump.offset, end)
	})
	if count == 0 || dumps[count-1].offset < usable.start {
		return storedFile{}, false
	}
	return dumps[count-1], true
}

// selectDumps returns the dump from which each group reaches checkpoint. A group without one has the zero value.
func (files *inventory) selectDumps(checkpoint *backuppb.Checkpoint) []storedFile {
	intactStart := files.findIntactStart(checkpoint.ChangesEnd)
	dumps := make([]storedFile, len(checkpoint.ChainStarts))
	for group, chainStart := range checkpoint.ChainStarts {
		if chainStart != 0 {
			dumps[group], _ = files.findDump(ids.GroupID(group), offsetRange{max(chainStart, intactStart), checkpoint.ChangesEnd})
		}
	}
	return dumps
}

func (files *inventory) isRestorable(checkpoint *backuppb.Checkpoint) bool {
	return checkpoint.IsRestorePoint && !files.missingFrames[getLastFrame(checkpoint)] &&
		!slices.Contains(files.selectDumps(checkpoint), storedFile{})
}

// readCheckpoints also returns the checkpoints that precede an errDamagedFrame.
func readCheckpoints(stored storedFile) (checkpoints []*backuppb.Checkpoint, err error) {
	file, err := os.Open(stored.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	checkpoints, err = parseCheckpoints(file, stored.offset)
	if err != nil {
		err = fmt.Errorf("%s: %w", stored.path, err)
	}
	return checkpoints, err
}

func parseCheckpoints(source io.Reader, offset int64) (checkpoints []*backuppb.Checkpoint, err error) {
	frames := frameReader{source: bufio.NewReader(source), offset: offset + int64(len(pointsMagic))}
	if _, err := frames.source.Discard(len(pointsMagic)); err != nil {
		return nil, convertShortRead(err, io.EOF)
	}
	for {
		payload, err := frames.readFrame()
		if errors.Is(err, io.EOF) {
			return checkpoints, nil
		} else if err != nil {
			return checkpoints, err
		}
		checkpoint, err := parseCheckpoint(payload)
		if err != nil {
			return checkpoints, err
		}
		checkpoints = append(checkpoints, checkpoint)
	}
}

// readWholeCheckpoints ignores a damaged end of stored.
func readWholeCheckpoints(stored storedFile) ([]*backuppb.Checkpoint, error) {
	checkpoints, err := readCheckpoints(stored)
	if errors.Is(err, errDamagedFrame) {
		return checkpoints, nil
	}
	return checkpoints, err
}
