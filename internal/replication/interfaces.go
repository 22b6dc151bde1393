package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// Entry is a committed command.
type Entry struct {
	Index uint64
	// Time is the group's replicated time. It never decreases between entries.
	Time clustertime.Time
	// FeatureVersion is the group's replicated feature version, starting at 1. A
	// change to the effect of a command must depend on it, so that old and new
	// programs apply the entry identically.
	FeatureVersion uint32
	// RecoveryEpoch starts at 0, also after a restore. It increases when an operator's
	// override continues the group without a quorum, which may lose committed entries.
	RecoveryEpoch uint64
	// Command must not be modified.
	Command []byte
}

// StateMachine is the deterministic logic of one group. All of its durable state
// is in the store, so snapshots and backups need no support from it. The host
// never calls its methods concurrently.
type StateMachine interface {
	// Load replaces all in-memory state with the content of store. The host calls
	// it on start and after it installs a snapshot.
	Load(store kv.Reader) error
	// Apply executes entry. The host passes result to the local proposer, if any;
	// a rejected command is reported in result. A non-nil error means that the
	// store is unreadable or corrupt, and stops the process.
	Apply(transaction kv.Transaction, entry Entry) (result any, err error)
}

// Snapshot is a consistent view of a group's store. It must be closed.
type Snapshot interface {
	kv.Reader
	// Time returns the replicated time of the last entry in the view. Every entry
	// outside the view has the same or a later time.
	Time() clustertime.Time
	Close() error
}

// Group is the local replica of one Raft group. Its methods are safe for
// concurrent use. Propose, Read and OpenSnapshot return *NotLeaderError unless
// the replica leads the group. WithFollowerReads lifts that for the latter two.
type Group interface {
	// Propose replicates command and returns the result of StateMachine.Apply once
	// a quorum has synced the entry and Read observes it. After ErrOutcomeUnknown
	// or a context error the command may still be applied.
	Propose(ctx context.Context, command []byte) (result any, err error)
	// Read calls visit with a linearizable, consistent view and its time. The
	// in-memory state of the StateMachine is at least as new as the view.
	Read(ctx context.Context, visit func(store kv.Reader, now clustertime.Time) error) error
	// OpenSnapshot returns a linearizable view for a long scan.
	OpenSnapshot(ctx context.Context) (Snapshot, error)
	// GetTime returns the time of the last applied entry, without a quorum round.
	GetTime() clustertime.Time
	// GetWallTime returns the local wall clock, or that of the majority of the coordinators if it differs.
	GetWallTime() time.Time
	// GetConfirmedWallTime returns GetWallTime, or the earlier time that the clocks of most coordinators are known
	// to have reached. Only this time permits a destruction.
	GetConfirmedWallTime() time.Time
	// GetFeatureVersion returns the feature version of the last applied entry. A command
	// that needs a higher version must not be proposed.
	GetFeatureVersion() uint32
	// CheckLeader returns nil if this replica believes that it leads and has
	// applied an entry of its own term, and *NotLeaderError otherwise.
	CheckLeader() error
	// CheckCurrent returns nil if this replica has recovered and has recently heard
	// from a leader, so that it may answer from its local state, and
	// *NotLeaderError otherwise.
	CheckCurrent() error
	// RunWhileLeader calls task each time CheckLeader becomes nil, with a context
	// that is canceled when that term ends, and returns when ctx is canceled and
	// task has returned. Calls of task never overlap.
	RunWhileLeader(ctx context.Context, task func(leaderContext context.Context))
}

// Groups provides the groups of a coordinator.
type Groups interface {
	// GetGroup returns a handle that stays valid while replicas move. On a
	// coordinator without a replica of id it behaves like a follower. It returns
	// nil if the cluster has no such group.
	GetGroup(id ids.GroupID) Group
	// GetShardCount returns the number of shard groups, fixed at cluster creation.
	GetShardCount() int
}

// ErrOutcomeUnknown is returned by Propose when leadership was lost after the
// command entered the log.
var ErrOutcomeUnknown = consensus.ErrOutcomeUnknown

// NotLeaderError reports that the request had no effect and must be sent to the
// group's leader.
type NotLeaderError struct {
	Group ids.GroupID
	// Leader is the name of the coordinator that is believed to lead, or empty.
	Leader string
}

func (e *NotLeaderError) Error() string {
	return fmt.Sprintf("this coordinator does not lead group %s (known leader: %q)", e.Group, e.Leader)
}
