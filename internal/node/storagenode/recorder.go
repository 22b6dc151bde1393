package storagenode

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/nimbara/nimbara/internal/node/piecestore"
)

const (
	// refreshInterval is the longest time for which the saved control time and the
	// saved free space are not updated.
	refreshInterval = 10 * time.Minute
	// minUsageInterval is the shortest time between two saved changes of the usage.
	// Replacing the file costs as much CPU time as several puts.
	minUsageInterval = 10 * time.Second
)

// snapshot holds the node's own figures for the status command, which cannot open
// the store of a running node.
type snapshot struct {
	UpdatedAt        time.Time        `json:"updated_at"`
	Usage            piecestore.Usage `json:"usage"`
	HeartbeatProblem string           `json:"heartbeat_problem"`
	DiskProblem      string           `json:"disk_problem"`
	Address          string           `json:"address"`
	// MaintainsInventory is false from the start of a release without inventories, which rewrites
	// the file without this field, until the store has replaced its stale inventory.
	MaintainsInventory bool `json:"maintains_inventory"`
}

func (n *node) takeSnapshot() snapshot {
	taken := snapshot{
		UpdatedAt: time.Now().UTC(), Usage: n.store.GetUsage(),
		HeartbeatProblem: *n.heartbeatProblem.Load(), Address: n.config.Address,
		MaintainsInventory: !n.store.HasStaleInventory(),
	}
	if fault := n.store.GetDiskFault(); fault != nil {
		taken.DiskProblem = fault.Error()
	}
	return taken
}

// loadSnapshot returns the zero value if the file is absent, or damaged by a power loss.
func (m *member) loadSnapshot() snapshot {
	var saved snapshot
	_ = readJSONFile(m.getPath(snapshotFileName), &saved)
	return saved
}

// writeSnapshot does not sync, because the file is rewritten at every start.
func (m *member) writeSnapshot(value snapshot) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	path := m.getPath(snapshotFileName)
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// saveStartProblem shows in the status why the node sends no heartbeat yet.
func (m *member) saveStartProblem(problem string) {
	saved := m.loadSnapshot()
	saved.HeartbeatProblem = problem
	_ = m.writeSnapshot(saved) // The log has the same text.
}

// stateRecorder saves the session and the snapshot when they change. It has its own
// goroutine, so that a slow disk does not delay heartbeats.
type stateRecorder struct {
	node          *node
	savedSession  *session
	savedSnapshot snapshot
	refreshedAt   time.Time
	// usageSavedAt is when a changed piece count was last saved.
	usageSavedAt time.Time
	hasFailed    bool
}

func newStateRecorder(n *node) *stateRecorder {
	return &stateRecorder{node: n, savedSession: n.session.Load(), refreshedAt: time.Now()}
}

func (recorder *stateRecorder) runUpdates(ctx context.Context) {
	for {
		recorder.saveState(time.Since(recorder.refreshedAt) >= refreshInterval)
		select {
		case <-ctx.Done():
			return
		case <-recorder.node.heartbeatDone:
		}
	}
}

// saveState writes the files that have changed, or both if refresh is set. A failure
// is only logged: the node serves without them.
func (recorder *stateRecorder) saveState(refresh bool) {
	if refresh {
		recorder.refreshedAt = time.Now()
	}
	err := errors.Join(recorder.saveSession(refresh), recorder.saveSnapshot(refresh))
	if err != nil && !recorder.hasFailed {
		recorder.node.logger.Warn("cannot save the node's state", "error", err)
	}
	recorder.hasFailed = err != nil
}

func (recorder *stateRecorder) saveSession(refresh bool) error {
	current := recorder.node.session.Load()
	if current == recorder.savedSession || (!refresh && current.hasSameSettings(recorder.savedSession)) {
		return nil
	}
	err := writeJSONFile(recorder.node.getPath(sessionFileName), current)
	if err == nil {
		recorder.savedSession = current
	}
	return err
}

func (recorder *stateRecorder) saveSnapshot(refresh bool) error {
	current := recorder.node.takeSnapshot()
	// Other users of the disk change FreeBytes constantly, also on an idle node.
	compared := current
	compared.UpdatedAt = recorder.savedSnapshot.UpdatedAt
	compared.Usage.FreeBytes = recorder.savedSnapshot.Usage.FreeBytes
	if time.Since(recorder.usageSavedAt) < minUsageInterval {
		compared.Usage = recorder.savedSnapshot.Usage
	}
	if compared == recorder.savedSnapshot && !refresh {
		return nil
	}
	if err := recorder.node.writeSnapshot(current); err != nil {
		return err
	}
	if current.Usage.PieceCount != recorder.savedSnapshot.Usage.PieceCount {
		recorder.usageSavedAt = time.Now()
	}
	recorder.savedSnapshot = current
	return nil
}
