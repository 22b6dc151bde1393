package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// changeBufferBytes covers an outage of the backup of 5 minutes at 1,000 writes a second to a host's replicas.
	changeBufferBytes = 256 << 20
	// bufferedEntryOverhead is the memory of a bufferedEntry and of its element in changeBuffer.arrivals.
	bufferedEntryOverhead = 48
	// subscriptionDuration is the time after a backup's last call for which changes are buffered.
	subscriptionDuration = time.Hour
	// startupSubscriptionDuration covers the replay of the logs, from which a backup continues after all replicas have crashed.
	startupSubscriptionDuration = 20 * time.Second
	// changePageBytes is exceeded by at most one entry in a response of ReadChanges. A larger entry is sent in fragments.
	changePageBytes = 1 << 20
	// maxWholeEntryBytes keeps the response to a backup of release v0.4.0, which takes no fragments, below the limit of a gRPC message.
	maxWholeEntryBytes = MaxMessageSize / 2
	// An entry above minCompactedBytes keeps only its last write of each key. A batch deletion can move one row 1,000 times.
	minCompactedBytes = 64 << 10
)

// changeBuffer holds the rows that the latest commands of the local replicas have written, while a backup has
// subscribed. It drops the oldest ones and never blocks apply, so a slow backup loses its position instead.
type changeBuffer struct {
	byteLimit int
	// subscriptionEnd is nil without a subscription.
	subscriptionEnd atomic.Pointer[time.Time]
	// archivedPositions is pb.ReplicationStatus.ArchivedPositions.
	archivedPositions atomic.Pointer[[]*pb.ViewPosition]

	mutex  sync.Mutex
	groups []groupChanges
	// arrivals has the group of each buffered entry, oldest first. It may also name entries that a reset has dropped.
	arrivals  []ids.GroupID
	byteCount int
}

// groupChanges has every entry with rows in (completeAfter, state.Index], in order.
type groupChanges struct {
	// state is nil without a replica.
	state         *pb.AppliedState
	completeAfter uint64
	entries       []bufferedEntry
}

type bufferedEntry struct {
	index uint64
	// rows is immutable.
	rows []byte
}

func newChangeBuffer(config Config) *changeBuffer {
	buffer := &changeBuffer{
		byteLimit: cmp.Or(config.ChangeBufferBytes, changeBufferBytes),
		groups:    make([]groupChanges, config.ShardCount+1),
	}
	buffer.subscriptionEnd.Store(new(time.Now().Add(startupSubscriptionDuration)))
	return buffer
}

func (buffer *changeBuffer) renewSubscription() {
	buffer.subscriptionEnd.Store(new(time.Now().Add(subscriptionDuration)))
}

func (buffer *changeBuffer) hasSubscription() bool {
	end := buffer.subscriptionEnd.Load()
	if end != nil && time.Until(*end) < 0 {
		buffer.subscriptionEnd.CompareAndSwap(end, nil)
	}
	return end != nil
}

// changeRecorder collects the writes of one transaction.
type changeRecorder struct {
	transaction kv.Transaction
	// recording is nil without a subscription.
	recording *recordingTransaction
	// lastCommandIndex is 0 before the first command.
	lastCommandIndex uint64
}

type recordingTransaction struct {
	kv.Transaction
	// entries ends with the entry in progress.
	entries []bufferedEntry
}

func (buffer *changeBuffer) newRecorder(transaction kv.Transaction) changeRecorder {
	recorder := changeRecorder{transaction: transaction}
	if buffer.hasSubscription() {
		recorder.recording = &recordingTransaction{Transaction: transaction}
	}
	return recorder
}

// beginEntry returns the transaction for the command at index.
func (recorder *changeRecorder) beginEntry(index uint64) kv.Transaction {
	recorder.lastCommandIndex = index
	if recorder.recording == nil {
		return recorder.transaction
	}
	recorder.recording.entries = append(recorder.recording.entries, bufferedEntry{index: index})
	return recorder.recording
}

func (transaction *recordingTransaction) Set(key, value []byte) {
	transaction.recordChange(kv.Change{Key: key, Value: value})
	transaction.Transaction.Set(key, value)
}

func (transaction *recordingTransaction) Delete(key []byte) {
	transaction.recordChange(kv.Change{Key: key, IsDeletion: true})
	transaction.Transaction.Delete(key)
}

// GetUnrecorded serves kv.SetWithoutBackup.
func (transaction *recordingTransaction) GetUnrecorded() kv.Transaction {
	return transaction.Transaction
}

func (transaction *recordingTransaction) recordChange(change kv.Change) {
	entry := &transaction.entries[len(transaction.entries)-1]
	entry.rows = kv.AppendChange(entry.rows, change)
}

func (recorder *changeRecorder) compactLargeEntries() {
	if recorder.recording == nil {
		return
	}
	for index, entry := range recorder.recording.entries {
		if len(entry.rows) > minCompactedBytes {
			recorder.recording.entries[index].rows = kv.CompactChanges(entry.rows)
		}
	}
}

