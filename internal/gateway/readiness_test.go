package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestGatewayWithoutNodesIsReadyOnlyIfNoOtherServes(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, map[string]string{"node.offline_timeout": "10m"})
	var hasNoRoute atomic.Bool
	var readiness atomic.Pointer[error]
	readiness.Store(new(errors.New("no result")))
	gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		config.MetricsListen = ""
		config.OnReadiness = func(err error) { readiness.Store(&err) }
		config.SelfTestDialer = &net.Dialer{Control: func(string, string, syscall.RawConn) error {
			if hasNoRoute.Load() {
				return syscall.EHOSTUNREACH
			}
			return nil
		}}
	})
	waitForReadiness := func(expectedText string) {
		t.Helper()
		devtest.WaitUntil(t, func(context.Context) error {
			if text := fmt.Sprint(*readiness.Load()); !strings.Contains(text, expectedText) {
				return fmt.Errorf("readiness error is %s, expected %s", text, expectedText)
			}
			return nil
		})
	}
	const problem, noProblem = "it reaches 0 of 32 sampled nodes", "<nil>"
	waitForAlerts := func(expectedCount int) {
		t.Helper()
		cluster.WaitForStatus(t, fmt.Sprint(expectedCount, " gateway alerts"), func(status admin.Status) bool {
			return strings.Count(fmt.Sprint(status.Alerts), "gateway gateway-0 cannot serve: "+problem) == expectedCount
		})
	}
	waitForReadiness(noProblem)
	hasNoRoute.Store(true)
	waitForReadiness(problem)
	waitForAlerts(1)

	nodes, err := cluster.ListNames(func(process devcluster.Process) bool {
		return process.Role == devcluster.RoleNode
	})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Kill(nodes...))
	waitForAlerts(2)
	waitForReadiness(noProblem)
	gateways, err := cluster.ListProcesses(devcluster.RoleGateway)
	testcheck.RequireNoError(t, err)
	_, err = gateways[0].FetchPage(t.Context(), "/ready")
	testcheck.RequireNoError(t, err)
}

func TestSelfTestFailsWhileTooFewNodesAreOnline(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(30)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, nil)
	testcheck.RequireNoError(t, cluster.Kill("node-0", "node-1"))
	cluster.WaitForStatus(t, "the alert no_gateway", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool { return alert.Name == "no_gateway" })
	})
}

func TestGatewayReportsItsInvalidRoleCertificate(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, nil)
	testcheck.RequireNoError(t, cluster.Kill("gateway-0"))
	var results sync.Map
	recordResults := func(config *gateway.Config) {
		config.MetricsListen = ""
		config.OnReadiness = func(err error) { results.Store(fmt.Sprint(err), true) }
	}
	waitForResult := func(expectedText string) {
		t.Helper()
		devtest.WaitUntil(t, func(context.Context) error {
			for text := range results.Range {
				if strings.Contains(text.(string), expectedText) {
					return nil
				}
			}
			return fmt.Errorf("no readiness result contains %q", expectedText)
		})
	}
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	issued, err := pki.IssueCertificate(authority, pki.RoleGateway, "old", time.Now().Add(-2*pki.CertificateLifetime))
	testcheck.RequireNoError(t, err)
	expired, err := issued.Parse()
	testcheck.RequireNoError(t, err)
	gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		recordResults(config)
		config.Client.Certificate = &expired
	})

	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", recordResults))
	waitForResult("<nil>")
	cluster.Run(t, "nimbara", "admin", "certificate", "revoke", "--role", "gateway", "--name", "gateway-0")
	checkErrorCode(t, f.tryPut(t, "object", nil), "ServiceUnavailable")
	waitForResult("is revoked")
	waitForResult("its role certificate expired at")
}
