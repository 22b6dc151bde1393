package archive

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/nimbara/nimbara/proto/backuppb"
)

const (
	firstCheckpointPosition = int64(len(pointsMagic))
	// checkpointSearchSize exceeds a checkpoint of 1,024 shards.
	checkpointSearchSize = 64 << 10
)

// storedCheckpoint is a checkpoint with its location. The zero value is none.
type storedCheckpoint struct {
	*backuppb.Checkpoint
	// segmentOffset names its file, and filePosition is that of its frame.
	segmentOffset, filePosition int64
}

// scanCheckpoints passes the checkpoints of stored from filePosition on to visit, while that returns true.
func scanCheckpoints(stored storedFile, filePosition int64, visit func(storedCheckpoint) bool) error {
	file, err := os.Open(stored.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if stored.size < firstCheckpointPosition {
		return fmt.Errorf("%s: %w", stored.path, errDamagedFrame)
	}
	// A running backup may have added checkpoints since, whose changes the inventory lacks.
	frames := frameReader{source: bufio.NewReader(io.NewSectionReader(file, filePosition, stored.size-filePosition)), offset: stored.offset + filePosition}
	for {
		checkpoint := storedCheckpoint{segmentOffset: stored.offset, filePosition: frames.offset - stored.offset}
		payload, err := frames.readFrame()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			checkpoint.Checkpoint, err = parseCheckpoint(payload)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", stored.path, err)
		}
		if !visit(checkpoint) {
			return nil
		}
	}
}

func ignoreDamage(err error) error {
	if errors.Is(err, errDamagedFrame) {
		return nil
	}
	return err
}

// pointsSummary has the outer checkpoints of a file that has any. firstPoint and lastPoint are zero without a restore point.
type pointsSummary struct {
	file                                  storedFile
	firstPoint, lastPoint, lastCheckpoint storedCheckpoint
}

func readSummaries(directory string) (files *inventory, summaries []pointsSummary, err error) {
	if files, err = readInventory(directory); err != nil {
		return nil, nil, err
	}
	for _, file := range files.points {
		summary, err := readSummary(file)
		if err = ignoreDamage(err); err != nil && !errors.Is(err, os.ErrNotExist) { // A running backup removes the oldest files.
			return nil, nil, err
		}
		if summary.lastCheckpoint.Checkpoint != nil {
			summaries = append(summaries, summary)
		}
	}
	return files, summaries, nil
}

// readSummary reads only both ends of stored if it ends with a restore point.
func readSummary(stored storedFile) (pointsSummary, error) {
	final, err := readFinalCheckpoint(stored)
	if err != nil {
		return pointsSummary{}, err
	}
	summary := pointsSummary{file: stored}
	err = scanCheckpoints(stored, firstCheckpointPosition, func(checkpoint storedCheckpoint) bool {
		summary.lastCheckpoint = checkpoint
		if !checkpoint.IsRestorePoint {
			return true
		}
		summary.lastPoint = checkpoint
		if summary.firstPoint.Checkpoint == nil {
			summary.firstPoint = checkpoint
		}
		if final.GetIsRestorePoint() {
			summary.lastPoint = final
			summary.lastCheckpoint = final
		}
		return !final.GetIsRestorePoint()
	})
	return summary, err
}

// readFinalCheckpoint returns the checkpoint whose frame ends with stored, or zero.
func readFinalCheckpoint(stored storedFile) (storedCheckpoint, error) {
	tail := make([]byte, min(stored.size, checkpointSearchSize))
	tailPosition := stored.size - int64(len(tail))
	if err := readFileAt(stored.path, tail, tailPosition); err != nil {
		return storedCheckpoint{}, err
	}
	for index := len(tail) - frameHeaderSize; index >= 0; index-- {
		filePosition := tailPosition + int64(index)
		payload := tail[index+frameHeaderSize:]
		if int(binary.BigEndian.Uint32(tail[index:])) == len(payload) &&
			binary.BigEndian.Uint32(tail[index+4:]) == computeChecksum(stored.offset+filePosition, payload) {
			checkpoint, err := parseCheckpoint(payload)
			return storedCheckpoint{checkpoint, stored.offset, filePosition}, ignoreDamage(err)
		}
	}
	return storedCheckpoint{}, nil
}

// findLastCheckpoint returns the one with the highest offset. A Writer that continues there overwrites no other.
func findLastCheckpoint(summaries []pointsSummary) (last storedCheckpoint) {
	for _, summary := range summaries {
		if summary.lastCheckpoint.ChangesEnd >= last.GetChangesEnd() {
			last = summary.lastCheckpoint
		}
	}
	return last
}
