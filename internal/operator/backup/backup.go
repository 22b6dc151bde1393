// Package backup copies the metadata of a running cluster to a directory, founds a new
// cluster from that copy, and reconciles it with the pieces that the nodes still hold.
// docs/backup.md describes the procedure.
package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

const (
	manifestFileName = "manifest.json"
	formatVersion    = 1
)

// Manifest describes a backup. It is written last, so a directory without it is incomplete.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// CreatedAt is the coordinators' wall clock time before the first dump.
	CreatedAt time.Time `json:"created_at"`
	// AuthorityDigest identifies the cluster's secrets by the SHA-256 of its first CA certificate.
	AuthorityDigest string `json:"authority_digest"`
	// Addresses maps each coordinator to its address. Backups of feature.Version1 lack it.
	Addresses map[string]string `json:"addresses,omitempty"`
	// IsConsistent holds if all dumps are of one instant. Release v0.2.0 and earlier dump the groups in turn.
	IsConsistent bool `json:"is_consistent"`
	// ResumedGroupCount dumps were advanced from those of an interrupted backup, instead of being downloaded.
	ResumedGroupCount int `json:"resumed_group_count,omitempty"`
	// Dumps is indexed by group.
	Dumps []replication.DumpInfo `json:"dumps"`
}

func digestAuthority(authorityPEM []byte) string {
	digest := sha256.Sum256(pki.GetFirstAuthority(authorityPEM))
	return hex.EncodeToString(digest[:])
}

func getDumpPath(directory string, group ids.GroupID) string {
	return filepath.Join(directory, group.String()+".dump")
}

func readManifest(directory string) (Manifest, error) {
	var manifest Manifest
	content, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	if err != nil {
		return manifest, fmt.Errorf("%s is not a complete backup: %w", directory, err)
	}
	if manifest.FormatVersion != formatVersion || len(manifest.Dumps) < 2 {
		return manifest, fmt.Errorf("backup %s has format %d and %d dumps, expected format %d and at least 2",
			directory, manifest.FormatVersion, len(manifest.Dumps), formatVersion)
	}
	return manifest, nil
}

// Verify reads the whole full backup in directory, and returns its manifest if every dump
// has a valid checksum and is the one that the manifest lists.
func Verify(directory string) (Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return manifest, err
	}
	errs := make([]error, len(manifest.Dumps))
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for index, expected := range manifest.Dumps {
		reads.Go(func() error {
			errs[index] = verifyDump(getDumpPath(directory, ids.GroupID(index)), expected)
			return nil
		})
	}
	_ = reads.Wait() // The error of the first group is reported, whichever fails first.
	return manifest, cmp.Or(errs...)
}

func verifyDump(path string, expected replication.DumpInfo) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	actual, err := replication.ReadDump(file, nil)
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if actual != expected {
		return fmt.Errorf("%s is the dump %+v, expected %+v", path, actual, expected)
	}
	return nil
}
