package floor

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"github.com/nimbara/nimbara/internal/auth/pki"
)

const (
	// SocketDescriptor is the connection that a node process inherits.
	SocketDescriptor = 3

	// chunkSize is the unit of large socket and file transfers. It fits in the L2 cache.
	chunkSize = 256 << 10
	// Puts of at most maxOverwriteSize go to a written region at the start of the log, so
	// that their sync commits no file system metadata. Larger ones are appended. The
	// region also holds the largest piece.
	maxOverwriteSize    = 32 << 10
	overwriteRegionSize = 3 << 20
)

// request reads or writes pieceCount pieces. A put is followed by its pieces and answered
// with one byte, and a get is answered with the pieces.
type request struct {
	isPut                 bool
	pieceCount, pieceSize int
}

const requestHeaderSize = 9

func (request request) getPayloadSize() int { return request.pieceCount * request.pieceSize }

func (request request) appendHeader(header []byte) []byte {
	kind := byte(0)
	if request.isPut {
		kind = 1
	}
	return binary.BigEndian.AppendUint32(
		binary.BigEndian.AppendUint32(append(header, kind), uint32(request.pieceCount)), uint32(request.pieceSize),
	)
}

func parseRequest(header []byte) request {
	return request{
		isPut:      header[0] == 1,
		pieceCount: int(binary.BigEndian.Uint32(header[1:])),
		pieceSize:  int(binary.BigEndian.Uint32(header[5:])),
	}
}

// invokeSyscall blocks without notifying the Go scheduler, as a single-threaded C server would.
func invokeSyscall(syscallNumber, descriptor uintptr, data []byte, offset int64) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall6(
			syscallNumber,
			descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(data))),
			uintptr(len(data)),
			uintptr(offset),
			0,
			0,
		)
		if errno == 0 {
			return int(count), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// transferAll repeats a read or a write until data is complete.
func transferAll(syscallNumber, descriptor uintptr, data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := invokeSyscall(syscallNumber, descriptor, data, offset)
		if err != nil {
			return err
		} else if count == 0 {
			return io.ErrUnexpectedEOF
		}
		data = data[count:]
		offset += int64(count)
	}
	return nil
}

// node serves one connection on one thread. It is the net.Conn under its own TLS stream.
type node struct {
	net.Conn    // Only Read and Write are called.
	socket, log uintptr
	stream      *tls.Conn
	// unsentRecords holds encrypted answers, and unsentAnswers the plaintext of later ones.
	unsentRecords, unsentAnswers []byte
	// unwrittenPieces holds small puts, which share one write.
	unwrittenPieces []byte
	isSyncPending   bool
	// The log's size, and the next offset in its overwrite region.
	logSize, overwriteOffset int64
}

// ServeNode runs one node of a floor measurement on the connected socket, until its peer
// closes it. It reads the seed of the node's key from seedInput.
func ServeNode(socket *os.File, seedInput io.Reader, logPath string) (err error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(seedInput, seed); err != nil {
		return err
	}
	certificate, err := pki.NewNodeCertificate(ed25519.NewKeyFromSeed(seed))
	if err != nil {
		return err
	}
	log, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close(), socket.Close()) }()
	// Page-sized writes avoid large page cache folios, which a small put would sync whole.
	for page, size := make([]byte, 4<<10), 0; err == nil && size < overwriteRegionSize; size += len(page) {
		_, err = log.Write(page)
	}
	server := &node{socket: socket.Fd(), log: log.Fd(), logSize: overwriteRegionSize}
	if err = errors.Join(err, log.Sync(), syscall.SetNonblock(int(server.socket), false)); err != nil {
		return err
	}
	server.stream = tls.Server(server, disableRecordSizing(pki.NewNodeServerTLS(certificate)))
	if err = server.serveRequests(); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func disableRecordSizing(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled = true
	return config
}

// Read first completes the requests received so far, which share one sync and one write.
func (server *node) Read(destination []byte) (int, error) {
	if err := server.flushAnswers(); err != nil {
		return 0, err
	}
	count, err := invokeSyscall(syscall.SYS_READ, server.socket, destination, 0)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (server *node) Write(record []byte) (int, error) {
	server.unsentRecords = append(server.unsentRecords, record...)
	return len(record), nil
}

func (server *node) flushAnswers() error {
	err := server.writeSmallPieces()
	if err == nil && server.isSyncPending {
		server.isSyncPending = false
		_, err = invokeSyscall(syscall.SYS_FDATASYNC, server.log, nil, 0)
	}
	if err == nil && len(server.unsentAnswers) > 0 {
		_, err = server.stream.Write(server.unsentAnswers)
	}
	if err == nil {
		err = transferAll(syscall.SYS_WRITE, server.socket, server.unsentRecords, 0)
	}
	server.unsentRecords = server.unsentRecords[:0]
	server.unsentAnswers = server.unsentAnswers[:0]
	return err
}

func (server *node) writeSmallPieces() error {
	pieces := server.unwrittenPieces
	if server.overwriteOffset+int64(len(pieces)) > overwriteRegionSize {
		server.overwriteOffset = 0
	}
	offset := server.overwriteOffset
	server.overwriteOffset = offset + int64(len(pieces))
	server.unwrittenPieces = pieces[:0]
	return transferAll(syscall.SYS_PWRITE64, server.log, pieces, offset)
}

func (server *node) serveRequests() error {
	header := make([]byte, requestHeaderSize)
	chunk := make([]byte, chunkSize)
	for {
		_, err := io.ReadFull(server.stream, header)
		if next := parseRequest(header); err == nil && next.isPut {
			err = server.servePut(next.getPayloadSize(), chunk)
		} else if err == nil {
			err = server.serveGet(next)
		}
		if err != nil {
			return err
		}
	}
}

func (server *node) servePut(size int, chunk []byte) error {
	for remaining := size; remaining > 0; remaining -= len(chunk) {
		chunk = chunk[:min(remaining, chunkSize)]
		if _, err := io.ReadFull(server.stream, chunk); err != nil {
			return err
		}
		if size <= maxOverwriteSize {
			server.unwrittenPieces = append(server.unwrittenPieces, chunk...)
			break
		}
		if err := transferAll(syscall.SYS_PWRITE64, server.log, chunk, server.logSize); err != nil {
			return err
		}
		server.logSize += int64(len(chunk))
	}
	server.isSyncPending = true
	server.unsentAnswers = append(server.unsentAnswers, 0)
	return nil
}

// serveGet reads each piece from a random offset of the log.
func (server *node) serveGet(get request) error {
	for range get.pieceCount {
		offset := rand.N(max(1, server.logSize-int64(get.pieceSize)))
		for end := offset + int64(get.pieceSize); offset < end; offset += chunkSize {
			start := len(server.unsentAnswers)
			length := int(min(end-offset, chunkSize))
			server.unsentAnswers = slices.Grow(server.unsentAnswers, length)[:start+length]
			err := transferAll(syscall.SYS_PREAD64, server.log, server.unsentAnswers[start:], offset)
			if err == nil && len(server.unsentAnswers) >= chunkSize {
				err = server.flushAnswers()
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
