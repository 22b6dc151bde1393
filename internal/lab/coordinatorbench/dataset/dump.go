package dataset

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// Dumper generates the dump of each group, in the format of a backup.
type Dumper struct {
	data     Dataset
	settings map[string]string
	// shards is indexed by object.
	shards []ids.ShardID
}

// NewDumper returns the dumper of a cluster that has data and settings.
func NewDumper(data Dataset, settings map[string]string) *Dumper {
	shards := make([]ids.ShardID, data.SegmentCount)
	mapRanges(data.SegmentCount, func(first, end int) struct{} {
		for objectIndex := first; objectIndex < end; objectIndex++ {
			shards[objectIndex] = data.LocateObject(objectIndex)
		}
		return struct{}{}
	})
	return &Dumper{data: data, settings: settings, shards: shards}
}

// OpenDump is replication.RestoreConfig.OpenDump. The rows are generated as they are read.
func (dumper *Dumper) OpenDump(group ids.GroupID) (io.ReadCloser, error) {
	state := &replicationpb.AppliedState{
		Index:          1,
		FeatureVersion: feature.Latest,
		Membership:     &replicationpb.Membership{},
	}
	for range dumper.data.ShardCount + 1 {
		state.Membership.Assignments = append(state.Membership.Assignments, &replicationpb.Assignment{})
	}
	var store kv.Reader
	if group == ids.ControlGroup {
		var err error
		if store, err = dumper.buildControlStore(); err != nil {
			return nil, err
		}
	} else {
		store = dumper.newShardRows(group.Shard())
	}
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(
			storage.WriteDump(writer, &replicationpb.SnapshotHeader{Group: uint32(group), State: state}, store),
		)
	}()
	return reader, nil
}

// buildControlStore applies the operator's commands to the control state machine.
func (dumper *Dumper) buildControlStore() (kv.Reader, error) {
	var commands []*controlpb.Command
	addOperatorCommand := func(command *controlpb.OperatorCommand) {
		commands = append(commands, &controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
	}
	addOperatorCommand(
		&controlpb.OperatorCommand{
			Operation: &controlpb.OperatorCommand_SetSettings{
				SetSettings: &controlpb.SetSettings{Overrides: dumper.settings},
			},
		},
	)
	for region := range RegionCount {
		addOperatorCommand(
			&controlpb.OperatorCommand{
				Operation: &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: &controlpb.CreateJoinToken{
					Digest: control.DigestJoinSecret(dumper.data.GetJoinSecret(region)),
					Region: fmt.Sprintf("region-%d", region),
				}},
			},
		)
	}
	for id := uint64(1); id <= uint64(dumper.data.AccountCount); id++ {
		name := fmt.Sprintf("customer-%d", id)
		addOperatorCommand(
			&controlpb.OperatorCommand{
				Operation: &controlpb.OperatorCommand_CreateAccount{
					CreateAccount: &controlpb.CreateAccount{Name: name},
				},
			},
		)
		addOperatorCommand(
			&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateKey{CreateKey: &controlpb.CreateKey{
				Id: GetAccessKey(ids.BucketID(id)), AccountName: name,
			}}},
		)
		commands = append(
			commands,
			&controlpb.Command{
				Operation: &controlpb.Command_CreateBucket{
					CreateBucket: &controlpb.CreateBucket{AccountId: id, Name: name},
				},
			},
		)
	}
	state, store := control.NewState(), kv.NewMemory()
	if err := state.Load(store); err != nil {
		return nil, err
	}
	for _, command := range commands {
		encoded, err := control.EncodeCommand(control.TagCore, command)
		if err != nil {
			return nil, err
		}
		result, err := state.Apply(
			store,
			replication.Entry{Index: 1, Time: dumper.data.StartTime, FeatureVersion: feature.Latest, Command: encoded},
		)
		rejection, _ := result.(error)
		if err = errors.Join(err, rejection); err != nil {
			return nil, fmt.Errorf("apply %v: %w", command, err)
		}
	}
	return store, nil
}

// shardRows is a kv.Reader that supports only the one complete scan of storage.WriteDump.
type shardRows struct {
	kv.Reader
	kv.Iterator

	generator *Generator
	shard     ids.ShardID
	// byName and byID are the shard's object indexes, in the order of the two tables.
	byName, byID []uint32
	key, value   []byte
	err          error
}

func (dumper *Dumper) newShardRows(shard ids.ShardID) *shardRows {
	rows := &shardRows{generator: NewGenerator(dumper.data), shard: shard}
	for objectIndex, objectShard := range dumper.shards {
		if objectShard == shard {
			rows.byID = append(rows.byID, uint32(objectIndex))
		}
	}
	bucketCount := uint32(dumper.data.AccountCount)
	rows.byName = slices.Clone(rows.byID)
	slices.SortFunc(rows.byName, func(left, right uint32) int {
		return cmp.Or(cmp.Compare(left%bucketCount, right%bucketCount), cmp.Compare(left, right))
	})
	return rows
}

func (rows *shardRows) NewIterator(_, _ []byte) (kv.Iterator, error) { return rows, nil }
func (rows *shardRows) First() bool                                  { return rows.Next() }
func (rows *shardRows) Key() []byte                                  { return rows.key }
func (rows *shardRows) Value() []byte                                { return rows.value }
func (rows *shardRows) Close() error                                 { return rows.err }

func (rows *shardRows) Next() bool {
	data := rows.generator.data
	switch {
	case len(rows.byName) > 0:
		objectIndex := int(rows.byName[0])
		rows.byName = rows.byName[1:]
		bucket, key := data.GetObjectName(objectIndex)
		content := data.GetContent(rows.shard, objectIndex)
		rows.key, rows.value, rows.err = metadata.EncodeObjectRow(bucket, key, data.newObject(content), content.ID)
	case len(rows.byID) > 0:
		objectIndex := int(rows.byID[0])
		rows.byID = rows.byID[1:]
		content := data.GetContent(rows.shard, objectIndex)
		rows.key = metadata.EncodeSegmentKey(content.ID)
		rows.value, rows.err = rows.generator.encodeRecord(content, objectIndex)
	default:
		return false
	}
	return rows.err == nil
}
