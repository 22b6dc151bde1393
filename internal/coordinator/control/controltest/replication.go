package controltest

import (
	"context"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// delayedLog is the leader's state machine, and copies each entry to the follower.
type delayedLog struct {
	*control.State
	follower      *control.State
	followerStore *kv.Memory

	mutex    sync.Mutex
	isPaused bool
	pending  []replication.Entry
}

func (log *delayedLog) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.pending = append(log.pending, entry)
	log.deliverEntries()
	return log.State.Apply(transaction, entry)
}

func (log *delayedLog) deliverEntries() {
	for !log.isPaused && len(log.pending) > 0 {
		Must(log.follower.Apply(log.followerStore, log.pending[0]))
		log.pending = log.pending[1:]
	}
}

var errNotLeader = &replication.NotLeaderError{Group: ids.ControlGroup, Leader: "leader"}

// followerGroup has the time of the leader's group and never leads.
type followerGroup struct{ replication.Group }

func (followerGroup) CheckLeader() error                           { return errNotLeader }
func (followerGroup) Propose(context.Context, []byte) (any, error) { return nil, errNotLeader }
func (followerGroup) Read(context.Context, func(kv.Reader, clustertime.Time) error) error {
	return errNotLeader
}
func (followerGroup) RunWhileLeader(ctx context.Context, _ func(context.Context)) { <-ctx.Done() }

type singleGroup struct{ group replication.Group }

func (groups singleGroup) GetGroup(ids.GroupID) replication.Group { return groups.group }
func (singleGroup) GetShardCount() int                            { return ShardCount }

type topologyService struct {
	clusterpb.UnimplementedTopologyServer
	cluster *Cluster
	name    string
}

func (service topologyService) GetTopology(
	context.Context, *clusterpb.GetTopologyRequest,
) (*clusterpb.GetTopologyResponse, error) {
	return &clusterpb.GetTopologyResponse{
		Name: service.name, Current: true,
		Members: []*clusterpb.Member{
			{
				Name:    "follower",
				Address: service.cluster.Follower.Address,
			},
			{Name: "leader", Address: service.cluster.Leader.Address},
		},
		Groups: slices.Repeat([]*clusterpb.Leadership{{Leader: "leader", Term: 1}}, ShardCount+1),
	}, nil
}
