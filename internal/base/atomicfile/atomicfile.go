// Package atomicfile replaces small files so that a crash leaves either the old
// or the new content.
package atomicfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Write replaces path with content and mode 0600. The file and its directory are
// synced on return. A replaced file keeps its owner, so that a service can still read a
// file that root has changed.
func Write(path string, content []byte) error {
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = temporary.Write(content)
	if err = errors.Join(err, copyOwner(path, temporary), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(temporary.Name())))
	}
	handle, err := os.Open(directory)
	if err != nil {
		return fmt.Errorf("sync directory of %s: %w", path, err)
	}
	return errors.Join(handle.Sync(), handle.Close())
}
