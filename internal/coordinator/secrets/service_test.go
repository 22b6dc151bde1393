package secrets

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

func TestActivationIsRefusedIfItWouldCutOffAProcess(t *testing.T) {
	for expected, modify := range map[string]func(state *activationState, peer *pb.Installation){
		"needs feature version 4": func(state *activationState, _ *pb.Installation) { state.featureVersion = feature.Version3 },
		"b does not answer":       func(_ *activationState, peer *pb.Installation) { peer.Error = "timeout" },
		"b has generation 0":      func(_ *activationState, peer *pb.Installation) { peer.Generation = 0 },
		"different secrets":       func(_ *activationState, peer *pb.Installation) { peer.Digest = []byte{1} },
		"caller's certificate":    func(state *activationState, _ *pb.Installation) { state.callerGeneration = 0 },
		"worker/w":                func(state *activationState, _ *pb.Installation) { state.disconnectsOutdated = false },
		"no new secrets": func(state *activationState, peer *pb.Installation) {
			state.local.Generation = 0
			peer.Generation = 0
		},
		"<nil>": func(*activationState, *pb.Installation) {},
	} {
		local := &pb.Installation{Name: "a", Generation: 1}
		peer := &pb.Installation{Name: "b", Generation: 1, OutdatedPeers: []string{"worker/w"}}
		state := activationState{
			local: local, installations: []*pb.Installation{local, peer},
			featureVersion: feature.Version4, callerGeneration: 1, disconnectsOutdated: true,
		}
		modify(&state, peer)
		if actual := fmt.Sprint(state.checkActivation()); !strings.Contains(actual, expected) {
			t.Errorf("checkActivation returned %q, expected %q", actual, expected)
		}
	}
}
