// Package archive stores a continuous backup in a directory. docs/formats.md specifies its files.
//
// The changed rows of all groups form one stream, in which no offset before a restore point is reused. Each dump of a
// group has the offset at which it began. A group's state at a restore point is any dump in its chain from before the
// point, followed by the group's rows from that dump's offset to the point's. Rows hold whole values, so it does not
// matter that a dump already has some of them. Dumps and checkpoints name their frames by a frameReference, so no mix of
// files from different states of the directory gives wrong rows. Only pointOrder decides which restore point is newer.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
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
	// streams is keyed by the offset of their last segment.
	streams map[int64]stream
	// incarnations caches the results of findIncarnation by cluster ID.
	incarnations map[uint64]*uint64
	// listIncarnationRecords caches the result of readIncarnationRecords.
	listIncarnationRecords func() []*backuppb.Checkpoint
}

// offsetRange excludes end.
type offsetRange struct{ start, end int64 }

func readInventory(directory string) (*inventory, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	files := &inventory{dumps: map[ids.GroupID][]storedFile{}, incarnations: map[uint64]*uint64{}}
	for _, entry := range entries {
		match := fileNamePattern.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		file := storedFile{path: filepath.Join(directory, entry.Name())}
		file.offset, _ = strconv.ParseInt(match[1], 16, 64) // The pattern admits only numbers.
		file.startFrameID, _ = strconv.ParseUint(match[4], 16, 64)
		group, _ := strconv.ParseUint(match[3], 10, 16)
		switch info, err := entry.Info(); {
		case err == nil:
			file.size = info.Size()
			file.modifiedAt = info.ModTime()
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case filepath.Ext(file.path) != partialSuffix: // A renamed partial dump stays listed, so that Prune keeps its changes.
			continue
		}
		files.addFile(file, ids.GroupID(group))
	}
	files.streams = linkStreams(files.changes)
	files.listIncarnationRecords = sync.OnceValue(files.readIncarnationRecords)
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

func sumSizes(files []storedFile) (size int64) {
	for _, file := range files {
		size += file.size
	}
	return size
}

// findFirstOffset returns the least of maxOffset and the offsets of dumps, whose zero values it ignores.
func findFirstOffset(dumps []storedFile, maxOffset int64) int64 {
	for _, dump := range dumps {
		if dump != (storedFile{}) {
			maxOffset = min(maxOffset, dump.offset)
		}
	}
	return maxOffset
}

// selectDumps returns the dump from which each group reaches checkpoint. A group without one has the zero value.
// skipped describes the newer dumps that are unusable.
func (files *inventory) selectDumps(checkpoint storedCheckpoint) (dumps []storedFile, skipped []error) {
	changes := files.streams[checkpoint.segmentOffset]
	intactStart := changes.findIntactStart(checkpoint.ChangesEnd)
	dumps = make([]storedFile, len(checkpoint.ChainStarts))
	for group, chainStart := range checkpoint.ChainStarts {
		candidates := files.dumps[ids.GroupID(group)]
		count, _ := slices.BinarySearchFunc(candidates, checkpoint.ChangesEnd, func(dump storedFile, end int64) int {
			return cmp.Compare(dump.offset, end)
		})
		for _, dump := range slices.Backward(candidates[:count]) {
			if chainStart == 0 || dump.offset < max(chainStart, intactStart) {
				break
			}
			err := changes.findSegment(dump.offset).checkDump(dump)
			if err == nil {
				dumps[group] = dump
				break
			}
			skipped = append(skipped, err)
		}
	}
	return dumps, skipped
}

// hasFiles reports whether all groups reach checkpoint, as far as is known without their checksums.
func (files *inventory) hasFiles(checkpoint storedCheckpoint) bool {
	dumps, _ := files.selectDumps(checkpoint)
	return !slices.Contains(dumps, storedFile{})
}
