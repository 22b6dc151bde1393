package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
)

// maxCheckpointAge bounds the interruption after which a run still relies on its earlier results.
const maxCheckpointAge = 24 * time.Hour

// CheckpointFile stores the position of a run, so that a repeated command resumes. A failure of the file only loses that
// position. A nil value stores nothing. It is not safe for concurrent use.
type CheckpointFile struct {
	Path string
	// MinInterval precedes each write, the first too, so a short run is always repeated in full.
	MinInterval time.Duration
	// Log gets a line for a resumption, and one for the first failed write.
	Log io.Writer

	parameters  string
	nextWriteAt time.Time
	hasFailed   bool
}

type storedCheckpoint struct {
	Parameters string          `json:"parameters"`
	SavedAt    time.Time       `json:"saved_at"`
	State      json.RawMessage `json:"state"`
}

// LoadCheckpoint starts a run. It returns the last state of an interrupted run with equal parameters, or nil.
func LoadCheckpoint[State any](file *CheckpointFile, parameters string) *State {
	if file == nil {
		return nil
	}
	file.parameters = parameters
	file.nextWriteAt = time.Now().Add(file.MinInterval)
	var stored storedCheckpoint
	state := new(State)
	content, err := os.ReadFile(file.Path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil {
		err = json.Unmarshal(stored.State, state)
	}
	if err != nil || stored.Parameters != parameters || time.Since(stored.SavedAt).Abs() > maxCheckpointAge {
		file.Remove()
		return nil
	}
	fmt.Fprintf(file.Log, "Resuming the run that was interrupted at %s. --restart repeats its earlier part.\n",
		stored.SavedAt.UTC().Format(time.RFC3339))
	return state
}

// SaveIfDue writes the result of getState, unless MinInterval has yet to pass.
func (file *CheckpointFile) SaveIfDue(getState func() any) {
	if file == nil || time.Now().Before(file.nextWriteAt) {
		return
	}
	file.nextWriteAt = time.Now().Add(file.MinInterval)
	state, err := json.Marshal(getState())
	var content []byte
	if err == nil {
		content, err = json.Marshal(storedCheckpoint{Parameters: file.parameters, SavedAt: time.Now(), State: state})
	}
	if err == nil {
		err = atomicfile.Write(file.Path, content)
	}
	if err != nil && !file.hasFailed {
		file.hasFailed = true
		fmt.Fprintf(file.Log, "Warning: this run cannot resume after an interruption: %v\n", err)
	}
}

// Remove makes the next run start at the first segment.
func (file *CheckpointFile) Remove() {
	if file == nil {
		return
	}
	if _, err := os.Lstat(file.Path); err != nil {
		return
	}
	if err := os.Remove(file.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(file.Log, "Warning: %v\n", err)
	}
}
