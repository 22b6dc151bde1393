// Package host runs a real coordinator, worker, gateway or node on a faulty network,
// disk and wall clock. The component's code is unchanged; the faults are in what it
// is connected to. journal/fault-testing.md lists what they do not model.
package host

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faultynode"
)

// ReloadSignal makes a process read its Conditions again. Its default action is
// none, so it is harmless while the process starts.
const ReloadSignal = syscall.SIGWINCH

// Conditions is the environment of one process. The zero value has no fault.
type Conditions struct {
	ClockOffset time.Duration
	// WriteError, unless it is zero, fails every write. With ENOSPC the write stores a prefix.
	WriteError syscall.Errno
	// ReadError, unless it is zero, fails every read of a piece store.
	ReadError syscall.Errno
	// SyncDelay is added to every sync.
	SyncDelay time.Duration
	// Links is keyed by the address that the process dials.
	Links map[string]Link
	// Cheat is read only when a node starts.
	Cheat Cheat
}

// Link is the state of the connections from one process to one address.
type Link struct {
	// HoldsSent and HoldsReceived stop the bytes of one direction until they are cleared.
	HoldsSent, HoldsReceived bool
	// An increase of ResetCount closes the connections and discards the bytes held.
	ResetCount                         int
	SentImpairment, ReceivedImpairment Impairment
	// IsDirect marks a link whose connections bypass the proxies. It supports only a hold of both directions.
	IsDirect bool
}

// Cheat is a way in which a node is dishonest.
type Cheat string

const (
	// CheatDrop answers "not found" for half of the pieces.
	CheatDrop Cheat = "drop"
	// CheatStall does not answer for half of the pieces.
	CheatStall = Cheat(faultynode.BehaviorStallMissing)
	// CheatCorrupt serves wrong bytes for every piece.
	CheatCorrupt = Cheat(faultynode.BehaviorCorrupt)
	// CheatRetriesOnly refuses every first attempt, and passes every audit at its retry.
	CheatRetriesOnly = Cheat(faultynode.BehaviorRetriesOnly)
	// CheatAuditOnly refuses every get of more than one share.
	CheatAuditOnly = Cheat(faultynode.BehaviorAuditOnly)
)

func getConditionsPath(directory, name string) string {
	return filepath.Join(directory, name+".conditions.json")
}

// GetTracePath returns the trace file of the node name.
func GetTracePath(directory, name string) string { return filepath.Join(directory, name+".trace") }

// SaveConditions replaces the conditions of the process name, which reads them when
// it starts and at ReloadSignal.
func SaveConditions(directory, name string, conditions Conditions) error {
	content, err := json.Marshal(conditions)
	if err != nil {
		return err
	}
	path := getConditionsPath(directory, name)
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func loadConditions(directory, name string) (conditions Conditions, err error) {
	content, err := os.ReadFile(getConditionsPath(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return conditions, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &conditions)
	}
	return conditions, err
}
