package feature

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func newSeal(seal *shardpb.SetSeal) *shardpb.Command {
	return &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: seal}}
}

func TestCommandNeedsTheVersionOfItsNewestField(t *testing.T) {
	withUnknownField := &shardpb.SetSeal{BucketId: 1}
	withUnknownField.ProtoReflect().SetUnknown(
		protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1),
	)
	const never = Latest + 1
	for name, test := range map[string]struct {
		command      *shardpb.Command
		firstVersion uint32
	}{
		"released command":     {newSeal(&shardpb.SetSeal{BucketId: 1, Action: shardpb.SetSeal_ACTION_PURGE}), Version1},
		"new command":          {&shardpb.Command{Command: &shardpb.Command_RemoveBucket{RemoveBucket: &shardpb.RemoveBucket{}}}, Version2},
		"unknown nested field": {newSeal(withUnknownField), never},
		"unknown enum value":   {newSeal(&shardpb.SetSeal{Action: 99}), never},
	} {
		for version := Version1; version <= Latest; version++ {
			err := CheckCommand(test.command, version)
			if errors.Is(err, ErrUnsupported) != (version < test.firstVersion) {
				t.Errorf("%s: CheckCommand returned %v at version %d, expected support from %d",
					name, err, version, test.firstVersion)
			}
		}
		encoded, err := proto.Marshal(test.command)
		testcheck.RequireNoError(t, err)
		if err := DecodeCommand(encoded, &shardpb.Command{}, Latest); (err != nil) != (test.firstVersion == never) {
			t.Errorf("%s: DecodeCommand returned %v, expected support from version %d", name, err, test.firstVersion)
		}
	}
}

func TestVersion1EntryIsDecodedAsItsReleaseWould(t *testing.T) {
	encoded, err := proto.Marshal(
		&shardpb.Command{Command: &shardpb.Command_RemoveBucket{RemoveBucket: &shardpb.RemoveBucket{BucketId: 1}}},
	)
	testcheck.RequireNoError(t, err)
	decoded := &shardpb.Command{}
	testcheck.RequireNoError(t, DecodeCommand(encoded, decoded, Version1))
	if decoded.Command != nil || !bytes.Equal(decoded.ProtoReflect().GetUnknown(), encoded) {
		t.Errorf("the command is %v, expected only the unknown field %x", decoded, encoded)
	}
}

func TestCallerVersionFollowsTheUserAgent(t *testing.T) {
	for userAgent, expected := range map[string]uint32{"grpc-go/1.80.0": Version1, GetUserAgent() + " grpc-go/1.80.0": Latest} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", userAgent))
		if actual := GetCallerVersion(ctx); actual != expected {
			t.Errorf("the version of %q is %d, expected %d", userAgent, actual, expected)
		}
	}
}

func BenchmarkCheckCommand(b *testing.B) {
	commit := &shardpb.CommitObject{Content: &shardpb.NewContent{Record: make([]byte, 500)}, Etag: "etag"}
	command := &shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{
		Id: make([]byte, 16), Deadline: 1, BucketId: 1, Key: "key", WallUnixNanos: 1,
		Operation: &shardpb.Mutation_CommitObject{CommitObject: commit},
	}}}
	for b.Loop() {
		if err := CheckCommand(command, Latest); err != nil {
			b.Fatal(err)
		}
	}
}
