package replication

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/storage"
)

// bootstrapCacheSize is small because bootstrapping mostly writes.
const bootstrapCacheSize = 32 << 20

// Bootstrap writes the initial state of a new cluster into the directory of the
// founding member name. It fails if directory already holds replication state.
//
// Bootstrap each directory only once, before the cluster first starts. A member
// that has lost its disk rejoins with an empty directory instead.
func Bootstrap(directory, name string, config BootstrapConfig) error {
	return foundCluster(directory, name, config, func(state *storage.State, replicas []storage.Replacement) error {
		return state.Install(replicas...)
	})
}

// foundCluster calls install with the empty initial replicas of member name.
func foundCluster(
	directory, name string, config BootstrapConfig, install func(*storage.State, []storage.Replacement) error,
) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	if !slices.ContainsFunc(config.Members, func(member Member) bool { return member.Name == name }) {
		return fmt.Errorf("coordinator %q is not among the founding members", name)
	}
	disk, err := openDisk(directory, name, config.ShardCount, bootstrapCacheSize, nil, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.close()) }()

	membership := consensus.NewMembership(config.listFounders().Members, config.ShardCount+1, config.ReplicaCount)
	// Founders with different configurations get different IDs and refuse each other.
	description := fmt.Appendf(nil, "%q %d %d %d %d",
		config.Members, config.ShardCount, config.ReplicaCount, config.StartTime, config.FeatureVersion)
	if len(config.Zones) > 0 {
		description = fmt.Appendf(description, " %q", config.Zones)
	}
	digest := sha256.Sum256(description)
	clusterID := binary.BigEndian.Uint64(digest[:]) | 1
	var replicas []storage.Replacement
	for id := range ids.GroupID(config.ShardCount + 1) {
		if disk.state.GetGroup(id).GetRecord().State != nil {
			return fmt.Errorf("directory %s already holds a replica of group %s", directory, id)
		}
		initial := consensus.NewInitialReplica(membership, id, name, clusterID, config.StartTime)
		if initial.State != nil {
			initial.State.FeatureVersion = max(initial.State.FeatureVersion, config.FeatureVersion)
			replicas = append(
				replicas, storage.Replacement{Group: id, ReplicaID: initial.ReplicaID, State: initial.State},
			)
		}
	}
	return disk.runUntilFailure(func() error { return install(disk.state, replicas) })
}
