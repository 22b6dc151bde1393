package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// CheckLaggingQuorum requires that a majority accepts a write within 30 s although one of its members needs a snapshot.
const CheckLaggingQuorum Check = "lagging_quorum"

const (
	laggingQuorumTimeout = 30 * time.Second
	// paddingKey is outside the history. Each write adds over paddingSize bytes to the log of its shard.
	paddingKey  = "padding"
	paddingSize = 8000
	// lagBytes exceeds the log that one of 5 groups retains (77 MiB) plus the unflushed entries (64 MiB).
	lagBytes           = 150 << 20
	paddingConcurrency = 32
)

// failOverToLaggingReplica pauses a follower until a shard has truncated the entries that it lacks. It then kills
// a minority that includes the shard's leader, so that the next leader commits nothing without that follower.
func (r *run) failOverToLaggingReplica(ctx context.Context) error {
	coordinators := r.shuffleNames(r.listNames(devcluster.RoleCoordinator))
	laggingName := coordinators[0]
	r.Logf("Pausing %s for %d MiB of log entries", laggingName, lagBytes>>20)
	err := runSteps(
		func() error { return r.Pause(laggingName) },
		func() error { return r.extendLog(ctx) },
	)
	if err != nil {
		return err
	}
	leaderName, err := r.findPaddingLeader(ctx)
	if err != nil {
		return err
	}
	killedNames := []string{leaderName}
	followers := excludeNames(coordinators[1:], killedNames)
	killedNames = append(killedNames, followers[:(len(coordinators)-1)/2-1]...)
	r.Logf("Killing %v and resuming %s", killedNames, laggingName)
	return runSteps(
		func() error { return r.killProcesses(killedNames...) },
		func() error { return r.Resume(laggingName) },
		func() error { r.checkLaggingQuorum(ctx); return nil },
		func() error { return r.Start(killedNames...) },
		func() error { return r.waitForReplicas(ctx) },
		func() error { return r.requireInstalledSnapshot(laggingName) },
	)
}

func (r *run) extendLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	var puts errgroup.Group
	puts.SetLimit(paddingConcurrency)
	for range lagBytes / paddingSize {
		puts.Go(func() error { return r.putPadding(ctx) })
	}
	return puts.Wait()
}

// putPadding retries until ctx ends.
func (r *run) putPadding(ctx context.Context) error {
	headers := map[string]string{"Cache-Control": strings.Repeat("p", paddingSize)}
	options := client.PutOptions{Attributes: client.Attributes{ContentHeaders: headers}}
	return poll.WaitUntil(ctx, pollInterval, func() error {
		_, err := r.Client.Put(ctx, testbed.Bucket, paddingKey, bytes.NewReader(nil), 0, options)
		return err
	})
}

// findPaddingLeader returns the coordinator that leads the shard of paddingKey.
func (r *run) findPaddingLeader(ctx context.Context) (leaderName string, err error) {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	bucket, err := r.resolveBucket(ctx)
	if err != nil {
		return "", err
	}
	shard := ids.LocateShard(bucket, paddingKey, r.options.ShardCount)
	err = poll.WaitUntil(ctx, pollInterval, func() error {
		topology, err := r.Router.GetTopology(ctx)
		if err != nil {
			return err
		}
		leaderName = topology.Leaders[shard.Group()]
		if leaderName == "" {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		return nil
	})
	return leaderName, err
}

func (r *run) checkLaggingQuorum(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, laggingQuorumTimeout)
	defer cancel()
	err := r.putPadding(ctx)
	r.report.expect(CheckLaggingQuorum, err == nil, "a majority accepted no write in %s: %v", laggingQuorumTimeout, err)
}

// requireInstalledSnapshot fails a run in which the coordinator name caught up from the log alone.
func (r *run) requireInstalledSnapshot(name string) error {
	content, err := os.ReadFile(r.GetLogPath(name))
	if err == nil && !bytes.Contains(content, []byte("installed snapshot")) {
		return fmt.Errorf("%s installed no snapshot, so a lag of %d bytes is within the retained log", name, lagBytes)
	}
	return err
}
