package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/rpcerror"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// writeEmptyBackup returns the directory of a backup of a control group and one shard.
func writeEmptyBackup(t *testing.T, authority *clustersetup.Authority, createdAt time.Time) string {
	directory := t.TempDir()
	manifest := Manifest{
		FormatVersion:   formatVersion,
		CreatedAt:       createdAt,
		AuthorityDigest: digestAuthority([]byte(authority.CertificatePEM)),
	}
	for group := range ids.GroupID(2) {
		var dump bytes.Buffer
		header := &replicationpb.SnapshotHeader{
			Group: uint32(group),
			State: &replicationpb.AppliedState{
				Time:       int64(replicationtest.StartTime),
				Membership: &replicationpb.Membership{ReplicaCount: 3, Assignments: []*replicationpb.Assignment{{}, {}}},
			},
		}
		testcheck.RequireNoError(t, storage.WriteDump(&dump, header, kv.NewMemory()))
		testcheck.RequireNoError(t, os.WriteFile(getDumpPath(directory, group), dump.Bytes(), 0o600))
		manifest.Dumps = append(manifest.Dumps, replication.DumpInfo{Group: group, Time: replicationtest.StartTime})
	}
	content, err := json.Marshal(manifest)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, manifestFileName), content, 0o600))
	return directory
}

func TestNewRestorerChecksTheBackup(t *testing.T) {
	createdAt := time.Unix(1_900_000_000, 0)
	authority := &clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64)}
	_, err := NewRestorer(
		t.Context(), writeEmptyBackup(t, authority, createdAt), authority, RestoreOptions{WallTime: createdAt.Add(time.Hour)},
	)
	testcheck.RequireNoError(t, err)
	for expected, damage := range map[string]func(directory string) error{
		"not a complete backup": func(directory string) error {
			return os.Remove(filepath.Join(directory, manifestFileName))
		},
		"dump is corrupt": func(directory string) error { return os.Truncate(getDumpPath(directory, 1), 20) },
		"is the dump": func(directory string) error {
			return os.Rename(getDumpPath(directory, 1), getDumpPath(directory, 0))
		},
		"correct it first": func(string) error { return nil },
	} {
		directory := writeEmptyBackup(t, authority, createdAt)
		testcheck.RequireNoError(t, damage(directory))
		_, err := NewRestorer(t.Context(), directory, authority, RestoreOptions{WallTime: createdAt.Add(-time.Second)})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("NewRestorer returned %v, expected an error with %q", err, expected)
		}
	}
	_, err = NewRestorer(
		t.Context(), writeEmptyBackup(t, authority, createdAt),
		&clustersetup.Authority{CertificatePEM: "second"},
		RestoreOptions{WallTime: createdAt},
	)
	if err == nil {
		t.Error("NewRestorer accepted the secrets of another cluster")
	}
}

func TestRestoreContinuesControlTimeFromItsOwnDump(t *testing.T) {
	const controlTime = replicationtest.StartTime
	manifest := Manifest{CreatedAt: controlTime.ToUTC(), Dumps: []replication.DumpInfo{
		{Group: ids.ControlGroup, Time: controlTime}, {Group: 1, Time: controlTime.Add(time.Hour)},
	}}
	advance := chooseControlStartTime(manifest, manifest.CreatedAt.Add(time.Minute)).Sub(controlTime)
	if expected := time.Minute + startTimeMargin; advance != expected {
		t.Errorf("a backup of age 1m advanced control time by %s, expected %s", advance, expected)
	}
}

func TestRestoredShardsStartAfterTheTimeOfEveryLostHistory(t *testing.T) {
	// The cluster has had no leader for 30 days, so its time is behind the wall clock.
	now := replicationtest.StartTime.ToUTC().Add(30 * 24 * time.Hour)
	secrets := &clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64)}
	directory := writeEmptyBackup(t, secrets, now)
	errBehind := errors.New("the restored shards are behind the lost ones")
	lostTime := replicationtest.StartTime
	restoreAfterOverrides := func(overrideCount int) error {
		now = now.Add(24 * time.Hour)
		lostTime = lostTime.Add(24 * time.Hour)
		for range overrideCount {
			lostTime = max(lostTime, clustertime.Time(now.UnixNano())).Add(time.Hour)
		}
		_, err := NewRestorer(t.Context(), directory, secrets, RestoreOptions{WallTime: now})
		testcheck.RequireNoError(t, err)
		if secrets.StartTime <= lostTime {
			return fmt.Errorf("%w by %s after %d overrides", errBehind, lostTime.Sub(secrets.StartTime), overrideCount)
		}
		lostTime = secrets.StartTime
		return nil
	}
	for _, overrideCount := range []int{1, 0, 4, 1} {
		testcheck.RequireNoError(t, restoreAfterOverrides(overrideCount))
	}
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "drills-1", ExpectedError: errBehind}, func() error {
		return restoreAfterOverrides(5)
	})
}

