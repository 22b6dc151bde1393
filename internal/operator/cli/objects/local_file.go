package objects

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// The process's umask applies to these modes.
const (
	directoryMode = 0o777
	fileMode      = 0o666
	// privateFileMode applies until a replacement has the permissions of its original.
	privateFileMode = 0o600
)

// writeFile atomically replaces the file name under directory with content, and
// creates missing directories. name is untrusted: neither it nor a symbolic link
// can lead outside directory. On error, an existing file is unchanged.
func writeFile(directory, name string, content io.Reader) error {
	localName, err := filepath.Localize(name)
	if err != nil || localName == "." {
		return fmt.Errorf("%q is not a relative file name", name)
	}
	root, err := openDirectory(directory, filepath.Dir(localName))
	if err != nil {
		return err
	}
	defer root.Close()
	mode := os.FileMode(fileMode)
	existing, statErr := root.Lstat(localName)
	isReplacement := statErr == nil && existing.Mode().IsRegular()
	if isReplacement {
		mode = privateFileMode
	}
	temporaryName := filepath.Join(filepath.Dir(localName), ".nimbara-"+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil && isReplacement {
		err = copyPermissions(file, filepath.Join(directory, localName), existing)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = root.Rename(temporaryName, localName)
	}
	if err != nil {
		return errors.Join(err, root.Remove(temporaryName))
	}
	return nil
}

// copyPermissions gives file the mode and the ACL of original, and its owner and group as far as the process may.
// Another owner or group gains no right from them.
func copyPermissions(file *os.File, originalPath string, original os.FileInfo) error {
	// A process without privileges can set only a group of its own, and no owner.
	status := original.Sys().(*syscall.Stat_t)
	mode := original.Mode()
	if file.Chown(-1, int(status.Gid)) != nil {
		exclusiveGroupBits := (^mode & 0o007) << 3
		mode &^= os.ModeSetgid | exclusiveGroupBits
	}
	if file.Chown(int(status.Uid), -1) != nil {
		mode &^= os.ModeSetuid
	}
	if err := copyExtendedAttributes(file, originalPath); err != nil {
		return err
	}
	return file.Chmod(mode) // It comes last, because a change of the owner or the ACL clears bits.
}

// createDirectory creates the untrusted name, which may be empty, under directory.
func createDirectory(directory, name string) (err error) {
	localName := "."
	if name != "" {
		if localName, err = filepath.Localize(name); err != nil {
			return fmt.Errorf("%q is not a relative directory name", name)
		}
	}
	root, err := openDirectory(directory, localName)
	if err != nil {
		return err
	}
	return root.Close()
}

// openDirectory creates directory and its subdirectory, and opens directory.
func openDirectory(directory, subdirectory string) (*os.Root, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	if err := root.MkdirAll(subdirectory, directoryMode); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}
