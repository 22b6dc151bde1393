package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// store is the state of one replica. The zero value means no replica.
type store struct {
	replicaID uint64
	state     *pb.AppliedState
	tombstone *pb.Configuration
	rows      *kv.Memory
	// history has the applied entries. It is nil until the first one, and after a snapshot. Its epoch is above that
	// of state between the entries that an override has committed and the override's configuration.
	history *history
}

func (s store) clone() store {
	if s.rows == nil {
		s.rows = kv.NewMemory()
	}
	s.rows = s.rows.Clone()
	return s
}

type storedLog struct {
	header  *pb.LogHeader
	entries map[uint64]*raftpb.Entry
}

// disk holds only durable data, indexed by group. Its stores are never modified in place.
type disk struct {
	stores []store
	logs   []storedLog
}

func newDisk(groupCount int) disk {
	return disk{stores: make([]store, groupCount), logs: make([]storedLog, groupCount)}
}

func (d disk) clone() disk {
	copied := disk{stores: slices.Clone(d.stores), logs: slices.Clone(d.logs)}
	for group := range copied.logs {
		copied.logs[group].entries = maps.Clone(d.logs[group].entries)
	}
	return copied
}

func (d disk) writeLog(writes []consensus.LogWrite) {
	for _, write := range writes {
		log := &d.logs[write.Group]
		if log.entries == nil {
			log.entries = map[uint64]*raftpb.Entry{}
		}
		if write.DeleteThrough > 0 {
			maps.DeleteFunc(log.entries, func(index uint64, _ *raftpb.Entry) bool {
				return index <= write.DeleteThrough
			})
		}
		for _, entry := range write.Entries {
			log.entries[entry.GetIndex()] = entry
		}
		log.header = write.Header
	}
}

func (d disk) getEpoch(group ids.GroupID) uint64 {
	return max(d.logs[group].header.GetEpoch(), d.stores[group].state.GetConfiguration().GetEpoch())
}

func (d disk) loadReplicas() []consensus.StoredReplica {
	replicas := make([]consensus.StoredReplica, len(d.stores))
	for group, log := range d.logs {
		stored := d.stores[group]
		replica := consensus.StoredReplica{
			ReplicaID: stored.replicaID,
			State:     stored.state,
			Tombstone: stored.tombstone,
			Header:    log.header,
		}
		for index := log.header.GetBaseIndex() + 1; index <= log.header.GetLastIndex(); index++ {
			if log.entries[index] == nil {
				failf("the stored log of group %d lacks entry %d", group, index)
			}
			replica.Entries = append(replica.Entries, log.entries[index])
		}
		replicas[group] = replica
	}
	return replicas
}

// member is one coordinator machine.
type member struct {
	// featureVersion, unless it is 0, replaces the version that the next process supports.
	featureVersion uint32

	simulation *simulation
	name       string
	// zone is an index of zoneRoundTrips.
	zone int
	// seeds are the members in its configuration file.
	seeds      []string
	disk       disk
	savedDisks []disk
	// process is nil while the member is stopped.
	process    *process
	startCount int
	// isExcluded keeps the member stopped during an override.
	isExcluded bool
	// isDamaged is set from a wipe or rollback until every replica has recovered.
	isDamaged   bool
	degradation degradation
	// sendStalledUntil holds the end of the retransmissions to each receiver.
	sendStalledUntil map[*member]time.Duration
}

func (s *simulation) addMember() *member {
	added := &member{
		simulation: s,
		name:       fmt.Sprintf("member-%d", len(s.members)),
		disk:       newDisk(s.parameters.groupCount),
	}
	added.sendStalledUntil = map[*member]time.Duration{}
	if s.parameters.hasZones {
		added.zone = len(s.members) % zoneCount
	}
	s.members = append(s.members, added)
	added.seeds = s.listMemberNames()
	return added
}

func (s *simulation) listMemberNames() (names []string) {
	for _, member := range s.members {
		names = append(names, member.name)
	}
	return names
}

func (s *simulation) findMember(name string) *member {
	for _, candidate := range s.members {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

func (m *member) saveDisk() { m.savedDisks = append(m.savedDisks, m.disk.clone()) }

// crash loses the unflushed state. A log sync in progress may or may not be durable.
func (m *member) crash() {
	if m.process == nil {
		return
	}
	if m.simulation.random.IntN(2) == 0 {
		m.disk.writeLog(m.process.syncingWrites)
	}
	m.process = nil
}
