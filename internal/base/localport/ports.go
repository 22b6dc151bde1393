// Package localport reserves loopback ports for local clusters and tests, so that a port
// stays free while its process is stopped.
package localport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// ephemeralRangePath holds the ports that the kernel gives to outgoing connections.
	// A cluster stays below them, or a connection could take the port of a stopped process.
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	minPort            = 10000

	maxPortAttempts = 200
)

// Range is a block of consecutive loopback ports. It is reserved by a lock on the same
// byte range of one file. A process that inherits the file keeps the lock until it exits.
type Range struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// GetAddress returns the address of the port at index.
func (ports Range) GetAddress(index int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(ports.First+index))
}

// Retain adds lockFile to the holders of a range that Allocate has returned.
func (ports Range) Retain(lockFile *os.File) error { return ports.lock(lockFile, unix.F_RDLCK) }

func (ports Range) lock(file *os.File, lockType int16) error {
	return unix.FcntlFlock(
		file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: int64(ports.First), Len: int64(ports.Count)},
	)
}

func (ports Range) checkFree() error {
	for index := range ports.Count {
		listener, err := net.Listen("tcp", ports.GetAddress(index))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

// OpenLockFile returns a file whose reservations last until it is closed.
func OpenLockFile() (*os.File, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("nimbara-ports-%d.lock", os.Getuid()))
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
}

// Allocate reserves count free ports through lockFile.
func Allocate(lockFile *os.File, count int) (Range, error) {
	content, err := os.ReadFile(ephemeralRangePath)
	if err != nil {
		return Range{}, err
	}
	var maxPort int
	if _, err := fmt.Sscan(string(content), &maxPort); err != nil {
		return Range{}, fmt.Errorf("parse %s: %w", ephemeralRangePath, err)
	}
	if count > maxPort-minPort {
		return Range{}, fmt.Errorf(
			"the cluster needs %d ports from %d up, but the ephemeral ports start at %d: raise the first number in %s",
			count, minPort, maxPort, ephemeralRangePath,
		)
	}
	for range maxPortAttempts {
		ports := Range{First: minPort + rand.IntN(maxPort-minPort-count+1), Count: count}
		if err = ports.lock(lockFile, unix.F_WRLCK); err != nil {
			continue
		}
		if err = ports.checkFree(); err == nil {
			return ports, ports.Retain(lockFile)
		}
		err = errors.Join(err, ports.lock(lockFile, unix.F_UNLCK))
	}
	return Range{}, fmt.Errorf("find %d consecutive free ports between %d and %d: %w", count, minPort, maxPort, err)
}