// addBatch follows the commit of the recorder's transaction, which resulted in state.
func (buffer *changeBuffer) addBatch(id ids.GroupID, recorder *changeRecorder, state *pb.AppliedState) {
	recorder.compactLargeEntries()
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	group := &buffer.groups[id]
	previous := group.state
	group.state = state
	if previous.GetConfiguration().GetEpoch() != state.GetConfiguration().GetEpoch() {
		buffer.dropEntries(group, state.Index)
		return
	}
	if recorder.recording == nil {
		buffer.evictEntries(0)
		group.completeAfter = max(group.completeAfter, recorder.lastCommandIndex)
		return
	}
	for _, entry := range recorder.recording.entries {
		if len(entry.rows) > 0 {
			group.entries = append(group.entries, entry)
			buffer.arrivals = append(buffer.arrivals, id)
			buffer.byteCount += entry.getSize()
		}
	}
	buffer.evictEntries(buffer.byteLimit)
}

func (entry bufferedEntry) getSize() int { return cap(entry.rows) + bufferedEntryOverhead }

// evictEntries requires mutex.
func (buffer *changeBuffer) evictEntries(byteLimit int) {
	for buffer.byteCount > byteLimit {
		group := &buffer.groups[buffer.arrivals[0]]
		buffer.arrivals = buffer.arrivals[1:]
		if len(group.entries) > 0 {
			buffer.byteCount -= group.entries[0].getSize()
			group.completeAfter = group.entries[0].index
			group.entries[0] = bufferedEntry{}
			group.entries = group.entries[1:]
		}
	}
}

// dropEntries requires mutex.
func (buffer *changeBuffer) dropEntries(group *groupChanges, completeAfter uint64) {
	for _, entry := range group.entries {
		buffer.byteCount -= entry.getSize()
	}
	group.entries = nil
	group.completeAfter = completeAfter
}

// resetGroup follows the replacement of a replica's rows. state is nil if the replica was deleted.
func (buffer *changeBuffer) resetGroup(id ids.GroupID, state *pb.AppliedState) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	buffer.groups[id].state = state
	buffer.dropEntries(&buffer.groups[id], state.GetIndex())
}

// readRange returns the rows of the first entries in requested, and the index up to which they are complete.
// That is 0 if the buffer lacks the start of the range, and the start of the range if rows is a fragment.
func (buffer *changeBuffer) readRange(requested *pb.ChangeRange, byteLimit int) (rows [][]byte, throughIndex uint64) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	after := requested.After
	group := &buffer.groups[after.Group]
	if group.state == nil || !IsSameHistory(after, group.state) || after.Index < group.completeAfter {
		return nil, 0
	}
	throughIndex = min(requested.ThroughIndex, group.state.Index)
	first, _ := slices.BinarySearchFunc(group.entries, after.Index+1, func(entry bufferedEntry, index uint64) int {
		return cmp.Compare(entry.index, index)
	})
	for _, entry := range group.entries[first:] {
		if entry.index > throughIndex {
			break
		}
		if len(entry.rows) > changePageBytes {
			if len(rows) > 0 {
				return rows, entry.index - 1
			}
			return entry.readFragment(requested)
		}
		rows = append(rows, entry.rows)
		byteLimit -= len(entry.rows)
		if byteLimit <= 0 {
			return rows, entry.index
		}
	}
	return rows, throughIndex
}

// readFragment is readRange for a large entry at the start of requested.
func (entry bufferedEntry) readFragment(requested *pb.ChangeRange) (rows [][]byte, throughIndex uint64) {
	offset := requested.GetEntryOffset()
	if offset >= uint64(len(entry.rows)) || requested.EntryOffset == nil && len(entry.rows) > maxWholeEntryBytes {
		return nil, 0
	}
	remainder := entry.rows[offset:]
	if requested.EntryOffset == nil || len(remainder) <= changePageBytes {
		return [][]byte{remainder}, entry.index
	}
	return [][]byte{remainder[:changePageBytes]}, requested.After.Index
}

// IsSameHistory reports whether position and state are of one log, which no restore or override separates.
func IsSameHistory(position *pb.ViewPosition, state *pb.AppliedState) bool {
	return position.GetClusterId() == state.GetClusterId() && position.GetRecoveryEpoch() == state.GetConfiguration().GetEpoch()
}

func (server adminServer) ReadChanges(_ context.Context, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	response := &pb.ReadChangesResponse{}
	remainingBytes := changePageBytes
	for _, requested := range request.Ranges {
		after := requested.GetAfter()
		if after == nil || int(after.Group) >= len(server.host.groups) {
			return nil, fmt.Errorf("%w: a range starts after %v, expected a position in a group below %d",
				rpcerror.ErrInvalidArgument, after, len(server.host.groups))
		}
		rows, throughIndex := server.host.changes.readRange(requested, remainingBytes)
		if throughIndex > after.Index || len(rows) > 0 {
			changes := &pb.GroupChanges{
				Group: after.Group, ThroughIndex: throughIndex, Rows: slices.Concat(rows...), IsFragment: throughIndex == after.Index,
			}
			response.Changes = append(response.Changes, changes)
			remainingBytes -= len(changes.Rows)
		}
		if remainingBytes <= 0 {
			break
		}
	}
	return response, nil
}
