package controlapi_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// fakeNetwork has one DNS name and one node, and opens no connection.
type fakeNetwork struct {
	mutex              sync.Mutex
	recordedIP, nodeIP netip.Addr
}

func (network *fakeNetwork) setAddresses(recordedIP, nodeIP string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.recordedIP, network.nodeIP = netip.MustParseAddr(recordedIP), netip.MustParseAddr(nodeIP)
}

func (network *fakeNetwork) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return []netip.Addr{network.recordedIP}, nil
}

func (network *fakeNetwork) dial(_ context.Context, _ ids.NodeID, address string, allowPrivate bool) error {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	host, _, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	if err != nil {
		ip = network.recordedIP
	}
	if err := dialback.CheckIP(ip, allowPrivate); err != nil || ip == network.nodeIP {
		return err
	}
	return errors.New("connection refused")
}

func TestFleetTableHasOnlyVerifiedAddressesOfAHostName(t *testing.T) {
	const advertised = "node.test:7777"
	network := &fakeNetwork{}
	network.setAddresses("203.0.113.1", "203.0.113.1")
	f := newFixture(t, controltest.Options{Dial: network.dial, Resolver: network})
	expectError(
		t, "SetSettings", f.operator.SetSettings(t.Context(), map[string]string{"node.offline_timeout": "1s"}), nil,
	)
	node := f.newNode()
	request := f.newJoinRequest(f.startListener(node))
	request.Address = advertised
	controltest.Must(node.Join(t.Context(), request))
	getPublishedAddress := func() string {
		view, _ := f.Leader.State.GetView()
		return view.Nodes.GetNode(1).Address
	}
	sendHeartbeat := func() string {
		response, _ := node.sendRequest(t, &nodepb.HeartbeatRequest{Address: advertised, InstanceId: 1, FreeBytes: 1 << 40})
		return response.GetAddressError()
	}
	if address := getPublishedAddress(); address != "203.0.113.1:7777" {
		t.Fatalf("address after the join is %s, expected 203.0.113.1:7777", address)
	}

	network.setAddresses("127.0.0.1", "127.0.0.1")
	testcheck.WaitUntil(t, "the node is told of the refusal", func() bool {
		return strings.Contains(sendHeartbeat(), "private or loopback")
	})
	if address := getPublishedAddress(); address != "203.0.113.1:7777" {
		t.Fatalf("address after a loopback DNS record is %s, expected 203.0.113.1:7777", address)
	}

	network.setAddresses("203.0.113.2", "203.0.113.2")
	testcheck.WaitUntil(t, "the new DNS record is published", func() bool {
		return sendHeartbeat() == "" && getPublishedAddress() == "203.0.113.2:7777"
	})
	if record := f.Leader.State.GetNode(1); record.AddressVersion != 2 || record.AdvertisedAddress != advertised {
		t.Fatalf("record is %v, expected address version 2 and the advertised address %s", record, advertised)
	}
}

// twoAddressResolver resolves every name to the same two IP addresses.
type twoAddressResolver struct{}

func (twoAddressResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return []netip.Addr{netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("203.0.113.2")}, nil
}

func TestUnreachableNodeMovesToAnotherAddressOfItsHostName(t *testing.T) {
	const advertised = "node.test:7777"
	network := &fakeNetwork{}
	network.setAddresses("203.0.113.1", "203.0.113.1")
	options := controltest.Options{Dial: network.dial, Resolver: twoAddressResolver{}}
	options.NodeHooks.AnswersNoAudit = func(ids.NodeAlias) bool { return true }
	f := newFixture(t, options)
	f.allowLoopbackNodes("1s")
	node := f.newNode()
	request := f.newJoinRequest(f.startListener(node))
	request.Address = advertised
	controltest.Must(node.Join(t.Context(), request))

	network.setAddresses("203.0.113.1", "203.0.113.2")
	testcheck.WaitUntil(t, "the second address is recorded", func() bool {
		time.Sleep(heartbeatSpacing)
		response, err := node.Heartbeat(t.Context(), &nodepb.HeartbeatRequest{Address: advertised, InstanceId: 1})
		return err == nil && response.AddressError == "" && f.Leader.State.GetNode(1).Address == "203.0.113.2:7777"
	})
}

func TestAddressNoticeFollowsAChangedDNSRecord(t *testing.T) {
	network := &fakeNetwork{}
	network.setAddresses("127.0.0.2", "127.0.0.2")
	f := newFixture(t, controltest.Options{
		Dial: network.dial, Resolver: network,
		GetCoordinatorAddresses: func() []string { return []string{"coordinator.test:7100"} },
	})
	f.allowLoopbackNodes("1s")
	node := f.newNode()
	listener := f.startListener(node)
	request := f.newJoinRequest(listener)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	request.Address = net.JoinHostPort("node.test", port)
	controltest.Must(node.Join(t.Context(), request))

	network.setAddresses("127.0.0.1", "127.0.0.1") // The fake dialer never connects to the listener there.
	coordinators := f.NewRouter(pki.RoleAdmin)
	testcheck.WaitUntil(t, "a notice reaches the new address", func() bool {
		_, err := router.CallMethod(t.Context(), coordinators, ids.ControlGroup,
			adminpb.NewAdminClient, adminpb.AdminClient.AnnounceAddresses, &adminpb.AnnounceAddressesRequest{})
		return err == nil && listener.handshakeCount.Load() > 0
	})
}
