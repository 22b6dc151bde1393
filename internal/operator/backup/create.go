package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/restorepb"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// Each attempt may pause writes, so the delay between two doubles from minRetryDelay to maxRetryDelay.
const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Minute
)

// CreateOptions configures Create.
type CreateOptions struct {
	// Directory must be empty or new.
	Directory    string
	AuthorityPEM []byte
}

// Create writes a backup. It starts again if every replica of a group fails meanwhile. The router needs role admin.
func Create(ctx context.Context, coordinators *router.Router, options CreateOptions) (Manifest, error) {
	if strings.Contains(options.Directory, "://") {
		// A URL may contain a credential, so the error omits it.
		return Manifest{}, errors.New("the destination is a URL, expected a local directory: copy the backup from there")
	}
	if err := clustersetup.CreateEmptyDirectory(options.Directory); err != nil {
		return Manifest{}, err
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		manifest, err := dumpCluster(ctx, coordinators, options)
		if err == nil {
			return manifest, completeBackup(ctx, coordinators, options.Directory, manifest)
		}
		isTransient := errors.Is(err, rpcerror.ErrUnavailable) || status.Code(err) == codes.Canceled
		if !isTransient || poll.SleepFor(ctx, delay) != nil {
			return Manifest{}, err
		}
	}
}

// completeBackup writes the manifest first, so that the cluster records no incomplete backup.
func completeBackup(ctx context.Context, coordinators *router.Router, directory string, manifest Manifest) error {
	if err := writeManifest(directory, manifest); err != nil {
		return err
	}
	progress, err := fetchProgress(ctx, coordinators)
	if err == nil && progress.FeatureVersion >= feature.Version4 {
		operation := &restorepb.Command_RecordBackup{RecordBackup: int64(manifest.Dumps[ids.ControlGroup].Time)}
		err = executeCommand(ctx, coordinators, &restorepb.Command{Operation: operation})
	}
	if err != nil {
		return fmt.Errorf("the backup in %s is complete, but the cluster has not recorded its time: %w", directory, err)
	}
	return nil
}

func writeManifest(directory string, manifest Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, manifestFileName), append(content, '\n'))
}

func dumpCluster(ctx context.Context, coordinators *router.Router, options CreateOptions) (Manifest, error) {
	topology, err := coordinators.GetTopology(ctx)
	if err != nil {
		return Manifest{}, err
	}
	leaders, err := connectToLeaders(ctx, coordinators, topology)
	if err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{
		FormatVersion:   formatVersion,
		CreatedAt:       time.Now().UTC(),
		AuthorityDigest: digestAuthority(options.AuthorityPEM),
		IsConsistent:    true,
		Addresses:       map[string]string{},
		Dumps:           make([]replication.DumpInfo, len(leaders)),
	}
	var connections []grpc.ClientConnInterface
	for _, coordinator := range topology.Coordinators {
		if connection, err := coordinators.GetConnection(ctx, coordinator.Name); err == nil && coordinator.State == router.StateOnline {
			connections = append(connections, connection)
		}
		manifest.Addresses[coordinator.Name] = coordinator.Address
	}

	snapshot, err := replication.OpenClusterSnapshot(ctx, leaders, connections)
	if err != nil {
		return Manifest{}, fmt.Errorf("take a snapshot of all groups: %w", err)
	}
	defer snapshot.Close()
	dumps, dumpContext := errgroup.WithContext(ctx)
	defer context.AfterFunc(dumpContext, snapshot.Close)() // One failure ends the other dumps.
	for group := range ids.GroupID(len(leaders)) {
		dumps.Go(func() (err error) {
			if manifest.Dumps[group], err = saveDump(options.Directory, group, snapshot); err != nil {
				return fmt.Errorf("dump group %s: %w", group, rpcerror.FromStatus(err))
			}
			return nil
		})
	}
	if err := dumps.Wait(); err != nil {
		return Manifest{}, err
	}
	return manifest, nil
}

// connectToLeaders returns the connection to the leader of each group.
func connectToLeaders(ctx context.Context, coordinators *router.Router, topology router.Topology,
) (leaders []grpc.ClientConnInterface, err error) {
	for group, name := range topology.Leaders {
		if name == "" {
			return nil, fmt.Errorf("group %s has no leader: %w", ids.GroupID(group), rpcerror.ErrUnavailable)
		}
		connection, err := coordinators.GetConnection(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", err, rpcerror.ErrUnavailable) // It has just been removed.
		}
		leaders = append(leaders, connection)
	}
	return leaders, nil
}

func saveDump(directory string, group ids.GroupID, snapshot *replication.ClusterSnapshot) (replication.DumpInfo, error) {
	file, err := os.OpenFile(getDumpPath(directory, group), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return replication.DumpInfo{}, err
	}
	defer file.Close()
	info, err := snapshot.DownloadDump(group, file)
	if err != nil {
		return info, err
	}
	return info, file.Sync()
}
