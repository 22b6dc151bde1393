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
}

func (n *node) takeSnapshot() snapshot {
	return snapshot{UpdatedAt: time.Now().UTC(), Usage: n.store.GetUsage(), HeartbeatProblem: *n.heartbeatProblem.Load()}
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

// saveSnapshot does not sync, because the file is rewritten at every start.
func (recorder *stateRecorder) saveSnapshot(refresh bool) error {
	current := recorder.node.takeSnapshot()
	// Other users of the disk change FreeBytes constantly, also on an idle node.
	compared := current
	compared.UpdatedAt, compared.Usage.FreeBytes = recorder.savedSnapshot.UpdatedAt, recorder.savedSnapshot.Usage.FreeBytes
	if time.Since(recorder.usageSavedAt) < minUsageInterval {
		compared.Usage = recorder.savedSnapshot.Usage
	}
	if compared == recorder.savedSnapshot && !refresh {
		return nil
	}
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	path := recorder.node.getPath(snapshotFileName)
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	if current.Usage.PieceCount != recorder.savedSnapshot.Usage.PieceCount {
		recorder.usageSavedAt = time.Now()
	}
	recorder.savedSnapshot = current
	return nil
}
