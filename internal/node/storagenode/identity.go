package storagenode

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var (
	// ErrAlreadyInitialized is returned by Init for a directory that has an identity.
	ErrAlreadyInitialized = errors.New("data directory is already initialized")
	// ErrNotInitialized is returned for a directory that Init has not prepared,
	// such as the mount point of an unmounted disk.
	ErrNotInitialized = errors.New("data directory is not initialized")
)

func newNotInitializedError(dataDirectory, missingName string) error {
	return fmt.Errorf("%w: %s has no %s; mount the node's disk, or run \"nimbara-node init\" for a new node",
		ErrNotInitialized, dataDirectory, missingName)
}

// Init creates a node's identity and configuration in dataDirectory, which is
// created if needed. It opens no connection: the node joins when it first runs.
func Init(dataDirectory string, config Config) (ids.NodeID, error) {
	if err := config.Validate(); err != nil {
		return ids.NodeID{}, err
	}
	identityPath := filepath.Join(dataDirectory, identityFileName)
	if _, err := os.Lstat(identityPath); err == nil {
		return ids.NodeID{}, fmt.Errorf("%w: %s exists; use \"nimbara-node configure\" to change its settings",
			ErrAlreadyInitialized, identityPath)
	}
	if err := os.MkdirAll(GetPieceDirectory(dataDirectory), 0o700); err != nil {
		return ids.NodeID{}, fmt.Errorf("create data directory: %w", err)
	}
	if err := SaveConfig(dataDirectory, config); err != nil {
		return ids.NodeID{}, err
	}
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return ids.NodeID{}, fmt.Errorf("generate identity: %w", err)
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return ids.NodeID{}, fmt.Errorf("encode identity: %w", err)
	}
	// The identity is written last, so an interrupted Init can be repeated.
	err = atomicfile.Write(identityPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
	if err != nil {
		return ids.NodeID{}, err
	}
	return ids.NodeID(publicKey), nil
}

// GetPieceDirectory returns the directory of the node's piece store.
func GetPieceDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, pieceDirectoryName)
}

// LoadNodeID returns the identity of the node in dataDirectory.
func LoadNodeID(dataDirectory string) (ids.NodeID, error) {
	key, err := loadIdentityKey(dataDirectory)
	if err != nil {
		return ids.NodeID{}, err
	}
	return ids.NodeID(key.Public().(ed25519.PublicKey)), nil
}

func loadIdentityKey(dataDirectory string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dataDirectory, identityFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newNotInitializedError(dataDirectory, identityFileName)
	}
	if err != nil {
		return nil, fmt.Errorf("read identity: %w", err)
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("parse identity %s: no PEM block", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse identity %s: %w", path, err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("identity %s is a %T, expected an Ed25519 key", path, parsed)
	}
	return key, nil
}
