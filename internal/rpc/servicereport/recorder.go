// Package servicereport counts, in a gateway or a worker, how each storage node serves
// reads, and reports the counts to the control leader. docs/audits.md and docs/accounting.md
// describe their use.
package servicereport

import (
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// Result is how one read ended.
type Result uint8

const (
	// Served means that every requested byte arrived and was verified.
	Served Result = iota + 1
	// Unserved covers a timeout, a failed connection and a node that is unavailable.
	Unserved
	// Refused means an error status or an invalid proof, which no load explains.
	Refused
	// Busy means that the node declined the read because of its load.
	Busy
	// Abandoned means that the read says nothing about the node: the reader canceled it
	// or could not send it, its order had expired, or its slot was already marked lost.
	// Only its verified bytes are counted.
	Abandoned
)

// Read is one request for a range of one piece.
type Read struct {
	Result Result
	// IsRetry is set if the same operation has asked the node for the range before. Only
	// the verified bytes of a retry are counted, so it does not cancel an unserved read.
	IsRetry bool
	// IsSlow is the result of Recorder.IsSlow.
	IsSlow bool
	// IsCustomer is set for a customer's download.
	IsCustomer bool
	// IsBackground is set if the request had background priority.
	IsBackground bool
	// IsUrgent is set for a request of urgent repair, which is not paced.
	IsUrgent bool
	Stripes  merkle.StripeRange
	// EndsPiece is set if Stripes includes the last stripe of the piece.
	EndsPiece bool
	// RequestedBytes and VerifiedBytes count whole shares, without proofs.
	RequestedBytes int
	VerifiedBytes  int
}

// partitionCount keeps the reads of different nodes from contending for one mutex.
const partitionCount = 64

// Recorder sums reads by node. It is safe for concurrent use. The zero value is ready for
// use, and a nil Recorder discards every read.
type Recorder struct {
	partitions [partitionCount]partition
	downloads  downloadSums
	congestion congestionEstimate
	deadline   atomic.Pointer[ReadDeadline]
}

type partition struct {
	mutex sync.Mutex
	nodes map[ids.NodeAlias]*auditpb.NodeReads
	// slowBytes has the part of each node's verified bytes that arrived in slow reads.
	slowBytes map[ids.NodeAlias]uint64
	// unservedRanges has a queue for each node. A range is in it from a timeout or "busy" until a challenge has read it.
	unservedRanges map[ids.NodeAlias][]unservedRange
}

// RecordRead adds a read of the node alias that has ended. It performs no I/O.
func (recorder *Recorder) RecordRead(alias ids.NodeAlias, read Read) {
	if recorder == nil {
		return
	}
	isScored := !read.IsRetry && read.Result != Abandoned
	if !isScored && !read.IsUrgent && read.VerifiedBytes == 0 {
		return
	}
	partition := &recorder.partitions[alias%partitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	sums := partition.getSums(alias)
	if read.IsCustomer {
		sums.CustomerBytes += uint64(read.VerifiedBytes)
	} else {
		sums.OtherBytes += uint64(read.VerifiedBytes)
	}
	if read.IsUrgent {
		sums.UrgentBytes += uint64(read.RequestedBytes)
	}
	if read.IsSlow {
		partition.slowBytes[alias] += uint64(read.VerifiedBytes)
	}
	if isScored {
		addFirstAttempt(sums, read)
	}
	if isScored && (read.Result == Unserved || read.Result == Busy) {
		partition.recordUnservedRead(alias, read)
	}
}

// RecordBackgroundBytes adds the piecerpc.Call.BackgroundSize of a call to the node alias.
func (recorder *Recorder) RecordBackgroundBytes(alias ids.NodeAlias, byteCount int64) {
	if recorder == nil || byteCount == 0 {
		return
	}
	partition := &recorder.partitions[alias%partitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	partition.getSums(alias).BackgroundBytes += uint64(byteCount)
}

func (partition *partition) getSums(alias ids.NodeAlias) *auditpb.NodeReads {
	if partition.nodes == nil {
		partition.nodes = map[ids.NodeAlias]*auditpb.NodeReads{}
		partition.slowBytes = map[ids.NodeAlias]uint64{}
	}
	sums := partition.nodes[alias]
	if sums == nil {
		sums = &auditpb.NodeReads{Alias: uint32(alias)}
		partition.nodes[alias] = sums
	}
	return sums
}

func addFirstAttempt(sums *auditpb.NodeReads, read Read) {
	switch read.Result {
	case Served:
		sums.ServedCount++
		sums.ServedBytes += uint64(read.RequestedBytes)
	case Unserved:
		sums.UnservedCount++
		sums.UnservedBytes += uint64(read.RequestedBytes)
	case Refused:
		sums.UnservedCount++
		sums.UnservedBytes += uint64(read.RequestedBytes)
		sums.RefusedCount++
		sums.RefusedBytes += uint64(read.RequestedBytes)
	case Busy:
		sums.BusyCount++
		sums.UnservedBytes += uint64(read.RequestedBytes)
	case Abandoned:
	}
	if read.IsBackground && (read.Result == Unserved || read.Result == Busy) {
		sums.UnservedBackgroundCount++
		sums.UnservedBackgroundBytes += uint64(read.RequestedBytes)
	}
}

// TakeSums returns the sums of the reads since the previous call, in no particular order.
func (recorder *Recorder) TakeSums() []*auditpb.NodeReads {
	var taken []*auditpb.NodeReads
	for index := range recorder.partitions {
		partition := &recorder.partitions[index]
		partition.mutex.Lock()
		for alias, sums := range partition.nodes {
			taken = append(taken, sums)
			recorder.congestion.addSample(sums.CustomerBytes+sums.OtherBytes, partition.slowBytes[alias])
		}
		clear(partition.slowBytes)
		clear(partition.nodes)
		partition.mutex.Unlock()
	}
	return taken
}
