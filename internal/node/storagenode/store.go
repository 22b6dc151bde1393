package storagenode

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// ErrOtherCluster is returned for a join token of a cluster other than the node's.
var ErrOtherCluster = errors.New("the join token is from another cluster, which would erase this node's pieces")

// OpenStore opens the piece store of the node in dataDirectory, which must be stopped.
func OpenStore(dataDirectory string, logger *slog.Logger) (*piecestore.Store, error) {
	loaded, err := loadMember(dataDirectory)
	if err != nil {
		return nil, err
	}
	return loaded.openStore(piecestore.Options{Logger: logger, RequiredContent: loaded.getRequiredContent()})
}

// openStore takes the allocation and the owner of options from the node's files.
func (m *member) openStore(options piecestore.Options) (*piecestore.Store, error) {
	cluster, err := checkTokenCluster(m.dataDirectory, m.config)
	if err != nil {
		return nil, err
	}
	options.Owner = piecestore.Owner{Cluster: cluster, Node: m.id}
	options.Allocation, err = m.config.parseAllocation()
	if err != nil {
		return nil, err
	}
	// A missing snapshot is no evidence of an earlier release: an incomplete copy may lack it.
	saved := m.loadSnapshot()
	options.HasStaleInventory = !saved.UpdatedAt.IsZero() && !saved.MaintainsInventory
	store, err := piecestore.Open(GetPieceDirectory(m.dataDirectory), options)
	return store, addStoreRemedy(err)
}

// addStoreRemedy adds what the owner should do to an error from opening the store.
func addStoreRemedy(err error) error {
	switch {
	case errors.Is(err, piecestore.ErrIncomplete):
		return fmt.Errorf(`%w; complete the copy, or see "nimbara-node adopt --help" if the files are lost`, err)
	case errors.Is(err, piecestore.ErrUnreadable):
		return fmt.Errorf(`%w; check the disk and start again, or see "nimbara-node adopt --help" if the files are lost`, err)
	case errors.Is(err, piecestore.ErrUnidentified), errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf(`%w; mount the node's disk, or see "nimbara-node adopt --help" if it is lost`, err)
	default:
		return err
	}
}

// openStoreWithStatus shows the progress of the start, or why it failed, in the status.
func (n *node) openStoreWithStatus() (*piecestore.Store, error) {
	store, err := n.openStore(piecestore.Options{
		Logger: n.logger, WrapFile: n.options.WrapFile, RequiredContent: n.getRequiredContent(),
		ReportProgress: func(completedLogCount, logCount int) {
			n.logger.Info("opening the piece store", "completed_logs", completedLogCount, "total_logs", logCount)
			n.saveStartProblem(fmt.Sprintf("starting: %d of %d logs read", completedLogCount, logCount))
		},
	})
	if err != nil && !errors.Is(err, piecestore.ErrLocked) {
		n.saveStartProblem(err.Error())
	}
	return store, err
}

// getRequiredContent returns what the node's earlier runs have left in the piece directory.
func (m *member) getRequiredContent() piecestore.RequiredContent {
	if hasFile(m.getPath(clusterFileName)) {
		return piecestore.RequireManifest
	}
	saved := m.loadSnapshot()
	wasEmpty := !saved.UpdatedAt.IsZero() && saved.Usage.PieceCount == 0
	if wasEmpty || !hasFile(m.getPath(sessionFileName)) {
		return piecestore.RequireNothing
	}
	return piecestore.RequireManifestOrLogs
}

// bindStore saves the manifest of store with counter, and then the cluster file, which
// makes every later start require the manifest.
func (m *member) bindStore(store *piecestore.Store, counter int64) error {
	if manifest, found := store.GetManifest(); !found || manifest.Counter < counter {
		if err := store.SaveManifest(counter); err != nil {
			return err
		}
	}
	if hasFile(m.getPath(clusterFileName)) {
		return nil
	}
	manifest, _ := store.GetManifest()
	return atomicfile.Write(m.getPath(clusterFileName), []byte(manifest.Cluster+"\n"))
}

// hasFile is also true if the file's existence cannot be determined.
func hasFile(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (config Config) getTokenCluster() (ids.ClusterID, error) {
	token, err := jointoken.Parse(config.JoinToken)
	if err != nil {
		return "", err
	}
	return pki.GetClusterID(token.AuthorityPEM)
}

// checkTokenCluster returns the cluster of the token in config, unless the node in
// dataDirectory has joined another.
func checkTokenCluster(dataDirectory string, config Config) (ids.ClusterID, error) {
	cluster, err := config.getTokenCluster()
	if err != nil {
		return "", err
	}
	if joined := findJoinedCluster(dataDirectory); joined != "" && joined != cluster {
		return "", fmt.Errorf("%w: its cluster is %s, expected %s; that cluster needs a new data directory",
			ErrOtherCluster, cluster, joined)
	}
	return cluster, nil
}

// findJoinedCluster returns "" if no file says which cluster has accepted the node.
func findJoinedCluster(dataDirectory string) ids.ClusterID {
	if content, err := os.ReadFile(filepath.Join(dataDirectory, clusterFileName)); err == nil {
		return ids.ClusterID(strings.TrimSpace(string(content)))
	}
	// A node from before the cluster file existed has joined the cluster of its token.
	config, err := LoadConfig(dataDirectory)
	if err != nil || !hasFile(filepath.Join(dataDirectory, sessionFileName)) {
		return ""
	}
	cluster, _ := config.getTokenCluster() // A malformed token must stay replaceable.
	return cluster
}
