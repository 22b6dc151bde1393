package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// sharedSnapshot serves all views of one commit.
type sharedSnapshot struct {
	snapshot *pebble.Snapshot
	record   *pb.ReplicaRecord
	// referenceCount includes GroupStore.shared. Once it is zero, it stays zero.
	referenceCount atomic.Int64
	wasOpened      atomic.Bool
}

func (s *sharedSnapshot) tryAcquire() bool {
	for s != nil {
		count := s.referenceCount.Load()
		if count == 0 {
			break
		}
		if s.referenceCount.CompareAndSwap(count, count+1) {
			s.wasOpened.Store(true)
			return true
		}
	}
	return false
}

func (s *sharedSnapshot) release() {
	if s != nil && s.referenceCount.Add(-1) == 0 {
		_ = s.snapshot.Close() // Closing a Pebble snapshot cannot fail.
	}
}

// newSnapshot requires mutex.
func (s *GroupStore) newSnapshot() *sharedSnapshot {
	created := &sharedSnapshot{snapshot: s.database.NewSnapshot(), record: s.record}
	created.referenceCount.Store(1)
	return created
}

// renewSnapshot requires mutex. It prepares the snapshot of a commit if that of the
// previous one was opened, so that the readers of a busy group never wait for mutex.
func (s *GroupStore) renewSnapshot() {
	var next *sharedSnapshot
	if previous := s.shared.Load(); previous != nil && previous.wasOpened.Load() {
		next = s.newSnapshot()
	}
	s.shared.Swap(next).release()
}

// releaseSnapshot drops the group's reference to its shared snapshot. A snapshot keeps the deleted
// rows of all groups on disk, and a group without a replica or a leader has no commit to renew it.
func (s *GroupStore) releaseSnapshot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shared.Swap(nil).release()
}

// View is an immutable view of a group's store.
type View struct {
	rowReader
	// Record describes the last entry in the view.
	Record *pb.ReplicaRecord
	store  *GroupStore
	shared *sharedSnapshot
}

// OpenView returns a view that has every commit that has returned. The caller must close it.
func (s *GroupStore) OpenView() *View {
	shared := s.shared.Load()
	if !shared.tryAcquire() {
		s.mutex.Lock()
		shared = s.shared.Load()
		if shared == nil {
			shared = s.newSnapshot()
			s.shared.Store(shared)
		}
		shared.tryAcquire() // It succeeds, because s.shared keeps its reference while mutex is held.
		s.mutex.Unlock()
	}
	rows := s.state.newRowReader(shared.snapshot, shared.record.Generation)
	return &View{rowReader: rows, Record: shared.record, store: s, shared: shared}
}

// Get implements kv.Reader. It waits for one of State.readPermits.
func (v *View) Get(key []byte) ([]byte, bool, error) {
	permits := v.store.state.readPermits
	permits <- struct{}{}
	defer func() { <-permits }()
	return v.rowReader.Get(key)
}

// Time returns the replicated time of the last entry in the view.
func (v *View) Time() clustertime.Time { return clustertime.Time(v.Record.State.GetTime()) }

// Close releases the view. Further calls have no effect.
func (v *View) Close() error {
	v.shared.release()
	v.shared = nil
	return nil
}
