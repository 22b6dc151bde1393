package replication_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestOnlyLeaderServesAndReturnsApplyResult(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2, 3)
	cluster.putAll("key", "first")
	var previous any
	cluster.callLeader(1, func(ctx context.Context, group replication.Group) (err error) {
		previous, err = group.Propose(ctx, []byte("key=second"))
		return err
	})
	if previous != "first in shard-0" {
		t.Errorf("Propose returned %q, expected the previous value", previous)
	}
	cluster.waitUntil("the followers are current and name the leader", func() bool {
		leader := cluster.findLeader(1)
		for _, member := range cluster.members {
			group := member.host.GetGroup(1)
			_, err := group.Propose(t.Context(), []byte("other=value"))
			var notLeader *replication.NotLeaderError
			if leader == nil || group.CheckCurrent() != nil ||
				member != leader && (!errors.As(err, &notLeader) || notLeader.Leader != leader.Name) {
				return false
			}
		}
		return true
	})
	if group := cluster.members[0].host.GetGroup(3); group != nil {
		t.Errorf("GetGroup(3) returned %v, expected nil", group)
	}
}

func TestSingleMemberKeepsDataAndTimeAcrossRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, 3)
	member := cluster.members[0]
	cluster.putAll("key", "value")
	cluster.waitUntil("idle ticks advance the time", func() bool {
		return member.host.GetGroup(1).GetTime().Sub(testStartTime) > time.Second
	})
	timeBefore := member.host.GetGroup(1).GetTime()
	cluster.stop(member)
	cluster.start(member)
	cluster.expectAll("key", "value")
	if timeAfter := member.host.GetGroup(1).GetTime(); timeAfter < timeBefore {
		t.Errorf("time is %d after the restart, expected at least %d", timeAfter, timeBefore)
	}
}

func TestLeadersFailOverAndSpreadAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 5, 3)
	cluster.putAll("before", "value")
	cluster.stop(cluster.members[0])
	cluster.putAll("during", "value")
	cluster.start(cluster.members[0])
	cluster.waitUntil("each member leads two groups", func() bool {
		return countLedGroups(cluster.members[0]) == 2 && countLedGroups(cluster.members[1]) == 2 &&
			countLedGroups(cluster.members[2]) == 2
	})
	cluster.expectAll("before", "value")
	cluster.expectAll("during", "value")
}

func TestLargestCommandIsReplicated(t *testing.T) {
	if testing.Short() {
		t.Skip("copying 16 MiB commands takes up to minutes under the race detector")
	}
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	value := strings.Repeat("x", replication.MaxCommandSize-len("key= in control"))
	cluster.putAll("key", value)
	cluster.expectAll("key", value)
	_, err := cluster.members[0].host.GetGroup(1).Propose(t.Context(), make([]byte, replication.MaxCommandSize+1))
	if err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("Propose of an oversized command returned %v, expected a size error", err)
	}
}

func TestMemberWithEmptyDiskRejoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2, 3)
	member := cluster.members[1]
	value := strings.Repeat("x", 2<<20)
	cluster.putAll("key", value)
	cluster.stop(member)
	testcheck.RequireNoError(t, os.RemoveAll(member.directory))
	cluster.start(member)
	cluster.waitUntilRecovered()
	cluster.expectAllOn(member, value)
}

func TestRolledBackMemberWaitsForTheOnlyOtherCopy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2, 3)
	rolledBack, holder, lagging := cluster.members[0], cluster.members[1], cluster.members[2]
	cluster.putAll("key", "old")
	cluster.stop(rolledBack)
	backup := filepath.Join(t.TempDir(), "backup")
	testcheck.RequireNoError(t, os.CopyFS(backup, os.DirFS(rolledBack.directory)))
	cluster.start(rolledBack)
	cluster.waitUntilRecovered()

	cluster.stop(lagging)
	cluster.putAll("key", "new")
	cluster.stop(rolledBack, holder)
	rolledBack.directory = backup
	cluster.start(rolledBack, lagging)
	cluster.waitUntil("the two outdated members wait for the third", func() bool {
		for _, member := range cluster.listRunning() {
			group := member.host.GetStatus().Groups[1]
			if group.State != replication.ReplicaPassive ||
				!strings.HasSuffix(group.WaitReason, "poll reply from "+holder.Name) {
				return false
			}
		}
		return true
	})
	if err := rolledBack.host.GetGroup(ids.ControlGroup).CheckCurrent(); err == nil {
		t.Error("CheckCurrent succeeded on a passive replica")
	}
	cluster.start(holder)
	cluster.waitUntilRecovered()
	cluster.expectAllOn(rolledBack, "new")
}

