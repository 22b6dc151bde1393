package controlapi

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// gatewayReportTimeout exceeds two self-tests in which every check times out.
	gatewayReportTimeout = 25 * time.Second
	// gatewayRetention is how long a gateway that has stopped reporting is listed.
	gatewayRetention = 10 * time.Minute
)

// gatewayIdentity distinguishes gateways that share a certificate.
type gatewayIdentity struct{ name, sourceHost, metricsAddress string }

type gatewayReport struct {
	problem    string
	receivedAt time.Time
}

// gatewayService keeps the last self-test of each gateway.
type gatewayService struct {
	controlpb.UnimplementedGatewaysServer
	controlpb.UnimplementedGatewayAdminServer
	replica *replica

	mutex         sync.Mutex
	reports       map[gatewayIdentity]gatewayReport
	termStartedAt time.Time
}

func newGatewayService(replica *replica) *gatewayService {
	return &gatewayService{replica: replica, reports: make(map[gatewayIdentity]gatewayReport)}
}

func identifyGateway(ctx context.Context, metricsListen string) gatewayIdentity {
	identity := gatewayIdentity{name: peerauth.GetPeer(ctx).Name, metricsAddress: metricsListen}
	if source, found := peer.FromContext(ctx); found {
		identity.sourceHost, _, _ = net.SplitHostPort(source.Addr.String())
	}
	host, port, err := net.SplitHostPort(metricsListen)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		identity.metricsAddress = net.JoinHostPort(identity.sourceHost, port)
	}
	return identity
}

func (service *gatewayService) ReportSelfTest(ctx context.Context, request *controlpb.ReportSelfTestRequest,
) (*controlpb.GatewayList, error) {
	if err := service.replica.group.CheckLeader(); err != nil {
		return nil, err
	}
	identity := identifyGateway(ctx, request.MetricsListen)
	service.mutex.Lock()
	defer service.mutex.Unlock()
	delete(service.reports, identity)
	otherGateways := service.listReports()
	if !request.IsStopping {
		service.reports[identity] = gatewayReport{problem: request.Problem, receivedAt: time.Now()}
	}
	return otherGateways, nil
}

func (service *gatewayService) ListGateways(context.Context, *controlpb.ListGatewaysRequest,
) (*controlpb.GatewayList, error) {
	if err := service.replica.group.CheckLeader(); err != nil {
		return nil, err
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	return service.listReports(), nil
}

// forgetAfterTerm waits for ctx, the context of a leadership. Later reports go to another coordinator.
func (service *gatewayService) forgetAfterTerm(ctx context.Context) {
	service.mutex.Lock()
	service.termStartedAt = time.Now()
	service.mutex.Unlock()
	<-ctx.Done()
	service.mutex.Lock()
	defer service.mutex.Unlock()
	clear(service.reports)
}

// listReports is called with mutex held. It also deletes the expired reports.
func (service *gatewayService) listReports() *controlpb.GatewayList {
	list := &controlpb.GatewayList{WallUnixNanos: service.replica.group.GetWallTime().UnixNano()}
	list.IsIncomplete = time.Since(service.termStartedAt) < gatewayReportTimeout
	for identity, report := range service.reports {
		age := time.Since(report.receivedAt)
		if age > gatewayRetention {
			delete(service.reports, identity)
			continue
		}
		if age > gatewayReportTimeout {
			report.problem = fmt.Sprintf("it has not reported for %s", age.Round(time.Second))
		}
		list.Gateways = append(
			list.Gateways,
			&controlpb.GatewayStatus{
				Name:           identity.name,
				MetricsAddress: identity.metricsAddress,
				Problem:        report.problem,
			},
		)
	}
	slices.SortFunc(list.Gateways, func(left, right *controlpb.GatewayStatus) int {
		return cmp.Compare(left.Name, right.Name)
	})
	return list
}
