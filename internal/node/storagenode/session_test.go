package storagenode

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestSavedLongOfflineTimeoutDoesNotDelayRetries(t *testing.T) {
	path := filepath.Join(t.TempDir(), "session.json")
	testcheck.RequireNoError(t, writeJSONFile(path, &session{OfflineTimeout: 12 * time.Hour}))
	loaded, err := loadSession(path)
	testcheck.RequireNoError(t, err)
	if loaded.heartbeatInterval != 10*time.Second {
		t.Errorf("the heartbeat interval is %s, expected 10s", loaded.heartbeatInterval)
	}
}
