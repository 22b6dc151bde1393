package storagenode

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestExpiredConnectionsSpreadOverAllCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := coordinatorClient{member: &member{clientTLS: &tls.Config{MinVersion: tls.VersionTLS13}}}
		defer client.closeConnection()
		current := &session{}
		current.CoordinatorAddresses = []string{"127.0.0.1:1", "127.0.0.1:2"}
		listUsedAddresses := func(interval time.Duration) map[string]bool {
			used := map[string]bool{}
			for range 64 {
				// The call sends nothing, so no connection is dialed.
				testcheck.RequireNoError(
					t,
					client.callAny(
						t.Context(),
						current,
						time.Second,
						func(context.Context, nodepb.NodeServiceClient) error {
							return nil
						},
					),
				)
				used[client.address] = true
				time.Sleep(interval)
			}
			return used
		}
		if used := listUsedAddresses(10 * time.Second); len(used) != 1 {
			t.Errorf("calls within the shortest lifetime used %v, expected one coordinator", used)
		}
		if used := listUsedAddresses(2 * meanConnectionLifetime); len(used) != 2 {
			t.Errorf("calls beyond the longest lifetime used %v, expected both coordinators", used)
		}
	})
}

func TestExpiredConnectionCostsAtMostOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, reachableAddress = time.Second, "127.0.0.1:1"
		client := coordinatorClient{member: &member{clientTLS: &tls.Config{MinVersion: tls.VersionTLS13}}}
		defer client.closeConnection()
		current := &session{
			CoordinatorAddresses: []string{
				reachableAddress,
				"127.0.0.1:2",
				"127.0.0.1:3",
				"127.0.0.1:4",
				"127.0.0.1:5",
			},
		}
		for round := range 64 {
			startedAt := time.Now()
			// The call sends nothing, so no connection is dialed.
			testcheck.RequireNoError(
				t,
				client.runAttempts(t.Context(), current, attemptPolicy{timeout: timeout}, newCallAnsweredBy(reachableAddress)),
			)
			if elapsed := time.Since(startedAt); round > 0 && elapsed > timeout {
				t.Fatalf("call %d took %s, expected at most %s", round, elapsed, timeout)
			}
			time.Sleep(2 * meanConnectionLifetime)
		}
	})
}

// newCallAnsweredBy returns a call that sends nothing, and times out at every coordinator except address.
func newCallAnsweredBy(address string) connectionCall {
	return func(ctx context.Context, connection *callstream.SerialClient) error {
		if connection.Target() != "passthrough:///"+address {
			<-ctx.Done()
		}
		return ctx.Err()
	}
}

func TestHeartbeatPassesSixFrozenCoordinatorsWithinHalfOfTheOfflineTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offlineTimeout = 30 * time.Second
		const heartbeatInterval = offlineTimeout / 5
		client := coordinatorClient{member: &member{clientTLS: &tls.Config{MinVersion: tls.VersionTLS13}}}
		defer client.closeConnection()
		current := &session{}
		for port := range 7 {
			current.CoordinatorAddresses = append(current.CoordinatorAddresses, fmt.Sprint("127.0.0.1:", 1+port))
		}
		for round := range 70 {
			liveAddress := current.CoordinatorAddresses[round%len(current.CoordinatorAddresses)]
			startedAt := time.Now()
			err := client.runAttempts(t.Context(), current, newHeartbeatPolicy(offlineTimeout), newCallAnsweredBy(liveAddress))
			testcheck.RequireNoError(t, err)
			if idleTime := heartbeatInterval + time.Since(startedAt); idleTime >= offlineTimeout/2 {
				t.Fatalf("heartbeat %d followed the previous one after %s, expected under %s", round, idleTime, offlineTimeout/2)
			}
			if client.address != liveAddress {
				t.Fatalf("the client keeps a connection to %s, expected %s", client.address, liveAddress)
			}
		}
	})
}

func TestHedgedCallAcceptsASlowCoordinatorAndKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := newHeartbeatPolicy(30 * time.Second)
		client := coordinatorClient{member: &member{clientTLS: &tls.Config{MinVersion: tls.VersionTLS13}}}
		defer client.closeConnection()
		current := &session{CoordinatorAddresses: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}}
		callSlowly := func(ctx context.Context, _ *callstream.SerialClient) error {
			return poll.SleepFor(ctx, policy.timeout-time.Millisecond)
		}
		testcheck.RequireNoError(t, client.runAttempts(t.Context(), current, policy, callSlowly))
		firstConnection := client.connection
		testcheck.RequireNoError(t, client.runAttempts(t.Context(), current, policy, callSlowly))
		if client.connection != firstConnection {
			t.Error("the client has replaced the connection that answered first, expected it to be kept")
		}
	})
}

