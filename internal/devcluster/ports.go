package devcluster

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

// portRange is a block of consecutive loopback ports. It is reserved against other
// local clusters by a lock on the same byte range of one file. Every process of
// the cluster inherits the lock, so it lasts until the last of them exits.
type portRange struct {
	First int `json:"first"`
	Count int `json:"count"`
}

func (ports portRange) getAddress(index int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(ports.First+index))
}

func (ports portRange) lock(file *os.File, lockType int16) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: int64(ports.First), Len: int64(ports.Count)})
}

func (ports portRange) checkFree() error {
	for index := range ports.Count {
		listener, err := net.Listen("tcp", ports.getAddress(index))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

func openPortLockFile() (*os.File, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("nimbara-ports-%d.lock", os.Getuid()))
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
}

// allocatePorts reserves count free ports through lockFile.
func allocatePorts(lockFile *os.File, count int) (portRange, error) {
	content, err := os.ReadFile(ephemeralRangePath)
	if err != nil {
		return portRange{}, err
	}
	var maxPort int
	if _, err := fmt.Sscan(string(content), &maxPort); err != nil {
		return portRange{}, fmt.Errorf("parse %s: %w", ephemeralRangePath, err)
	}
	if count > maxPort-minPort {
		return portRange{}, fmt.Errorf("the cluster needs %d ports from %d up, but the ephemeral ports start at %d: raise the first number in %s",
			count, minPort, maxPort, ephemeralRangePath)
	}
	for range maxPortAttempts {
		ports := portRange{First: minPort + rand.IntN(maxPort-minPort-count+1), Count: count}
		if err = ports.lock(lockFile, unix.F_WRLCK); err != nil {
			continue
		}
		if err = ports.checkFree(); err == nil {
			return ports, ports.lock(lockFile, unix.F_RDLCK)
		}
		err = errors.Join(err, ports.lock(lockFile, unix.F_UNLCK))
	}
	return portRange{}, fmt.Errorf("find %d consecutive free ports between %d and %d: %w", count, minPort, maxPort, err)
}
