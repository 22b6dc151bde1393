package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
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
	"github.com/nimbara/nimbara/internal/operator/admin"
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
	// Directory must be empty or new, or hold an interrupted backup.
	Directory    string
	AuthorityPEM []byte
}

// Create writes a backup. If every replica of a group fails meanwhile, it resumes from a new snapshot. The router
// needs role admin.
func Create(ctx context.Context, coordinators *router.Router, options CreateOptions) (Manifest, error) {
	lock, err := lockDestination(options.Directory, isDumpFile)
	if err != nil {
		return Manifest{}, err
	}
	defer lock.Close()
	for delay := minRetryDelay; ; delay = poll.DoubleDelay(delay, minRetryDelay, maxRetryDelay) {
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
	// The manifest excludes other writers from now on.
	if err := os.Remove(filepath.Join(directory, lockFileName)); err != nil {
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
	createdAt, err := admin.New(coordinators).GetWallTime(ctx)
	if err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{
		FormatVersion:   formatVersion,
		CreatedAt:       createdAt,
		AuthorityDigest: digestAuthority(options.AuthorityPEM),
		IsConsistent:    true,
		Addresses:       map[string]string{},
		Dumps:           make([]replication.DumpInfo, len(leaders)),
	}
	connections := map[string]grpc.ClientConnInterface{}
	for _, coordinator := range topology.Coordinators {
		if connection, err := coordinators.GetConnection(ctx, coordinator.Name); err == nil && coordinator.State == router.StateOnline {
			connections[coordinator.Name] = connection
		}
		manifest.Addresses[coordinator.Name] = coordinator.Address
	}

	snapshot, err := replication.OpenClusterSnapshot(ctx, leaders, slices.Collect(maps.Values(connections)))
	if err != nil {
		return Manifest{}, fmt.Errorf("take a snapshot of all groups: %w", err)
	}
	defer snapshot.Close()
	earlierDumps, err := fetchChangesOfEarlierDumps(ctx, options.Directory, snapshot, topology.Leaders, connections)
	if err != nil {
		return Manifest{}, err
	}
	defer earlierDumps.overlay.Close()
	var resumedCount atomic.Int64
	dumps, dumpContext := errgroup.WithContext(ctx)
	defer context.AfterFunc(dumpContext, snapshot.Close)() // One failure ends the other dumps.
	for group := range ids.GroupID(len(leaders)) {
		dumps.Go(func() (err error) {
			manifest.Dumps[group], err = saveDump(options.Directory, group, func(file *os.File) (replication.DumpInfo, error) {
				if info, err := earlierDumps.advanceDump(dumpContext, group, file); err == nil {
					resumedCount.Add(1)
					return info, nil
				}
				return snapshot.DownloadDump(group, file)
			})
			if err != nil {
				return fmt.Errorf("dump group %s: %w", group, rpcerror.FromStatus(err))
			}
			return nil
		})
	}
	if err := dumps.Wait(); err != nil {
		return Manifest{}, err
	}
	manifest.ResumedGroupCount = int(resumedCount.Load())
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

// saveDump gives the dump its name only when it is complete.
func saveDump(
	directory string, group ids.GroupID, write func(*os.File) (replication.DumpInfo, error),
) (replication.DumpInfo, error) {
	path := getDumpPath(directory, group)
	file, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return replication.DumpInfo{}, err
	}
	defer file.Close()
	info, err := write(file)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return info, errors.Join(err, os.Remove(file.Name()))
	}
	return info, os.Rename(file.Name(), path)
}