func TestOnlyANewTokenAddsCoordinatorAddresses(t *testing.T) {
	node := &member{config: Config{JoinToken: "first"}}
	node.token.CoordinatorAddresses = []string{"127.0.0.1:1"}
	current := &session{CoordinatorAddresses: []string{"127.0.0.1:2"}, ReplacedTokenDigest: node.getTokenDigest()}
	if addresses := node.listCoordinators(current); len(addresses) != 1 {
		t.Errorf("the addresses are %v, expected no former coordinator", addresses)
	}
	node.config.JoinToken = "second"
	if addresses := node.listCoordinators(current); len(addresses) != 2 {
		t.Errorf("the addresses are %v, expected also that of the new token", addresses)
	}
}

func TestReplyOfAnOldCoordinatorDoesNotReplaceANewToken(t *testing.T) {
	oldAddresses := []string{"127.0.0.1:1"}
	node := &member{config: Config{JoinToken: "new"}}
	node.token.CoordinatorAddresses = []string{"127.0.0.1:2", "127.0.0.1:3"}
	for _, test := range []struct {
		replacedTokenDigest string
		memberAddresses     []string
		isExpected          bool
	}{
		{"old", oldAddresses, false},
		{"old", []string{"127.0.0.1:3", "127.0.0.1:4"}, true},
		{node.getTokenDigest(), oldAddresses, true},
	} {
		current := &session{ReplacedTokenDigest: test.replacedTokenDigest}
		if actual := node.isTokenReplaced(current, test.memberAddresses); actual != test.isExpected {
			t.Errorf("isTokenReplaced is %t for %+v, expected %t", actual, test, test.isExpected)
		}
	}
}

func TestChangedTokenIsTriedFirstAlsoAfterAReplyOfAnOldCoordinator(t *testing.T) {
	const oldAddress, tokenAddress = "127.0.0.1:1", "127.0.0.1:2"
	node := &member{config: Config{JoinToken: "new"}}
	node.token.CoordinatorAddresses = []string{tokenAddress}
	reply := &nodepb.HeartbeatResponse{
		CoordinatorAddresses: []string{oldAddress}, OrderKeys: []*nodepb.OrderKey{{Key: make([]byte, len(order.Key{}))}},
	}
	for replacedTokenDigest, expected := range map[string][]string{
		"old": {tokenAddress, oldAddress}, "": {oldAddress, tokenAddress}, node.getTokenDigest(): {oldAddress},
	} {
		current, err := (&session{ReplacedTokenDigest: replacedTokenDigest}).applyReply(reply)
		testcheck.RequireNoError(t, err)
		if actual := node.listCoordinators(current); !slices.Equal(actual, expected) {
			t.Errorf("with ReplacedTokenDigest %q the order is %v, expected %v", replacedTokenDigest, actual, expected)
		}
	}
}

func TestNodeLeavesACoordinatorThatKeepsRejectingItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 36 * time.Second
		client := coordinatorClient{member: &member{clientTLS: &tls.Config{MinVersion: tls.VersionTLS13}}}
		defer client.closeConnection()
		current := &session{CoordinatorAddresses: []string{"127.0.0.1:1", "127.0.0.1:2"}}
		callRejected := func(delay time.Duration) string {
			time.Sleep(delay)
			// The call sends nothing, so no connection is dialed.
			testcheck.RequireNoError(t, client.runAttempts(t.Context(), current, attemptPolicy{timeout: time.Second},
				func(context.Context, *callstream.SerialClient) error { return nil }))
			client.recordVerdict(true, timeout)
			return client.address
		}
		address := callRejected(0)
		for round := range 20 {
			if callRejected(timeout) != address || callRejected(time.Second) != address {
				t.Fatalf("round %d: the client has left %s, expected it to stay for %s", round, address, timeout)
			}
			nextAddress := callRejected(0)
			if nextAddress == address {
				t.Fatalf("round %d: the client stays with %s, expected the other coordinator", round, address)
			}
			address = nextAddress
		}
	})
}

func TestOwnersCallEndsSoonAfterOneTimeoutWhileNoCoordinatorAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &session{}
		for port := range 9 {
			current.CoordinatorAddresses = append(current.CoordinatorAddresses, fmt.Sprint("127.0.0.1:", port+1))
		}
		startedAt := time.Now()
		// The call sends nothing, so no connection is dialed.
		_, err := callHedged(t.Context(), &member{clientTLS: &tls.Config{MinVersion: tls.VersionTLS13}}, current, statusTimeout,
			func(ctx context.Context, _ nodepb.NodeServiceClient) (*nodepb.GetStatusResponse, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		if elapsed := time.Since(startedAt); err == nil || elapsed >= networkStatusTimeout {
			t.Errorf("the call returned %v after %s, expected an error within %s", err, elapsed, networkStatusTimeout)
		}
	})
}
