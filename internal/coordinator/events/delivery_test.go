package events

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/fence"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	pb "github.com/nimbara/nimbara/proto/eventpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// newRestoredService returns the service of an unlocked cluster in incarnation, with a pending event for webhookURL.
func newRestoredService(t *testing.T, webhookURL string, incarnation *restorepb.Incarnation) *Service {
	core := control.NewState()
	service := &Service{Control: core, State: Register(core, auditstate.Register(core))}
	service.Group = replicationtest.NewGroup(ids.ControlGroup, core)
	proposeCommand := func(tag control.Tag, command proto.Message) {
		t.Helper()
		_, err := control.Propose(t.Context(), service.Group, tag, command)
		testcheck.RequireNoError(t, err)
	}
	proposeOperatorCommand := func(command *controlpb.OperatorCommand) {
		t.Helper()
		proposeCommand(control.TagCore, &controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
	}
	digest := control.DigestJoinSecret(nil)
	proposeOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{
		CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest},
	}})
	nodeID := ids.NodeID{1}
	proposeCommand(control.TagCore, &controlpb.Command{Operation: &controlpb.Command_JoinNode{
		JoinNode: &controlpb.JoinNode{
			NodeId: nodeID[:], TokenDigest: digest, Address: "127.0.0.1:1", ObservedIp: "127.0.0.1",
		},
	}})
	_, err := service.SetWebhook(t.Context(), &pb.Webhook{Url: webhookURL})
	testcheck.RequireNoError(t, err)
	proposeCommand(control.TagCore,
		&controlpb.Command{Operation: &controlpb.Command_RequestExit{RequestExit: &controlpb.RequestExit{Alias: 1}}})
	proposeCommand(control.TagCore, &controlpb.Command{Operation: &controlpb.Command_MarkExited{
		MarkExited: &controlpb.MarkExited{Alias: 1, MinScanEpoch: 1000},
	}})
	proposeCommand(control.TagIncarnation,
		&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}})
	return service
}

func TestRestorePostsToTheWebhookOnlyOnceItIsAccepted(t *testing.T) {
	const clusterID = 11
	for name, testCase := range map[string]struct {
		awaitsJoinToken, hasTrialMarker bool
		expectedRequestCount            int32
	}{
		"real restore":                        {expectedRequestCount: 1},
		"trial recognized by the command":     {awaitsJoinToken: true},
		"trial recognized by the coordinator": {hasTrialMarker: true},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			webhook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				requestCount.Add(1)
			}))
			defer webhook.Close()
			incarnation := &restorepb.Incarnation{Number: 7, AwaitsJoinToken: testCase.awaitsJoinToken}
			if !testCase.awaitsJoinToken {
				incarnation.UnconfirmedAddresses = []string{"member.test:7100"}
			}
			service := newRestoredService(t, webhook.URL, incarnation)
			dataDirectory := t.TempDir()
			if testCase.hasTrialMarker {
				markerPath := filepath.Join(dataDirectory, "TRIAL")
				testcheck.RequireNoError(t, os.WriteFile(markerPath, []byte(strconv.Itoa(clusterID)), 0o600))
			}
			restoreFence, err := fence.New(fence.Config{
				State:         service.Control,
				DataDirectory: dataDirectory,
				GetClusterID:  func() uint64 { return clusterID },
				ListMembers:   func() []replication.Member { return nil },
			})
			testcheck.RequireNoError(t, err)
			service.MayBeTrial = restoreFence.MayBeTrial

			testcheck.RequireNoError(t, service.deliverQueue(t.Context()))
			if actual := requestCount.Load(); actual != 0 {
				t.Fatalf("the webhook received %d requests before the verdict, expected 0", actual)
			}

			// The incarnation has no previous addresses, so the verdict needs no connection.
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				testcheck.RequireNoError(t, restoreFence.ProbePredecessors(ctx, slog.New(slog.DiscardHandler)))
			})
			testcheck.RequireNoError(t, service.deliverQueue(t.Context()))
			if actual := requestCount.Load(); actual != testCase.expectedRequestCount {
				t.Errorf("the webhook received %d requests after the verdict, expected %d",
					actual, testCase.expectedRequestCount)
			}
		})
	}
}
