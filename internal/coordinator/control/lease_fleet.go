package control

import (
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/restorepb"
)

var leaseFleetKey = []byte{byte(TagIncarnation), 'l'}

func (module *incarnationModule) loadLeaseFleet(store kv.Reader) error {
	return errors.Join(
		loadOptionalRecord(store, leaseFleetKey, &module.leaseFleet),
		loadOptionalRecord(store, reinstatementCountKey, &module.reinstatementCount),
		loadOptionalRecord(store, reinstatedNodesKey, &module.reinstatedNodes),
		loadOptionalRecord(store, fleetBaselineKey, &module.fleetBaseline),
	)
}

// loadOptionalRecord sets target to nil if store lacks key.
func loadOptionalRecord[Record any, Pointer interface {
	*Record
	proto.Message
}](store kv.Reader, key []byte, target *atomic.Pointer[Record]) error {
	encoded, found, err := store.Get(key)
	if err != nil {
		return err
	}
	var record *Record
	if found {
		record = new(Record)
		if err := proto.Unmarshal(encoded, Pointer(record)); err != nil {
			return fmt.Errorf("decode the record with key %q: %w", key, err)
		}
	}
	target.Store(record)
	return nil
}

// observeJoin precedes each new node, and records the first. So a cluster has nodes and no record only if they
// joined below feature.Version5.
func (module *incarnationModule) observeJoin(change *Change) {
	if change.FeatureVersion >= feature.Version5 && change.state.counters.LastAlias == 0 {
		module.storeLeaseFleet(change, &restorepb.LeaseFleet{LastAlias: 1, NodeCount: 1})
	}
}

func (module *incarnationModule) setLeaseFleet(change *Change, record *restorepb.LeaseFleet) error {
	if lastAlias := change.state.counters.LastAlias; record.GetLastAlias() > lastAlias || record.GetNodeCount() > record.GetLastAlias() {
		return newInvalidArgument("last_alias is %d and node_count is %d, expected node_count <= last_alias <= %d",
			record.GetLastAlias(), record.GetNodeCount(), lastAlias)
	}
	// An upgraded cluster may have grown from one coordinator before that was recorded. A lock comes with a new incarnation.
	if module.leaseFleet.Load() == nil && change.state.GetAccessLock() == nil {
		module.supersedeDiskImages(change)
	}
	module.storeLeaseFleet(change, record)
	return nil
}

func (module *incarnationModule) storeLeaseFleet(change *Change, record *restorepb.LeaseFleet) {
	change.Store.Set(leaseFleetKey, encodeRecord(record))
	module.leaseFleet.Store(record)
	module.forgetDepartedNodes(change)
}

// GetLeaseFleet returns the nodes of which the fleet lease needs a quorum. Without a record, those are all of nodes.
//
// Invariant: once the fleet can store a segment, a record changes only under the lease of the previous one, or by an operator's command. Coordinators that
// have lost the lease to a restored cluster therefore regain none by admitting, retiring or reinstating nodes.
func (state *State) GetLeaseFleet(nodes *fleet.Table) (leaseFleet fleet.LeaseFleet, isRecorded bool) {
	record := state.incarnation.leaseFleet.Load()
	if record == nil {
		return fleet.NewLeaseFleet(nodes), false
	}
	return record.ToLeaseFleet(), true
}
