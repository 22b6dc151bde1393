package control

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
)

func TestReplicaStopsUnlessItAppliesAnEntryAsItsPeersDo(t *testing.T) {
	encodeOverride := func(name, value string) []byte {
		encoded, err := EncodeCommand(TagCore, wrapOperation(newOverride(name, value)))
		testcheck.RequireNoError(t, err)
		return encoded
	}
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	for name, test := range map[string]struct {
		command []byte
		version uint32
		stops   bool
	}{
		"unknown module":                {[]byte{'?'}, feature.Latest, true},
		"unknown operation":             {append([]byte{byte(TagCore)}, unknownField...), feature.Latest, true},
		"unknown field":                 {append(encodeOverride("gc.paused", "true"), unknownField...), feature.Latest, true},
		"unknown setting":               {encodeOverride("no.such_setting", "1"), feature.Latest, true},
		"unknown value":                 {encodeOverride("gc.paused", "sometimes"), feature.Latest, true},
		"misspelt setting at version 1": {encodeOverride("no.such_setting", "1"), feature.Version1, false},
		"newer setting at version 1":    {encodeOverride(settings.RepairBackgroundThreshold.GetName(), "0"), feature.Version1, false},
	} {
		f := newFixture(t, 1)
		entry := replication.Entry{Time: f.group.GetTime(), FeatureVersion: test.version, Command: test.command}
		result, err := f.state.Apply(f.group.CloneStore(), entry)
		rejection, _ := result.(error)
		if (err != nil) != test.stops || errors.Is(rejection, rpcerror.ErrInvalidArgument) == test.stops {
			t.Errorf("%s: Apply returned %v and error %v, expected a stop: %t, or else a rejection",
				name, result, err, test.stops)
		}
	}
}
