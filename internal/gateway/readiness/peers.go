package readiness

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// peerTransport uses no proxy, follows no redirect and keeps no connection.
var peerTransport = &http.Transport{DisableKeepAlives: true}

// mergePeers keeps the known state of the peers that have yet to report to a new control leader.
func mergePeers(known []*controlpb.GatewayStatus, list *controlpb.GatewayList) []*controlpb.GatewayStatus {
	if !list.IsIncomplete {
		return list.Gateways
	}
	unreported := slices.DeleteFunc(slices.Clone(known), func(peer *controlpb.GatewayStatus) bool {
		return slices.ContainsFunc(list.Gateways, func(listed *controlpb.GatewayStatus) bool {
			return listed.Name == peer.Name && listed.MetricsAddress == peer.MetricsAddress
		})
	})
	return append(unreported, list.Gateways...)
}

// findPeerState uses the control leader's list. Without the leader, it asks the last known peers.
func (monitor *monitor) findPeerState(ctx context.Context) peerState {
	canServe := func(peer *controlpb.GatewayStatus) bool { return peer.Problem == "" }
	switch {
	case !monitor.hasReported:
		return peersUnknown
	case monitor.reportError != nil && len(monitor.peers) > 0:
		return queryPeers(ctx, monitor.peers)
	case slices.ContainsFunc(monitor.peers, canServe):
		return peerServes
	default:
		return noPeerServes
	}
}

func queryPeers(ctx context.Context, peers []*controlpb.GatewayStatus) peerState {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	states := make([]peerState, len(peers))
	var queries sync.WaitGroup
	for index, peer := range peers {
		queries.Go(func() { states[index] = queryPeer(ctx, peer.MetricsAddress) })
	}
	queries.Wait()
	for _, state := range []peerState{peerServes, noPeerServes} {
		if slices.Contains(states, state) {
			return state
		}
	}
	return peersUnreachable
}

// queryPeer reads the peer's metrics, because its /ready also succeeds during a shared fault.
func queryPeer(ctx context.Context, metricsAddress string) peerState {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+metricsAddress+"/metrics", nil)
	if err != nil {
		return peersUnreachable
	}
	response, err := peerTransport.RoundTrip(request)
	if err != nil {
		return peersUnreachable
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if lines.Text() == canServeMetric+" 1" {
			return peerServes
		}
	}
	return noPeerServes
}
