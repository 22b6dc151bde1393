package feature_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type failureReporter interface {
	Fatalf(format string, arguments ...any)
}

// compareWithCheckCommand uses CheckCommand as the reference.
func compareWithCheckCommand(t failureReporter, command proto.Message, encoded []byte) {
	if proto.Unmarshal(encoded, command) != nil {
		return
	}
	for version := feature.Version1; version <= feature.Latest; version++ {
		err := feature.CheckCommand(command, version)
		if err != nil && feature.IsEncodingSupported(command.ProtoReflect().Descriptor(), encoded, version) {
			t.Fatalf("encoding %x is supported at version %d, expected %v", encoded, version, err)
		}
	}
}

// drawEncoding returns mostly fields of descriptor, with some unknown numbers, enum values and wrong wire types.
func drawEncoding(t *rapid.T, descriptor protoreflect.MessageDescriptor, depth int) (encoded []byte) {
	fields := descriptor.Fields()
	if fields.Len() == 0 || depth == 0 {
		return nil
	}
	for range rapid.IntRange(1, 2).Draw(t, "fieldCount") {
		field := fields.Get(rapid.IntRange(0, fields.Len()-1).Draw(t, "field"))
		number := field.Number()
		wireType := feature.GetWireType(field)
		switch rapid.IntRange(0, 30).Draw(t, "defect") {
		case 29:
			number += 20
		case 30:
			wireType = protowire.Fixed32Type
		}
		encoded = protowire.AppendTag(encoded, number, wireType)
		switch {
		case wireType == protowire.VarintType:
			encoded = protowire.AppendVarint(encoded, rapid.Uint64Range(0, 8).Draw(t, "value"))
		case wireType == protowire.Fixed32Type:
			encoded = protowire.AppendFixed32(encoded, 1)
		case wireType == protowire.Fixed64Type:
			encoded = protowire.AppendFixed64(encoded, 1)
		case field.Message() != nil:
			encoded = protowire.AppendBytes(encoded, drawEncoding(t, field.Message(), depth-1))
		default:
			encoded = protowire.AppendString(encoded, "12345678")
		}
	}
	return encoded
}

func TestSupportedEncodingPassesCheckCommand(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			for _, command := range []proto.Message{&shardpb.Command{}, &controlpb.Command{}} {
				compareWithCheckCommand(t, command, drawEncoding(t, command.ProtoReflect().Descriptor(), 5))
			}
		}
	})
}

func encodeUploadCommit(t testing.TB) []byte {
	encoded, err := proto.Marshal(&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{
		Key: "key", BucketId: 1, Deadline: 1, Operation: &shardpb.Mutation_CommitObject{CommitObject: &shardpb.CommitObject{
			Content:    &shardpb.NewContent{Record: []byte("record")},
			Attributes: &metadatapb.Attributes{},
		}},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestUploadCommitNeedsNoReflection(t *testing.T) {
	if !feature.IsEncodingSupported((&shardpb.Command{}).ProtoReflect().Descriptor(), encodeUploadCommit(t), feature.Latest) {
		t.Error("the encoding of an upload's commit is not supported, expected it to be")
	}
}

func FuzzEncodedCommand(f *testing.F) {
	f.Add(encodeUploadCommit(f))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		feature.IsEncodingSupported((&shardpb.Command{}).ProtoReflect().Descriptor(), encoded, feature.Latest) // It must not panic.
		compareWithCheckCommand(t, &shardpb.Command{}, encoded)
	})
}
