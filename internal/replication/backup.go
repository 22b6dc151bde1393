package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// ErrCorruptDump reports a dump that is truncated or damaged.
var ErrCorruptDump = storage.ErrCorruptDump

// DumpInfo describes a dump: the complete store of one group at one log index,
// with a checksum. A dump is not encrypted.
type DumpInfo struct {
	ClusterID uint64           `json:"cluster_id"`
	Group     ids.GroupID      `json:"group"`
	Index     uint64           `json:"index"`
	Time      clustertime.Time `json:"time"`
	RowCount  int64            `json:"row_count"`
}

func (g *hostedGroup) writeDump(ctx context.Context, destination io.Writer) error {
	view, err := g.openView(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	return g.writeView(view, destination)
}

func (g *hostedGroup) writeView(view *storage.View, destination io.Writer) error {
	return storage.WriteDump(destination, &pb.SnapshotHeader{Group: uint32(g.id), State: view.Record.State}, view)
}

// ReadDump verifies the dump in source, and calls visit, if it is not nil, with
// each row. The rows are valid during the call and are verified only on return.
func ReadDump(source io.Reader, visit func(key, value []byte) error) (DumpInfo, error) {
	dump, err := storage.NewDumpReader(source)
	if err != nil {
		return DumpInfo{}, err
	}
	return readRows(dump, visit)
}

func readRows(dump *storage.DumpReader, visit func(key, value []byte) error) (DumpInfo, error) {
	state := dump.Header.State
	info := DumpInfo{
		ClusterID: state.ClusterId,
		Group:     ids.GroupID(dump.Header.Group),
		Index:     state.Index,
		Time:      clustertime.Time(state.Time),
	}
	for ; dump.Next(); info.RowCount++ {
		if visit != nil {
			if err := visit(dump.Key(), dump.Value()); err != nil {
				return DumpInfo{}, err
			}
		}
	}
	return info, dump.GetError()
}

// DownloadDump writes a verified, linearizable dump of group to destination.
// connection must have the admin role and lead to the group's leader. After an
// error, the caller must discard what was written before it retries. observeState is called with the dump's
// state as soon as that arrives.
func DownloadDump(
	ctx context.Context, connection grpc.ClientConnInterface, group ids.GroupID, destination io.Writer,
	observeState func(*pb.AppliedState),
) (DumpInfo, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewCoordinatorAdminClient(connection).DumpGroup(ctx, &pb.DumpGroupRequest{Group: uint32(group)})
	if err != nil {
		return DumpInfo{}, err
	}
	dump, err := storage.NewDumpReader(&dumpStream{stream: stream, destination: destination})
	if err != nil {
		return DumpInfo{}, err
	}
	observeState(dump.Header.State)
	return readRows(dump, nil)
}

// dumpStream reads the chunks of a stream, and copies each to destination on arrival.
type dumpStream struct {
	stream      interface{ Recv() (*pb.DumpChunk, error) }
	destination io.Writer
	unread      []byte
}

func (s *dumpStream) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		chunk, err := s.stream.Recv()
		if err != nil {
			return 0, err
		}
		if _, err := s.destination.Write(chunk.Data); err != nil {
			return 0, err
		}
		s.unread = chunk.Data
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// RestoreConfig describes a new cluster whose groups start from dumps of one old
// cluster. Every founding member must be restored with identical values and dumps.
type RestoreConfig struct {
	// ShardCount must be that of the old cluster. Each group's time continues from
	// its dump or from StartTime, whichever is later, and its log index continues
	// from its dump. The new cluster refuses the coordinators of the old one, provided
	// that StartTime or Members differ from the values that founded that one.
	BootstrapConfig
	// ControlStartTime, unless it is 0, replaces StartTime for the control group.
	ControlStartTime clustertime.Time
	// OpenDump and Amend are called for several groups at once.
	OpenDump func(group ids.GroupID) (io.ReadCloser, error)
	// Amend, if not nil, modifies a group's store before its first start. It must be
	// deterministic, because each replica runs it separately, and its writes must
	// fit in memory. now is the group's initial time.
	Amend func(group ids.GroupID, transaction kv.Transaction, now clustertime.Time) error
}

// Restore is Bootstrap from dumps. It is atomic: after an error or a crash,
// directory has no replicas and Restore may be repeated.
func Restore(ctx context.Context, directory, name string, config RestoreConfig) error {
	return foundCluster(
		directory,
		name,
		config.BootstrapConfig,
		func(state *storage.State, replicas []storage.Replacement) error {
			dumped := make([]*pb.AppliedState, len(replicas))
			errs := make([]error, len(replicas))
			var restores errgroup.Group
			restores.SetLimit(runtime.GOMAXPROCS(0))
			for index := range replicas {
				restores.Go(func() error {
					dumped[index], errs[index] = restoreReplica(ctx, state, &replicas[index], config)
					return nil
				})
			}
			_ = restores.Wait()                    // The error of the first group is reported, whichever fails first.
			for index, replica := range replicas { // The control group is first.
				if errs[index] != nil {
					return fmt.Errorf("restore group %s: %w", replica.Group, errs[index])
				}
				if dumped[index].ClusterId != dumped[0].ClusterId {
					return fmt.Errorf(
						"the dump of group %s is from cluster %x, but that of the control group is from %x",
						replica.Group, dumped[index].ClusterId, dumped[0].ClusterId,
					)
				}
			}
			if err := markRestored(directory, replicas[0].State.ClusterId); err != nil {
				return err
			}
			return state.Install(replicas...)
		},
	)
}

func restoreReplica(
	ctx context.Context, state *storage.State, replica *storage.Replacement, config RestoreConfig,
) (dumped *pb.AppliedState, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	source, err := config.OpenDump(replica.Group)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	dump, err := storage.NewDumpReader(source)
	if err != nil {
		return nil, err
	}
	if group := ids.GroupID(dump.Header.Group); group != replica.Group {
		return nil, fmt.Errorf("the dump is of group %s", group)
	}
	dumped = dump.Header.State
	shardCount := len(dumped.Membership.GetAssignments()) - 1
	if replica.Group == ids.ControlGroup && shardCount != config.ShardCount {
		return nil, fmt.Errorf("the dumped cluster has %d shards, but the new one has %d",
			shardCount, config.ShardCount)
	}
	if replica.Rows, err = state.Stage(ctx, dump); err != nil {
		return nil, err
	}
	initial := replica.State
	initial.Index, initial.Configuration.Index = dumped.Index, dumped.Index
	if replica.Group == ids.ControlGroup && config.ControlStartTime != 0 {
		initial.Time = int64(config.ControlStartTime)
	}
	initial.Time = max(initial.Time, dumped.Time)
	initial.FeatureVersion = max(initial.FeatureVersion, dumped.FeatureVersion)
	if config.Amend == nil {
		return dumped, nil
	}
	return dumped, replica.Rows.Amend(func(transaction kv.Transaction) error {
		return config.Amend(replica.Group, transaction, clustertime.Time(initial.Time))
	})
}