// challengedCluster is a control group whose node 1 has a pending and an issued challenge.
type challengedCluster struct {
	core      *control.State
	audits    *auditstate.State
	group     *replicationtest.Group
	pendingID reputation.ChallengeID
}

func newChallengedCluster(t *testing.T) challengedCluster {
	core := control.NewState()
	audits := auditstate.Register(core)
	group := replicationtest.NewGroup(ids.ControlGroup, core)
	digest, id := control.DigestJoinSecret(nil), ids.NodeID{1}
	for _, command := range []*controlpb.Command{
		{Operation: &controlpb.Command_Operator{Operator: &controlpb.OperatorCommand{
			Operation: &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest}},
		}}},
		{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{NodeId: id[:], TokenDigest: digest, Address: "127.0.0.1:1", ObservedIp: "127.0.0.1"}}},
	} {
		_, err := control.ProposeCore(t.Context(), group, command)
		testcheck.RequireNoError(t, err)
	}
	// The second challenge stays issued, and the first becomes a pending challenge.
	proposer := auditstate.Proposer{Group: group}
	var rounds []*auditstate.Round
	for range 2 {
		round, err := proposer.IssueRound(t.Context(), &auditpb.Round{Stripes: []*auditpb.Stripe{{
			SegmentId:    make([]byte, len(ids.SegmentID{})),
			Root:         make([]byte, len(ids.Hash{})),
			Aliases:      []uint32{1},
			PieceNumbers: []uint32{0},
			Generations:  []uint32{0},
		}}})
		testcheck.RequireNoError(t, err)
		rounds = append(rounds, round)
	}
	err := proposer.RecordAttempts(t.Context(), &auditpb.RecordAttempts{
		RoundId:      uint64(rounds[0].ID),
		Aliases:      []uint32{1},
		ChallengeIds: []uint64{uint64(rounds[0].ID.GetChallengeID(0))},
		Outcomes:     []uint32{uint32(reputation.OutcomeUnanswered)},
		Online:       []bool{true},
		Attributable: []bool{true},
		PieceCounts:  []int64{1},
	})
	testcheck.RequireNoError(t, err)
	return challengedCluster{core: core, audits: audits, group: group, pendingID: rounds[0].ID.GetChallengeID(0)}
}

func (cluster challengedCluster) requirePendingChallenge(t *testing.T, expected bool) {
	t.Helper()
	view, _ := cluster.core.GetView()
	isPending := cluster.audits.GetReputation(1).FindPending(cluster.pendingID) != nil
	isContained := view.Nodes.GetFacts(1).HasAny(fleet.Contained)
	if isPending != expected || isContained != expected || cluster.audits.AllowsGarbageCollection(1) == expected {
		t.Errorf("the node has the facts %b and the reputation %+v, expected a pending challenge: %t",
			view.Nodes.GetFacts(1), cluster.audits.GetReputation(1), expected)
	}
}

func newRestorerOfAge(t *testing.T, age time.Duration, options RestoreOptions) (*Restorer, error) {
	createdAt := time.Unix(1_900_000_000, 0)
	authority := &clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64)}
	options.WallTime = createdAt.Add(age)
	return NewRestorer(t.Context(), writeEmptyBackup(t, authority, createdAt), authority, options)
}

func TestRestoreKeepsThePendingChallengesOfARecentBackup(t *testing.T) {
	for age, expected := range map[time.Duration]bool{3 * 24 * time.Hour: true, 4 * 24 * time.Hour: false} {
		cluster := newChallengedCluster(t)
		before, _ := cluster.core.GetView()
		restorer, err := newRestorerOfAge(t, age, RestoreOptions{AliasGap: DefaultAliasGap})
		testcheck.RequireNoError(t, err)
		store := cluster.group.CloneStore()
		testcheck.RequireNoError(t, restorer.amendControl(store, cluster.group.GetTime().Add(age)))
		cluster.core = control.NewState()
		cluster.audits = auditstate.Register(cluster.core)
		testcheck.RequireNoError(t, cluster.core.Load(store))

		cluster.requirePendingChallenge(t, expected)
		after, _ := cluster.core.GetView()
		if changes := after.Nodes.ListChanges(before.Nodes.GetEpoch() + 1<<31); len(changes) != 1 {
			t.Errorf("a shard that is far ahead of the backup would receive %v, expected every node", changes)
		}
		for _, setting := range control.FrozenSettings {
			if !setting.Get(after.Settings) {
				t.Errorf("%s is false after a restore, expected true", setting.GetName())
			}
		}
	}
}

