package deployment

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/eventpb"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// recordedEntry is one line of the log that testdata/record.sh writes.
type recordedEntry struct {
	replication.Entry
	Group ids.GroupID
	// StateHash is the result of hashStore after the entry.
	StateHash []byte
}

func hashStore(t *testing.T, store kv.Reader) []byte {
	hash := sha256.New()
	testcheck.RequireNoError(t, kv.ScanPrefix(store, nil, func(key, value []byte) error {
		_, err := fmt.Fprintf(hash, "%d %d %s%s", len(key), len(value), key, value)
		return err
	}))
	return hash.Sum(nil)[:8]
}

func (entry recordedEntry) decodeCommand(t *testing.T) proto.Message {
	var command proto.Message = &shardpb.Command{}
	encoded := entry.Command
	if entry.Group == ids.ControlGroup {
		command = map[control.Tag]proto.Message{
			control.TagCore:        &controlpb.Command{},
			control.TagAudit:       &auditpb.Command{},
			control.TagAccounting:  &ledgerpb.RecordInterval{},
			control.TagGC:          &gcpb.Cycle{},
			control.TagIncarnation: &restorepb.Command{},
			control.TagEvents:      &eventpb.Command{},
			control.TagSecurity:    &securitypb.Command{},
			control.TagRepair:      &repairpb.SchedulerState{},
		}[control.Tag(encoded[0])]
		encoded = encoded[1:]
	}
	testcheck.RequireNoError(t, proto.Unmarshal(encoded, command))
	return command
}

// During an upgrade, replicas of both releases apply the same entries.
func TestReleasedLogsProduceTheRecordedStates(t *testing.T) {
	t.Parallel()
	// journal/feature-versions.md describes the runs that recorded the logs without a script.
	for pattern, expectedGroupCount := range map[string]int{
		"version1/log":               3,
		"version1/mixed-cluster-log": 5,
		"version2/log":               3,
		"version2/scenarios/*":       80,
		"version3/log":               3,
		"version3/scenarios/*":       60,
		"version4/log":               3,
		"version4/scenarios/*":       101,
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			paths, err := filepath.Glob("testdata/" + pattern + ".jsonl.gz")
			testcheck.RequireNoError(t, err)
			groupCount := 0
			for _, path := range paths {
				t.Run(filepath.Base(path), func(t *testing.T) { groupCount += replayLog(t, path) })
			}
			if groupCount != expectedGroupCount {
				t.Errorf("%s has entries of %d groups, expected %d", pattern, groupCount, expectedGroupCount)
			}
		})
	}
}

func replayLog(t *testing.T, path string) (groupCount int) {
	file, err := os.Open(path)
	testcheck.RequireNoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	testcheck.RequireNoError(t, err)

	newStateMachine := coordinator.NewStateMachineFactory()
	machines := map[ids.GroupID]replication.StateMachine{}
	stores := map[ids.GroupID]*kv.Memory{}
	for decoder := json.NewDecoder(content); decoder.More(); {
		entry := recordedEntry{Entry: replication.Entry{FeatureVersion: feature.Version1}}
		testcheck.RequireNoError(t, decoder.Decode(&entry))
		if machines[entry.Group] == nil {
			machines[entry.Group] = newStateMachine(entry.Group)
			stores[entry.Group] = kv.NewMemory()
			testcheck.RequireNoError(t, machines[entry.Group].Load(stores[entry.Group]))
		}
		if !testing.Short() {
			// A replica that has just restarted or received a snapshot has only the store.
			reloadedStore := stores[entry.Group].Clone()
			reloadedMachine := coordinator.NewStateMachineFactory()(entry.Group)
			testcheck.RequireNoError(t, reloadedMachine.Load(reloadedStore))
			entry.requireRecordedState(t, "reloaded", reloadedMachine, reloadedStore)
		}
		entry.requireRecordedState(t, "running", machines[entry.Group], stores[entry.Group])
	}
	return len(machines)
}

// requireRecordedState applies entry to store.
func (entry recordedEntry) requireRecordedState(
	t *testing.T, machineName string, machine replication.StateMachine, store *kv.Memory,
) {
	applied := entry.Entry
	applied.Command = bytes.Clone(entry.Command)
	_, err := machine.Apply(store, applied)
	testcheck.RequireNoError(t, err)
	if actual := hashStore(t, store); !bytes.Equal(actual, entry.StateHash) {
		t.Fatalf("the %s machine's state hash after entry %d of group %s is %x, expected %x; the command is %T{%.1000[6]v}",
			machineName, entry.Index, entry.Group, actual, entry.StateHash, entry.decodeCommand(t))
	}
}

// A renamed message would count as new, and its commands would be refused during an upgrade.
func TestReleasedSchemaIsStillDefined(t *testing.T) {
	for version := feature.Version1; version < feature.Latest; version++ {
		checkSchemaIsDefined(t, version)
	}
}

func checkSchemaIsDefined(t *testing.T, version uint32) {
	schema := readRepositoryFile(t, fmt.Sprintf("internal/model/feature/version%d.txt", version))
	for line := range strings.Lines(schema) {
		words := strings.Fields(line)
		if words[0] == "setting" {
			overrides := map[string]string{words[1]: strings.Join(words[2:], " ")}
			testcheck.RequireNoError(t, settings.CheckOverrides(overrides, version))
			continue
		}
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(words[1]))
		testcheck.RequireNoError(t, err)
		for _, word := range words[2:] {
			number, err := strconv.Atoi(word)
			testcheck.RequireNoError(t, err)
			var isDefined bool
			switch parent := descriptor.(type) {
			case protoreflect.MessageDescriptor:
				isDefined = parent.Fields().ByNumber(protoreflect.FieldNumber(number)) != nil
			case protoreflect.EnumDescriptor:
				isDefined = parent.Values().ByNumber(protoreflect.EnumNumber(number)) != nil
			}
			if !isDefined {
				t.Errorf("%s %s lacks the released number %d", words[0], words[1], number)
			}
		}
	}
}
