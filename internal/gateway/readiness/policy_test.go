package readiness

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestStateChangesOnlyAfterConsecutiveResults(t *testing.T) {
	// F is a failure and P a pass.
	const results, expectedStates = "FPFPFFPPPPFPPPPP", "FPPPPFFFFFFFFFFP"
	resultErrors := map[rune]error{'F': errors.New("failure")}
	var history testHistory
	for index, result := range results {
		history.recordResult(resultErrors[result])
		if (history.problem != nil) != (expectedStates[index] == 'F') {
			t.Errorf("problem after %s is %v, expected state %c",
				results[:index+1], history.problem, expectedStates[index])
		}
	}
}

func TestGatewayWithoutCoordinatorsAsksItsPeers(t *testing.T) {
	startPeer := func(canServe int) *controlpb.GatewayStatus {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(response, "other 1\n%s %d\n", canServeMetric, canServe)
		}))
		t.Cleanup(server.Close)
		return &controlpb.GatewayStatus{MetricsAddress: server.Listener.Addr().String()}
	}
	type peers = []*controlpb.GatewayStatus
	for name, test := range map[string]struct {
		peers                      peers
		reachesNodes, expectsReady bool
	}{
		"one peer serves":   {peers{startPeer(0), startPeer(1)}, true, false},
		"every peer fails":  {peers{startPeer(0), {}}, false, true},
		"only gateway":      {nil, false, true},
		"only nodes answer": {peers{{}}, true, true},
		"nothing answers":   {peers{{}}, false, false},
	} {
		monitor := monitor{hasReported: true, reportError: rpcerror.ErrUnavailable, peers: test.peers}
		isReady := isFaultShared(monitor.findPeerState(t.Context()), test.reachesNodes)
		if isReady != test.expectsReady {
			t.Errorf("%s: readiness is %t, expected %t", name, isReady, test.expectsReady)
		}
	}
}

func TestLocalProblemsAreNamed(t *testing.T) {
	for expectedText, monitor := range map[string]monitor{
		"refuse":      {reportError: rpcerror.ErrPermissionDenied},
		"clock":       {clockOffset: -time.Hour},
		"certificate": {Config: Config{Certificate: &x509.Certificate{}}},
		"reads":       {Config: Config{IsIsolated: func() bool { return true }}},
	} {
		if err := monitor.checkLocalState(time.Now()); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("checkLocalState returned %v, expected an error with %q", err, expectedText)
		}
	}
}

func TestNewLeaderDoesNotHideAServingPeer(t *testing.T) {
	serving := []*controlpb.GatewayStatus{{Name: "peer"}}
	failing := []*controlpb.GatewayStatus{{Name: "peer", Problem: "no route"}}
	for name, test := range map[string]struct {
		list     *controlpb.GatewayList
		expected peerState
	}{
		"the peer has yet to report": {&controlpb.GatewayList{IsIncomplete: true}, peerServes},
		"the peer reports a problem": {&controlpb.GatewayList{IsIncomplete: true, Gateways: failing}, noPeerServes},
		"the peer never reports":     {&controlpb.GatewayList{}, noPeerServes},
	} {
		monitor := monitor{hasReported: true, peers: mergePeers(serving, test.list)}
		if state := monitor.findPeerState(t.Context()); state != test.expected {
			t.Errorf("%s: the peer state is %v, expected %v", name, state, test.expected)
		}
	}
}
