package workload

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// A write log is a LogHeader in JSON on one line, followed by one line
// "EVENT KEY_INDEX VERSION" per event. It lets another process check or continue a workload.
const (
	putEvent             = "put"
	deleteEvent          = "delete"
	acknowledgementEvent = "ack"

	// maxKeyIndexGap bounds the memory that one line can demand. Keys appear out of
	// order only by the number of concurrent requests.
	maxKeyIndexGap = 1 << 20
)

// LogHeader identifies the objects of a write log.
type LogHeader struct {
	Credentials client.Credentials `json:"credentials"`
	Bucket      string             `json:"bucket"`
	ObjectSize  int                `json:"object_size"`
	ContentKey  []byte             `json:"content_key"`
}

// WriteLogHeader starts the write log of an empty bucket, with a new content key.
func WriteLogHeader(log io.Writer, header LogHeader) error {
	header.ContentKey = newContentKey()
	return json.NewEncoder(log).Encode(header)
}

// ReplayLog returns the model that log describes. Later writes are appended to log,
// which must accept concurrent calls. A write without an acknowledgement counts as failed.
func ReplayLog(log io.ReadWriter) (*Objects, LogHeader, error) {
	var header LogHeader
	lines := bufio.NewScanner(log)
	lines.Scan()
	if err := errors.Join(lines.Err(), json.Unmarshal(lines.Bytes(), &header)); err != nil {
		return nil, header, fmt.Errorf("parse the header of the write log: %w", err)
	}
	if header.ObjectSize < 1 || header.ObjectSize > ids.MaxSegmentSize {
		return nil, header, fmt.Errorf("object_size is %d, expected 1 to %d", header.ObjectSize, ids.MaxSegmentSize)
	}
	objects, err := newObjectsWithKey(header.Bucket, header.ObjectSize, header.ContentKey)
	if err != nil {
		return nil, header, err
	}
	for lineNumber := 2; lines.Scan(); lineNumber++ {
		if err := objects.replayEvent(lines.Text()); err != nil {
			return nil, header, fmt.Errorf("line %d of the write log, %q: %w", lineNumber, lines.Text(), err)
		}
	}
	objects.log = log
	return objects, header, lines.Err()
}

func (objects *Objects) logEvent(event string, index, version int) error {
	if objects.log == nil {
		return nil
	}
	_, err := fmt.Fprintln(objects.log, event, index, version)
	return err
}

func (objects *Objects) replayEvent(line string) error {
	var event string
	var index, version int
	if _, err := fmt.Sscanln(line, &event, &index, &version); err != nil {
		return err
	}
	if maxIndex := len(objects.keys) + maxKeyIndexGap; index < 0 || index > maxIndex {
		return fmt.Errorf("key index is %d, expected 0 to %d", index, maxIndex)
	}
	for index >= len(objects.keys) {
		objects.AddKey()
	}
	state := &objects.keys[index]
	switch {
	case event == acknowledgementEvent && version == state.startedVersion && version > state.acknowledgedVersion:
		state.acknowledgedVersion = version
		state.failedVersions = slices.Delete(
			state.failedVersions, len(state.failedVersions)-1, len(state.failedVersions),
		)
	case (event == putEvent || event == deleteEvent) && version == state.startedVersion+1:
		state.startedVersion = version
		state.failedVersions = append(state.failedVersions, version)
		if event == deleteEvent {
			state.deleteVersions = append(state.deleteVersions, version)
		}
	default:
		return fmt.Errorf("expected the acknowledgement of version %d or the next put or delete", state.startedVersion)
	}
	return nil
}
