package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/settings"

	"github.com/nimbara/nimbara/internal/coordinator/events"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/accounting"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// DefaultAliasGap is the default of RestoreOptions.AliasGap.
	DefaultAliasGap = control.DefaultAliasGap
	// startTimeMargin covers the skew between the wall clocks of the coordinators and the restore.
	startTimeMargin = 10 * time.Second
	// overrideAllowance covers four recovery overrides after the backup, each of which advances the shards by an
	// hour. More would lengthen the listings of each later reconciliation, which start at control time.
	overrideAllowance = 4 * time.Hour
	// minExpiredBackupAge is the time that a backup and its restore may take. With a shorter trash retention, no
	// newer backup would be within it either.
	minExpiredBackupAge = time.Hour
)

// Restorer writes the data directories of the founders of one restored cluster.
type Restorer struct {
	source      *source
	attempt     Attempt
	isResumed   bool
	bootstrap   replication.BootstrapConfig
	aliasGap    uint32
	incarnation *restorepb.Incarnation
	accessLock  *securitypb.AccessLock
	masterKeys  masterkey.Keys
	backupTime  time.Time
	// controlStartTime is the control group's initial time. bootstrap has that of the shards.
	controlStartTime  clustertime.Time
	controlBackupTime clustertime.Time
	// expiryWarning is empty unless the backup is older than its gc.trash_retention.
	expiryWarning string
	// backupGeneration is the generation of the secrets that was active at the time of the backup.
	backupGeneration     ids.SecretsGeneration
	backupFeatureVersion uint32
	laterRevocations     []string
}

// RestoreOptions configures NewRestorer.
type RestoreOptions struct {
	// IsTrial gives the restored cluster a new certificate authority and no webhook, so that it cannot affect
	// the cluster of the backup. Otherwise it supersedes that cluster.
	IsTrial bool
	// AcceptsExpiredBackup allows a backup that is older than its gc.trash_retention to replace the cluster.
	AcceptsExpiredBackup bool
	// Members maps the new coordinators to their addresses. If it is empty, they are those of the backup.
	Members map[string]string
	// Zones is keyed by coordinator name, and replaces the zones in the backup.
	Zones    map[string]string
	AliasGap uint32
	// PreviousIncarnation is one that the new incarnation must exceed although the clock does not.
	PreviousIncarnation ids.Incarnation
	// WallTime is the current time.
	WallTime time.Time
	// Interrupted, from Output.GetInterruptedAttempt, is resumed if it has the same restore point.
	Interrupted Attempt
	// Until, unless it is zero, selects the last restore point up to that time from a continuous backup.
	Until time.Time
	// AcceptsPartialPoint is that of archive.LoadOptions.
	AcceptsPartialPoint bool
	// TemporaryDirectory receives the sorted changes of a continuous backup. If it is empty, os.TempDir does.
	TemporaryDirectory string
}

