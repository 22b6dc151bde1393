package objects

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// encodeACL returns an ACL that gives access only to the owner and to userID.
func encodeACL(userID uint32) []byte {
	const version, owner, user, group, mask, other, noID = 2, 0x01, 0x02, 0x04, 0x10, 0x20, ^uint32(0)
	encoded := binary.LittleEndian.AppendUint32(nil, version)
	for _, entry := range [][3]uint32{{owner, 6, noID}, {user, 6, userID}, {group, 0, noID}, {mask, 6, noID}, {other, 0, noID}} {
		encoded = binary.LittleEndian.AppendUint32(encoded, entry[0]|entry[1]<<16)
		encoded = binary.LittleEndian.AppendUint32(encoded, entry[2])
	}
	return encoded
}

func TestWriteFileKeepsExactlyTheACL(t *testing.T) {
	directory := t.TempDir()
	expectedACLs := map[string][]byte{"plain": nil, "shared": encodeACL(12345)}
	for name := range expectedACLs {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	err := unix.Setxattr(filepath.Join(directory, "shared"), aclAttribute, expectedACLs["shared"], 0)
	if errors.Is(err, unix.ENOTSUP) {
		t.Skip("the file system has no ACLs")
	}
	testcheck.RequireNoError(t, errors.Join(err, unix.Setxattr(directory, "system.posix_acl_default", encodeACL(54321), 0)))
	for name, expected := range expectedACLs {
		testcheck.RequireNoError(t, writeFile(directory, name, strings.NewReader("content")))
		buffer := make([]byte, maxAttributeSize)
		size, _ := unix.Getxattr(filepath.Join(directory, name), aclAttribute, buffer) // The size is -1 without an ACL.
		if actual := buffer[:max(size, 0)]; !bytes.Equal(actual, expected) {
			t.Errorf("the ACL of %s is %x, expected %x", name, actual, expected)
		}
	}
}
