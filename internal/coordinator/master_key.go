package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// keyCheckInterval is the period, and the timeout, of a comparison with the other coordinators.
const keyCheckInterval = time.Second

// masterKeyVerifier stops a coordinator whose master key is not the cluster's, which would
// otherwise issue wrong secrets and order keys. Stored segments decide. A coordinator that
// has none compares its key with those of the others. After a rotation, the control state has the
// fingerprint of every key.
type masterKeyVerifier struct {
	settings *config.Coordinator
	state    *control.State
	host     *replication.Host
	peers    *router.Router
}

func (verifier masterKeyVerifier) checkAtStart() error {
	if err := verifier.state.CheckMasterKeys(verifier.settings.MasterKeys); err != nil {
		return verifier.addRemedy(err)
	}
	_, err := verifier.checkStoredSegments()
	return err
}

// watchActivations returns an error once the cluster has activated a key that this coordinator lacks.
func (verifier masterKeyVerifier) watchActivations(ctx context.Context) error {
	for {
		changed := verifier.state.WatchRevocations()
		if err := verifier.state.CheckMasterKeys(verifier.settings.MasterKeys); err != nil {
			return verifier.addRemedy(err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (verifier masterKeyVerifier) checkStoredSegments() (isVerified bool, err error) {
	sample := metadata.NewKeySample(verifier.settings.MasterKeys)
	for group := ids.ControlGroup + 1; int(group) <= verifier.host.GetShardCount(); group++ {
		if err := verifier.host.ReadLocalReplica(group, sample.AddStore); err != nil {
			return false, fmt.Errorf("read the segment keys of group %s: %w", group, err)
		}
	}
	if err := sample.CheckKey(); err != nil {
		return false, verifier.addRemedy(err)
	}
	return !sample.IsEmpty(), nil
}

// runUntilVerified returns nil once stored segments verify the key, or ctx is canceled.
func (verifier masterKeyVerifier) runUntilVerified(ctx context.Context) error {
	for delay := time.Duration(0); poll.SleepFor(ctx, delay) == nil; delay = keyCheckInterval {
		isVerified, err := verifier.checkStoredSegments()
		if isVerified || err != nil {
			return err
		}
		if err := masterkey.CheckMajority(verifier.settings.MasterKeys[0], verifier.fetchFingerprints(ctx)); err != nil {
			return verifier.addRemedy(err)
		}
	}
	return nil
}

// fetchFingerprints returns one element for each member, which is empty if that member reports none.
func (verifier masterKeyVerifier) fetchFingerprints(ctx context.Context) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, keyCheckInterval)
	defer cancel()
	members := verifier.host.ListMembers()
	fingerprints := make([][]byte, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			connection, err := verifier.peers.GetConnection(ctx, member.Name)
			if err != nil {
				return
			}
			topology, err := clusterpb.NewTopologyClient(connection).GetTopology(ctx, &clusterpb.GetTopologyRequest{})
			if err == nil {
				fingerprints[index] = topology.MasterKeyFingerprint
			}
		})
	}
	calls.Wait()
	return fingerprints
}

func (verifier masterKeyVerifier) addRemedy(err error) error {
	return fmt.Errorf("master_key_file %s: %w; restore it from cluster-secrets.toml",
		verifier.settings.MasterKeyFile, err)
}
