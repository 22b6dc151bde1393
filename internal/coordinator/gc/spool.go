package gc

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const spoolBufferSize = 256 << 10

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// spool holds the filters of one pass in an unlinked file, so that they take no
// memory while nodes fetch them and no disk space after a crash. It is immutable
// once it is in Service.spools.
type spool struct {
	shard     ids.ShardID
	shardTime clustertime.Time
	// incarnation is not later than that of the snapshot.
	incarnation ids.Incarnation
	file        *os.File
	writer      *bufio.Writer
	size        int64
	// unlistedAliases has, in order, the nodes whose pieces may be adopted after the snapshot.
	unlistedAliases []ids.NodeAlias
	// hasEarlierChallenge reports whether a node has an issued challenge that may name a piece which its filter lacks.
	hasEarlierChallenge func(ids.NodeAlias) bool
	// pass began at startedAt, when generation was that of the last complete cycle.
	pass       *gcpb.Pass
	startedAt  time.Time
	generation uint64
	// filters is indexed by alias.
	filters []spooledFilter
}

type spooledFilter struct {
	offset                    int64
	seed                      uint64
	size, hashCount, checksum uint32
}

func newSpool(directory string, shard ids.ShardID, shardTime clustertime.Time) (*spool, error) {
	file, err := os.CreateTemp(directory, "gc-filters-")
	if err != nil {
		return nil, fmt.Errorf("create filter spool: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{
		shard:     shard,
		shardTime: shardTime,
		file:      file,
		writer:    bufio.NewWriterSize(file, spoolBufferSize),
	}, nil
}

// appendFilter stores the filter of the next alias.
func (s *spool) appendFilter(filter *bloom.Filter) error {
	seed, hashCount, bitArray := filter.Encode()
	s.filters = append(s.filters, spooledFilter{
		offset:    s.size,
		seed:      seed,
		size:      uint32(len(bitArray)),
		hashCount: hashCount,
		checksum:  crc32.Checksum(bitArray, castagnoliTable),
	})
	s.size += int64(len(bitArray))
	_, err := s.writer.Write(bitArray)
	return err
}

func (s *spool) flushWrites() error {
	err := s.writer.Flush()
	s.writer = nil
	return err
}

// hasFilter is false for a node that joined after the pass, or was unlisted during it.
func (s *spool) hasFilter(alias ids.NodeAlias) bool {
	_, wasUnlisted := slices.BinarySearch(s.unlistedAliases, alias)
	return int(alias) < len(s.filters) && !wasUnlisted
}

// readFilter verifies the bits, because one cleared bit would trash live pieces.
func (s *spool) readFilter(alias ids.NodeAlias) (*nodepb.Filter, error) {
	stored := s.filters[alias]
	bitArray := make([]byte, stored.size)
	if _, err := s.file.ReadAt(bitArray, stored.offset); err != nil {
		return nil, fmt.Errorf("read the filter of node %d in shard %d: %w", alias, s.shard, err)
	}
	if checksum := crc32.Checksum(bitArray, castagnoliTable); checksum != stored.checksum {
		return nil, fmt.Errorf("the filter of node %d in shard %d has checksum %08x, expected %08x",
			alias, s.shard, checksum, stored.checksum)
	}
	return &nodepb.Filter{
		Shard:     uint32(s.shard),
		ShardTime: int64(s.shardTime),
		Seed:      stored.seed,
		HashCount: stored.hashCount,
		Bits:      bitArray,
	}, nil
}

// closeFile makes later reads fail with os.ErrClosed. s may be nil.
func (s *spool) closeFile() {
	if s != nil {
		_ = s.file.Close() // The file is unlinked, so an error loses nothing.
	}
}