func TestFeatureVersionRisesWithLastUpgradeAndBlocksDowngrade(t *testing.T) {
	t.Parallel()
	cluster := newEmptyCluster(t, 3, 1, 3)
	cluster.bootstrapMembers(3)
	for _, member := range cluster.members {
		cluster.putAll("key", member.Name)
		if version := cluster.members[0].host.GetFeatureVersion(1); version != 3 {
			t.Fatalf("feature version is %d before the upgrade of %s, expected 3", version, member.Name)
		}
		cluster.stop(member)
		member.featureVersion = 4
		cluster.start(member)
		cluster.waitUntilRecovered()
	}
	member := cluster.members[0]
	cluster.waitUntil("the feature version of a busy group is 4", func() bool {
		cluster.putAll("key", "value")
		return member.host.GetFeatureVersion(1) == 4
	})
	cluster.stop(member)
	member.featureVersion = 3
	_, err := replication.Open(cluster.newConfig(member))
	if err == nil || !strings.Contains(err.Error(), "feature version 4") {
		t.Errorf("Open with feature version 3 returned %v, expected a version error", err)
	}
}

func TestInitializedDirectoryIsNotReused(t *testing.T) {
	t.Parallel()
	cluster := newEmptyCluster(t, 2, 1, 3)
	owner, other := cluster.members[0], cluster.members[1]
	testcheck.RequireNoError(t, replication.Bootstrap(owner.directory, owner.Name, cluster.config))
	err := replication.Bootstrap(owner.directory, owner.Name, cluster.config)
	if err == nil || !strings.Contains(err.Error(), "already holds") {
		t.Errorf("a second Bootstrap returned %v, expected a refusal", err)
	}
	other.directory = owner.directory
	_, err = replication.Open(cluster.newConfig(other))
	if err == nil || !strings.Contains(err.Error(), "belongs to") {
		t.Errorf("Open under another name returned %v, expected a refusal", err)
	}
}

func TestUnconfirmedReadFollowsAProposalOnlyOnTheLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	cluster.putAll("key", "value")
	ctx := replication.WithUnconfirmedReads(t.Context())
	cluster.waitUntil("one member answers", func() bool {
		answerCount := 0
		for _, member := range cluster.members {
			var value []byte
			err := member.host.GetGroup(1).Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
				value, _, err = store.Get([]byte("key"))
				return err
			})
			if err != nil {
				continue
			}
			answerCount++
			if expected := "value in shard-0"; string(value) != expected {
				t.Errorf("%s has the value %q, expected %q", member.Name, value, expected)
			}
		}
		return answerCount == 1
	})
}

func TestProposalCheckRefusesACommandAndKnowsTheStartOfTheTerm(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, 3)
	member := cluster.members[0]
	cluster.putAll("key", "value")
	earlierTermTime := member.host.GetGroup(1).GetTime()
	cluster.stop(member)
	cluster.start(member)
	errRefused := errors.New("refused by the check")
	cluster.callLeader(1, func(ctx context.Context, group replication.Group) error {
		latestStart := group.GetTime()
		_, err := group.Propose(replication.WithProposalCheck(ctx, func(termStart clustertime.Time) error {
			if termStart < earlierTermTime || termStart > latestStart {
				t.Errorf("termStart is %d, expected %d to %d", termStart, earlierTermTime, latestStart)
			}
			return errRefused
		}), []byte("key=refused"))
		if errors.Is(err, errRefused) {
			return nil
		}
		return err
	})
	cluster.expectAll("key", "value")
}