// NewRestorer verifies the backup in directory against authority, and changes
// authority to describe the restored cluster. The caller must close the result.
func NewRestorer(ctx context.Context, directory string, authority *clustersetup.Authority, options RestoreOptions) (*Restorer, error) {
	calledAt := time.Now()
	backup, err := openSource(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	if backup.isContinuous { // A running backup may have added the point during the call.
		options.WallTime = options.WallTime.Add(time.Since(calledAt))
	}
	restorer, err := planRestore(backup, authority, options)
	if err != nil {
		return nil, errors.Join(err, backup.close())
	}
	return restorer, nil
}

// Close releases the backup.
func (restorer *Restorer) Close() error { return restorer.source.close() }

// ListWarnings describes the damage of the backup that the restore has avoided.
func (restorer *Restorer) ListWarnings() []string { return restorer.source.warnings }

// GetPartialWarning returns "" unless some shards are restored to an earlier time than the others.
func (restorer *Restorer) GetPartialWarning() string { return restorer.source.partialWarning }

// ListLaterRevocations describes the access that the restore withdraws because a later state in the archive lacks it.
func (restorer *Restorer) ListLaterRevocations() []string { return restorer.laterRevocations }

func planRestore(backup *source, authority *clustersetup.Authority, options RestoreOptions) (*Restorer, error) {
	manifest := backup.manifest
	if digests := listAuthorityDigests(authority); !slices.Contains(digests, manifest.AuthorityDigest) {
		return nil, fmt.Errorf("backup %s is of the cluster with authority %.12s, but the secrets are those of %.12s",
			backup.directory, manifest.AuthorityDigest, digests[0])
	}
	masterKeys, err := authority.GetMasterKeys()
	if err == nil {
		err = checkMasterKey(backup, masterKeys)
	}
	if err != nil {
		return nil, fmt.Errorf("check master_key of %s: %w", clustersetup.AuthorityFileName, err)
	}
	if options.WallTime.Before(manifest.CreatedAt) {
		return nil, fmt.Errorf("the clock shows %s, before the backup at %s: correct it first, or else select an earlier point with --until",
			archive.FormatTime(options.WallTime), archive.FormatTime(manifest.CreatedAt))
	}
	backupAge := options.WallTime.Sub(manifest.CreatedAt) + backup.lagDuration
	attempt := Attempt{WallTime: options.WallTime, PointID: identifyPoint(manifest)}
	isResumed := options.Interrupted.PointID == attempt.PointID
	if isResumed { // All coordinators need the same initial state.
		attempt = options.Interrupted
		options.WallTime = attempt.WallTime
	}
	authority.StartTime = chooseShardStartTime(manifest, authority, options.WallTime)
	controlStartTime := chooseControlStartTime(manifest, options.WallTime)
	summary, err := readControlSummary(backup, controlStartTime)
	if err != nil {
		return nil, err
	}
	expiryWarning := formatExpiryWarning(backupAge, summary.settings)
	if expiryWarning != "" && backupAge > minExpiredBackupAge && !options.IsTrial && !options.AcceptsExpiredBackup {
		return nil, fmt.Errorf("%s: use a newer backup, or pass --accept-expired-backup", expiryWarning)
	}
	authority.Incarnation = max(authority.Incarnation, summary.incarnation, backup.newestIncarnation, options.PreviousIncarnation)
	if max(authority.Incarnation, authority.Incarnation.GetNext(options.WallTime)) > control.MaxIncarnation {
		return nil, fmt.Errorf("the incarnation after %d would exceed %d",
			authority.Incarnation, control.MaxIncarnation)
	}
	authority.Incarnation = authority.Incarnation.GetNext(options.WallTime)

	members := summary.listMembers(manifest, authority.Members)
	previousAddresses := slices.AppendSeq(slices.Collect(maps.Values(members)), maps.Values(authority.Members))
	slices.Sort(previousAddresses)
	if len(options.Members) > 0 {
		members = options.Members
	}
	authority.Members = map[string]string{}
	for _, member := range replication.ListMembers(members) {
		if isCoordinatorRevoked(summary.revocations, member.Name) {
			return nil, fmt.Errorf("coordinator %s is revoked: name the coordinators with --coordinator", member.Name)
		}
		if err := authority.SetMember(member.Name, member.Address); err != nil {
			return nil, err
		}
	}
	authority.ReplicaCount = int(summary.membership.GetReplicaCount())
	if err := restoreZones(authority, summary.membership, options); err != nil {
		return nil, err
	}
	if options.IsTrial {
		if err := authority.ReplaceAuthorities(options.WallTime); err != nil {
			return nil, err
		}
	}
	return &Restorer{
		source:               backup,
		attempt:              attempt,
		isResumed:            isResumed,
		bootstrap:            authority.GetBootstrapConfig(),
		aliasGap:             options.AliasGap,
		masterKeys:           masterKeys,
		backupTime:           manifest.CreatedAt,
		controlStartTime:     controlStartTime,
		laterRevocations:     summary.laterRevocations,
		controlBackupTime:    manifest.Dumps[ids.ControlGroup].Time,
		expiryWarning:        expiryWarning,
		backupGeneration:     summary.generation,
		backupFeatureVersion: summary.featureVersion,
		accessLock: &securitypb.AccessLock{
			// No earlier certificate has this name, so no lost entry has revoked it.
			AdminName:        fmt.Sprintf("%s-%d", pki.RoleAdmin, authority.Incarnation),
			CoordinatorNames: slices.Sorted(maps.Keys(authority.Members)),
		},
		incarnation: &restorepb.Incarnation{
			Number:            uint64(authority.Incarnation),
			LostSince:         int64(slices.MinFunc(manifest.Dumps, compareDumpTimes).Time),
			PreviousAddresses: slices.Compact(previousAddresses),
			IsTrial:           options.IsTrial,
			KeepsChallenges:   control.MayKeepChallenges(backupAge, summary.settings),
		},
	}, nil
}

// listAuthorityDigests returns the values that Manifest.AuthorityDigest may have. Release v0.3.0 hashes the certificates
// of all generations that its bundle has.
func listAuthorityDigests(authority *clustersetup.Authority) (digests []string) {
	hash := sha256.New()
	for _, pair := range authority.ListKeyPairs() {
		hash.Write(pair.CertificatePEM)
		digests = append(digests, hex.EncodeToString(hash.Sum(nil)))
	}
	return digests
}

func identifyPoint(manifest Manifest) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%d %v", manifest.CreatedAt.UnixNano(), manifest.Dumps)))
}

// IsResumed reports whether the restore continues RestoreOptions.Interrupted.
func (restorer *Restorer) IsResumed() bool { return restorer.isResumed }

