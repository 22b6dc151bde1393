package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/accounting"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

const (
	// DefaultAliasGap is the default of NewRestorer's aliasGap.
	DefaultAliasGap = control.DefaultAliasGap
	// startTimeMargin covers the skew between the wall clocks of the backup and the restore.
	startTimeMargin = 10 * time.Second
)

// Restorer writes the data directories of the founders of one restored cluster.
type Restorer struct {
	directory string
	bootstrap replication.BootstrapConfig
	aliasGap  uint32
}

// NewRestorer verifies the backup in directory against authority, and sets
// authority.StartTime to that of the restored cluster. now is the wall clock time.
func NewRestorer(directory string, authority *clustersetup.Authority, aliasGap uint32, now time.Time) (*Restorer, error) {
	manifest, err := Verify(directory)
	if err != nil {
		return nil, err
	}
	if digest := digestAuthority([]byte(authority.CertificatePEM)); digest != manifest.AuthorityDigest {
		return nil, fmt.Errorf("backup %s is of the cluster with authority %.12s, but the secrets are those of %.12s", directory, manifest.AuthorityDigest, digest)
	}
	if authority.StartTime, err = chooseStartTime(manifest, now); err != nil {
		return nil, err
	}
	return &Restorer{directory: directory, bootstrap: authority.GetBootstrapConfig(), aliasGap: aliasGap}, nil
}

// chooseStartTime returns a time that no group of the lost cluster can have reached,
// since replicated time never advances faster than real time. Nodes then accept new
// filters, and new segment IDs, which begin with the time, differ from all earlier ones.
func chooseStartTime(manifest Manifest, now time.Time) (clustertime.Time, error) {
	age := now.Sub(manifest.CreatedAt)
	if age < 0 {
		return 0, fmt.Errorf("the clock shows %s, before the backup at %s: correct it first", now.UTC().Format(time.RFC3339), manifest.CreatedAt.Format(time.RFC3339))
	}
	var latest clustertime.Time
	for _, dump := range manifest.Dumps {
		latest = max(latest, dump.Time)
	}
	return latest.Add(age + startTimeMargin), nil
}

// RestoreCoordinator creates dataDirectory for the founder name.
func (restorer *Restorer) RestoreCoordinator(ctx context.Context, dataDirectory, name string) error {
	if err := clustersetup.CreateEmptyDirectory(dataDirectory); err != nil {
		return err
	}
	core := control.NewState()
	return replication.Restore(ctx, dataDirectory, name, replication.RestoreConfig{
		BootstrapConfig: restorer.bootstrap,
		OpenDump:        func(group ids.GroupID) (io.ReadCloser, error) { return os.Open(getDumpPath(restorer.directory, group)) },
		// The control group is amended first.
		Amend: func(group ids.GroupID, store kv.Transaction, now clustertime.Time) error {
			if group == ids.ControlGroup {
				return amendControl(core, store, now, restorer.aliasGap)
			}
			bucketExists := func(bucket ids.BucketID) bool { return core.GetBucket(bucket) != nil }
			return errors.Join(metadata.RemoveSeals(store, bucketExists), metadata.PurgeDeletedBuckets(store, bucketExists))
		},
	})
}

// amendControl loads store into the new state core.
func amendControl(core *control.State, store kv.Transaction, now clustertime.Time, aliasGap uint32) error {
	auditstate.Register(core)
	ledger := accounting.Register(core)
	return core.ApplyRestoration(store, control.Restoration{
		Time: now, AliasGap: aliasGap,
		AmendModules: ledger.RestartLedger,
	})
}
