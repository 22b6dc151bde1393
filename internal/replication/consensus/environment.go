// Package consensus is the deterministic core of a coordinator's replication: the
// Raft groups, their recovery after a restart, and their reconfiguration.
//
// A Node performs no I/O, reads no clock and starts no goroutine. Its caller
// supplies ticks, messages and randomness, and executes the requests that the
// Node makes through an Environment.
package consensus

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// TickInterval is the period of Node.Tick. Timeouts count ticks rather than
// elapsed time, so a process that was starved of CPU does not suspect its peers.
const TickInterval = 100 * time.Millisecond

var (
	// ErrNotLeader completes a request that had no effect.
	ErrNotLeader = errors.New("replica does not accept requests")
	// ErrOutcomeUnknown completes a proposal that entered the log but was not
	// applied before leadership ended.
	ErrOutcomeUnknown = errors.New("leadership changed before the command was applied")
)

// Environment executes the requests of a Node. Its methods must not block or call
// the Node. Values passed in either direction are immutable afterwards.
type Environment interface {
	// GetElapsed returns a monotonic clock.
	GetElapsed() time.Duration
	// GetWallTime returns the local wall clock, which may be wrong. The protocol never depends on it.
	GetWallTime() time.Time
	// Send may lose, duplicate, delay and reorder messages. Once a message from one
	// incarnation of a member was delivered, none from an earlier one may follow.
	Send(member string, message Message)
	// WriteLog syncs the writes of a group atomically and in order, and calls
	// Node.FinishLogWrite for each.
	WriteLog(write LogWrite)
	// Apply executes task and calls Node.FinishApply. A group has one task at a time.
	Apply(task ApplyTask)
	// SendSnapshot sets header.State from a view of the group's store, transfers
	// that view to Node.ReceiveSnapshot on member, and calls Node.FinishSnapshotSend.
	// It may advance to a later view while Node.NeedsSnapshotDelta holds.
	SendSnapshot(member string, header *pb.SnapshotHeader)
	// Publish announces a change of a group's View.
	Publish(group ids.GroupID, view View)
}

// Message has either Raft or Signal set.
type Message struct {
	Group  ids.GroupID
	Epoch  uint64
	Raft   *raftpb.Message
	Signal *pb.Signal
}

// LogWrite deletes the stored entries up to DeleteThrough, then stores Entries and Header.
type LogWrite struct {
	Group         ids.GroupID
	DeleteThrough uint64
	Entries       []*raftpb.Entry
	Header        *pb.LogHeader
}

// ApplyTask has either Entries or Install set.
type ApplyTask struct {
	Group ids.GroupID
	// Entries are passed to ApplyEntries. Their effects must be stored atomically
	// with the resulting state, and need not be durable.
	Entries []*raftpb.Entry
	Install *Install
}

// Install atomically and durably replaces the content of a group's store.
type Install struct {
	// Tombstone is set, instead of the other fields, if the replica is deleted.
	Tombstone *pb.Configuration
	ReplicaID uint64
	State     *pb.AppliedState
	// Rows is the value that was passed to Node.ReceiveSnapshot.
	Rows any
}

// StoredReplica is the content of the disk for one group. State is nil if there
// is no replica. The log need not agree with State.
type StoredReplica struct {
	ReplicaID uint64
	State     *pb.AppliedState
	Tombstone *pb.Configuration
	Header    *pb.LogHeader
	Entries   []*raftpb.Entry
}

// View is what the users of a group need to know without calling the Node.
type View struct {
	// LeaderTerm is the term in which the local replica leads and has applied an
	// entry, or zero.
	LeaderTerm uint64
	// Leader is the member that is believed to lead, or empty.
	Leader string
	// IsCurrent reports that the replica has recovered and had applied everything
	// that a leader had committed when Environment.GetElapsed was CurrentAsOf.
	IsCurrent   bool
	CurrentAsOf time.Duration
}

// Completion receives the outcome of a request exactly once. It must not block or
// call the Node.
type Completion func(result any, err error)