func formatExpiryWarning(backupAge time.Duration, values settings.Values) string {
	retention := settings.GCTrashRetention.Get(values)
	if backupAge <= retention {
		return ""
	}
	return fmt.Sprintf("the backup is %s old and %s is %s, so nodes may have purged the pieces of objects that "+
		"were deleted or overwritten since", backupAge.Round(time.Second), settings.GCTrashRetention.GetName(), retention)
}

// GetExpiryWarning returns "" unless the backup is older than its gc.trash_retention.
func (restorer *Restorer) GetExpiryWarning() string { return restorer.expiryWarning }

// GetGenerationWarning returns "" unless the restore replaces the cluster, and activates secrets that were not active
// at the time of the backup.
func (restorer *Restorer) GetGenerationWarning() string {
	generation := restorer.masterKeys.GetNewestGeneration()
	if restorer.incarnation.IsTrial || generation <= restorer.backupGeneration {
		return ""
	}
	return fmt.Sprintf(`the restore activates generation %d of the secrets, and the backup has %d: run "nimbara cluster renew" `+
		`for each gateway, worker and other bundle that lacks it, and check "nimbara admin secrets list-keys" before the unlock. `+
		`Nodes that joined after the backup rejoin suspended, because a thief could pose as one: `+
		`check them in "nimbara admin nodes --state suspended", and reinstate them`,
		generation, restorer.backupGeneration)
}

func isCoordinatorRevoked(revocations []*securitypb.Revocation, name string) bool {
	return slices.ContainsFunc(revocations, func(revocation *securitypb.Revocation) bool {
		return revocation.Role == string(pki.RoleCoordinator) && revocation.Name == name
	})
}

// GetAdminName returns the name of the only admin certificate that can unlock the restored cluster.
func (restorer *Restorer) GetAdminName() string { return restorer.accessLock.AdminName }

// GetBackupTime returns the wall time after which changes are lost.
func (restorer *Restorer) GetBackupTime() time.Time { return restorer.backupTime }

func compareDumpTimes(left, right replication.DumpInfo) int {
	return cmp.Compare(left.Time, right.Time)
}

// chooseControlStartTime returns a time that the lost control group cannot have reached, since its time never
// advances faster than real time. The time of the shards, which may be far ahead, would end its deadlines early.
func chooseControlStartTime(manifest Manifest, now time.Time) clustertime.Time {
	return manifest.Dumps[ids.ControlGroup].Time.Add(now.Sub(manifest.CreatedAt) + startTimeMargin)
}

// chooseShardStartTime returns a time that no shard of the lost cluster has reached. Nodes then accept new
// filters, and new segment IDs, which begin with the time, differ from all earlier ones. A shard's time advances
// at most with real time, except at a restore, which secrets records, and at an override, which continues from
// the wall clock if that is later.
func chooseShardStartTime(manifest Manifest, secrets *clustersetup.Authority, now time.Time) clustertime.Time {
	latest := slices.MaxFunc(manifest.Dumps, compareDumpTimes).Time.Add(now.Sub(manifest.CreatedAt))
	if secrets.Incarnation != 0 {
		restoredAt := time.Unix(int64(secrets.Incarnation), 0)
		latest = max(latest, secrets.StartTime.Add(max(now.Sub(restoredAt), 0)))
	}
	return max(latest, clustertime.Time(now.UnixNano())).Add(overrideAllowance + startTimeMargin)
}

// RestoreCoordinator creates dataDirectory for the founder name.
func (restorer *Restorer) RestoreCoordinator(ctx context.Context, dataDirectory, name string) error {
	if err := clustersetup.CreateEmptyDirectory(dataDirectory); err != nil {
		return err
	}
	return replication.Restore(ctx, dataDirectory, name, replication.RestoreConfig{
		BootstrapConfig:  restorer.bootstrap,
		ControlStartTime: restorer.controlStartTime,
		OpenDump:         restorer.source.openDump,
		Amend: func(group ids.GroupID, store kv.Transaction, now clustertime.Time) error {
			if group != ids.ControlGroup {
				// Each shard's leader reconciles its buckets, as after an override.
				return metadata.ApplyRestoration(store, now)
			}
			return restorer.amendControl(store, now)
		},
	})
}

func (restorer *Restorer) amendControl(store kv.Transaction, now clustertime.Time) error {
	if restorer.incarnation.IsTrial {
		if err := events.RemoveWebhook(store); err != nil {
			return err
		}
	}
	core := control.NewState()
	auditstate.Register(core)
	accounting.Register(core)
	return core.ApplyRestoration(store, control.Restoration{
		Time: now, AliasGap: restorer.aliasGap, Incarnation: restorer.incarnation, AccessLock: restorer.accessLock,
		BackupTime: restorer.controlBackupTime, MasterKeys: restorer.masterKeys, LaterStates: restorer.source.laterStates,
		FeatureVersion: restorer.backupFeatureVersion,
	})
}