func TestOperatorVoidsOnlyTheChallengesThatARecoveryHasKept(t *testing.T) {
	cluster := newChallengedCluster(t)
	proposeCommand := func(command *restorepb.Command) error {
		_, err := control.Propose(t.Context(), cluster.group, control.TagIncarnation, command)
		return err
	}
	err := proposeCommand(&restorepb.Command{Operation: &restorepb.Command_VoidChallenges{}})
	if !errors.Is(err, rpcerror.ErrInvalidArgument) {
		t.Errorf("the command returned %v without a recovery, expected %v", err, rpcerror.ErrInvalidArgument)
	}
	start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 7, KeepsChallenges: true}}
	testcheck.RequireNoError(t, proposeCommand(&restorepb.Command{Operation: start}))
	cluster.requirePendingChallenge(t, true)
	voiding := &restorepb.Command_VoidChallenges{VoidChallenges: 7}
	testcheck.RequireNoError(t, proposeCommand(&restorepb.Command{Operation: voiding}))
	cluster.requirePendingChallenge(t, false)
}

func TestBackupBeyondTheTrashRetentionNeedsAConfirmation(t *testing.T) {
	const expiredAge = 8 * 24 * time.Hour
	_, err := newRestorerOfAge(t, expiredAge, RestoreOptions{})
	if err == nil || !strings.Contains(err.Error(), "--accept-expired-backup") {
		t.Errorf("NewRestorer returned %v, expected a refusal of the expired backup", err)
	}
	for _, options := range []RestoreOptions{{AcceptsExpiredBackup: true}, {IsTrial: true}} {
		restorer, err := newRestorerOfAge(t, expiredAge, options)
		testcheck.RequireNoError(t, err)
		if restorer.GetExpiryWarning() == "" {
			t.Errorf("the options %+v gave no warning, expected one", options)
		}
	}
}

func TestCreateRefusesAURL(t *testing.T) {
	t.Chdir(t.TempDir())
	_, err := Create(t.Context(), nil, CreateOptions{Directory: "s3://bucket/backup"})
	if entries, _ := os.ReadDir("."); err == nil || len(entries) > 0 {
		t.Errorf("Create returned %v and wrote %v, expected an error and no file", err, entries)
	}
}

func TestRestoreWarnsWhenItActivatesAGeneration(t *testing.T) {
	createdAt := time.Unix(1_900_000_000, 0)
	for _, test := range []struct {
		rotationCount          int
		isTrial, expectWarning bool
	}{{0, false, false}, {1, false, true}, {1, true, false}} {
		authority := &clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64)}
		for range test.rotationCount {
			authority.Rotations = append(authority.Rotations, clustersetup.Rotation{MasterKey: strings.Repeat("1", 64)})
		}
		options := RestoreOptions{WallTime: createdAt, IsTrial: test.isTrial}
		restorer, err := NewRestorer(t.Context(), writeEmptyBackup(t, authority, createdAt), authority, options)
		testcheck.RequireNoError(t, err)
		if warning := restorer.GetGenerationWarning(); strings.Contains(warning, "generation 1") != test.expectWarning {
			t.Errorf("the warning for %+v is %q, expected one only if expectWarning is set", test, warning)
		}
	}
}

// Release v0.3.0 hashes the certificates of all generations.
func TestBackupByAnEarlierReleaseIsRestoredAfterARotation(t *testing.T) {
	createdAt := time.Unix(1_900_000_000, 0)
	authority := &clustersetup.Authority{CertificatePEM: "first", MasterKey: strings.Repeat("0", 64), Rotations: []clustersetup.Rotation{
		{CertificatePEM: "second", MasterKey: strings.Repeat("1", 64)}, {CertificatePEM: "third", MasterKey: strings.Repeat("2", 64)},
	}}
	directory := writeEmptyBackup(t, &clustersetup.Authority{CertificatePEM: "first" + "second"}, createdAt)
	_, err := NewRestorer(t.Context(), directory, authority, RestoreOptions{WallTime: createdAt})
	testcheck.RequireNoError(t, err)
}
