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

// scanCheckpoints passes the intact checkpoints of stored from filePosition on to visit, while that returns true. If it
// reaches the end after skipping damage, it returns errDamagedFrame.
func scanCheckpoints(stored storedFile, filePosition int64, visit func(storedCheckpoint) bool) (damage error) {
	file, err := os.Open(stored.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if stored.size < firstCheckpointPosition {
		return fmt.Errorf("%s: %w", stored.path, errDamagedFrame)
	}
	frames := frameReader{source: bufio.NewReader(nil)}
	seek := func(position int64) {
		// A running backup may have added checkpoints after stored.size, whose changes the inventory lacks.
		frames.source.Reset(io.NewSectionReader(file, position, stored.size-position))
		frames.offset = stored.offset + position
	}
	for seek(filePosition); ; {
		checkpoint := storedCheckpoint{segmentOffset: stored.offset, filePosition: frames.offset - stored.offset}
		payload, err := frames.readFrame()
		if err == nil {
			checkpoint.Checkpoint, err = parseCheckpoint(payload)
		}
		switch {
		case errors.Is(err, io.EOF):
			return damage
		case errors.Is(err, errDamagedFrame):
			damage = fmt.Errorf("%s at byte %d: %w", stored.path, checkpoint.filePosition, err)
			position, err := findNextFrame(stored, checkpoint.filePosition+1)
			if err != nil {
				return err
			}
			seek(position)
		case err != nil:
			return fmt.Errorf("%s: %w", stored.path, err)
		case !visit(checkpoint):
			return nil
		}
	}
}

// findNextFrame returns the position of the first intact frame of stored from filePosition on, or else its size.
// A checksum includes the position, so no other bytes pass for a frame.
func findNextFrame(stored storedFile, filePosition int64) (int64, error) {
	content := make([]byte, stored.size-filePosition)
	if err := readFileAt(stored.path, content, filePosition); err != nil {
		return 0, err
	}
	for index := range len(content) - frameHeaderSize {
		size := int(binary.BigEndian.Uint32(content[index:]))
		if end := index + frameHeaderSize + size; size <= checkpointSearchSize && end <= len(content) &&
			isFrame(content[index:end], stored.offset+filePosition+int64(index)) {
			return filePosition + int64(index), nil
		}
	}
	return stored.size, nil
}

// isFrame reports whether content is exactly one intact frame that was written at offset.
func isFrame(content []byte, offset int64) bool {
	payload := content[frameHeaderSize:]
	return int(binary.BigEndian.Uint32(content)) == len(payload) && binary.BigEndian.Uint32(content[4:]) == computeChecksum(offset, payload)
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
		if filePosition := tailPosition + int64(index); isFrame(tail[index:], stored.offset+filePosition) {
			checkpoint, err := parseCheckpoint(tail[index+frameHeaderSize:])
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
