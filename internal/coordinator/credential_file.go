package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	credentialFileName = "known-credentials.json"
	// credentialFileInterval is far below the time after which a member is replaced.
	credentialFileInterval = 250 * time.Millisecond
)

// knownCredentials is the part of the control state that decides which certificates are accepted.
type knownCredentials struct {
	ActiveGeneration ids.SecretsGeneration `json:"active_generation"`
	// RevokedNames is keyed by role.
	RevokedNames map[string][]string `json:"revoked_names,omitempty"`
}

// credentialFile outlasts the deletion of the control replica, which follows the replacement of a member. An error is
// only logged, because a coordinator without the file is as strict as one with an empty disk.
type credentialFile struct {
	path   string
	logger *slog.Logger
	// known is nil until the disk has had a control replica.
	known atomic.Pointer[knownCredentials]
}

func loadCredentialFile(dataDirectory string, logger *slog.Logger) *credentialFile {
	file := &credentialFile{path: filepath.Join(dataDirectory, credentialFileName), logger: logger}
	known := &knownCredentials{}
	content, err := os.ReadFile(file.path)
	if err == nil {
		err = json.Unmarshal(content, known)
	}
	if err == nil {
		file.known.Store(known)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the known credentials", "path", file.path, "error", err)
	}
	return file
}

// followState saves the credentials of state until ctx ends.
func (file *credentialFile) followState(ctx context.Context, state *control.State) error {
	poll.RunNowAndAtEachTick(ctx, credentialFileInterval, func() { file.saveCredentials(state) })
	return nil
}

func (file *credentialFile) saveCredentials(state *control.State) {
	wasEmpty := state.GetAppliedIndex() == 0
	known := &knownCredentials{ActiveGeneration: state.GetSecretsGeneration()}
	for _, revocation := range state.ListRevocations() {
		if known.RevokedNames == nil {
			known.RevokedNames = map[string][]string{}
		}
		known.RevokedNames[revocation.Role] = append(known.RevokedNames[revocation.Role], revocation.Name)
	}
	if wasEmpty || state.GetAppliedIndex() == 0 || reflect.DeepEqual(known, file.known.Swap(known)) {
		return
	}
	content, err := json.Marshal(known)
	if err == nil {
		err = atomicfile.Write(file.path, content)
	}
	if err != nil {
		file.logger.Warn("cannot save the known credentials", "path", file.path, "error", errors.Join(err, os.Remove(file.path)))
	}
}
