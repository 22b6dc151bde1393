package piecestore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// ManifestFileName is the file of a store that holds its Manifest.
	ManifestFileName = "store.manifest"
	maxManifestSize  = 64 << 10
	// formatVersion is the version in the manifest and in recordMagic.
	formatVersion = 1
)

var (
	// ErrOtherOwner is returned by Open for the store of another cluster or node.
	ErrOtherOwner = errors.New("the store has another owner")
	// ErrNewerFormat is returned by Open for a manifest or a log of a later program.
	ErrNewerFormat = errors.New("the store needs a newer program")
	// ErrUnidentified is returned by Open for a directory that lacks
	// Options.RequiredContent, or whose manifest is malformed.
	ErrUnidentified = errors.New("the directory is not identified as the node's store")
)

// Owner identifies the node whose pieces a store holds.
type Owner struct {
	Cluster ids.ClusterID `json:"cluster"`
	Node    ids.NodeID    `json:"node"`
}

// Manifest binds a store to its owner.
type Manifest struct {
	Format int `json:"format"`
	Owner
	// Counter is issued by the coordinators. An outdated copy of the store has a lower one.
	Counter int64 `json:"counter"`
	// Logs is nil in the manifest of a program without inventories.
	Logs *LogSummary `json:"logs,omitempty"`
}

// RequiredContent is what Open must find in a directory.
type RequiredContent int

const (
	// RequireNothing accepts an empty directory as a new store.
	RequireNothing RequiredContent = iota
	// RequireManifestOrLogs also accepts a store from before manifests existed.
	RequireManifestOrLogs
	// RequireManifest accepts only a store that names its owner.
	RequireManifest
)

func newFormatError(version int) error {
	return fmt.Errorf("%w: format version is %d, this program reads version %d", ErrNewerFormat, version, formatVersion)
}

// parseManifest checks the format first, because a newer one may change the other fields.
func parseManifest(content []byte) (Manifest, error) {
	var versioned struct{ Format int }
	if json.Unmarshal(content, &versioned) == nil && versioned.Format > formatVersion {
		return Manifest{}, newFormatError(versioned.Format)
	}
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("%w: parse %s: %w", ErrUnidentified, ManifestFileName, err)
	}
	if manifest.Format != formatVersion {
		return Manifest{}, fmt.Errorf("%w: %s has format %d", ErrUnidentified, ManifestFileName, manifest.Format)
	}
	return manifest, nil
}

// checkIdentity loads the manifest, if the directory has one.
func (store *Store) checkIdentity(files map[string]fileStatus, logCount int, required RequiredContent) error {
	_, hasManifest := files[ManifestFileName]
	switch {
	case hasManifest:
		return store.loadManifest()
	case required == RequireNothing, required == RequireManifestOrLogs && logCount > 0:
		return nil
	default:
		return fmt.Errorf("%w: it has no %s and %d logs", ErrUnidentified, ManifestFileName, logCount)
	}
}

func (store *Store) loadManifest() error {
	handle, err := store.directory.OpenFile(ManifestFileName, false)
	if err != nil {
		return err
	}
	defer handle.Close()
	content, err := io.ReadAll(io.NewSectionReader(handle, 0, maxManifestSize))
	if err != nil {
		return fmt.Errorf("read %s: %w", ManifestFileName, err)
	}
	manifest, err := parseManifest(content)
	if err != nil {
		return err
	}
	if manifest.Node != store.owner.Node {
		return fmt.Errorf("%w: it belongs to node %s, this is node %s", ErrOtherOwner, manifest.Node, store.owner.Node)
	}
	if manifest.Cluster != store.owner.Cluster {
		return fmt.Errorf("%w: it belongs to cluster %s, the join token is from cluster %s",
			ErrOtherOwner, manifest.Cluster, store.owner.Cluster)
	}
	store.manifest = &manifest
	store.resizeFile(&store.manifestFileSize, int64(len(content)))
	return nil
}

// GetOwner returns Options.Owner.
func (store *Store) GetOwner() Owner { return store.owner }

// GetManifest returns the durable manifest, if the store has one.
func (store *Store) GetManifest() (manifest Manifest, found bool) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if store.manifest == nil {
		return Manifest{}, false
	}
	return *store.manifest, true
}

// SaveManifest durably records Options.Owner, the current inventory, and counter unless
// the saved one is higher.
func (store *Store) SaveManifest(counter int64) error {
	store.manifestMutex.Lock()
	defer store.manifestMutex.Unlock()
	saved, _ := store.GetManifest()
	counter = max(counter, saved.Counter)
	manifest := &Manifest{Format: formatVersion, Owner: store.owner, Counter: counter, Logs: saved.Logs}
	if store.recoveryFault == nil {
		summary, err := store.saveInventoryFile()
		if err != nil {
			return err
		}
		manifest.Logs = summary
	}
	if reflect.DeepEqual(*manifest, saved) {
		return nil
	}
	content, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	if err := store.replaceFile(ManifestFileName, append(content, '\n'), &store.manifestFileSize); err != nil {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.manifest = manifest
	store.hasStaleInventory = false
	return nil
}

// SaveInventory updates the inventory, if the store has a manifest.
func (store *Store) SaveInventory() error {
	if _, found := store.GetManifest(); !found {
		return nil
	}
	return store.SaveManifest(0)
}

// GetPutCount returns the number of pieces that Put has stored since Open.
func (store *Store) GetPutCount() int64 { return store.putCount.Load() }
