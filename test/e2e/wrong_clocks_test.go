package e2e

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/wallclock"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

func stopFirstProcess(t *testing.T, cluster *devtest.Cluster, role devcluster.Role) devcluster.Process {
	processes, err := cluster.ListProcesses(role)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Terminate(processes[0].Name))
	return processes[0]
}

// startWithClockOffset runs a stopped process until the test ends.
func startWithClockOffset(
	t *testing.T, cluster *devtest.Cluster, process devcluster.Process, offset time.Duration,
) (setOffset func(time.Duration)) {
	directory := t.TempDir()
	testcheck.RequireNoError(t, host.SaveConditions(directory, process.Name, host.Conditions{ClockOffset: offset}))
	commandLine := host.GetCommandLine(directory, process)
	command := cluster.NewCommand(t, commandLine[0], commandLine[1:]...)
	command.Dir = cluster.Options.Directory
	command.Stderr = t.Output()
	testcheck.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(os.Kill) // The end of the test's context may have killed it.
		_ = command.Wait()
	})
	return func(offset time.Duration) {
		testcheck.RequireNoError(t, host.SaveConditions(directory, process.Name, host.Conditions{ClockOffset: offset}))
		testcheck.RequireNoError(t, command.Process.Signal(host.ReloadSignal))
	}
}

// putPresigned returns the status of a PUT with a URL that is valid for 5 minutes from signedAt.
func putPresigned(t *testing.T, cluster *devtest.Cluster, address string, signedAt time.Time) (status int) {
	target := "http://" + address + "/bucket/key?X-Amz-Expires=300"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, target, nil)
	testcheck.RequireNoError(t, err)
	key := cluster.GetCredentials()
	credentials := aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.SecretKey}
	target, _, err = v4.NewSigner().PresignHTTP(
		t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", config.DefaultRegion, signedAt)
	testcheck.RequireNoError(t, err)
	_, request.URL.RawQuery, _ = strings.Cut(target, "?")
	devtest.WaitUntil(t, func(context.Context) error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		status = response.StatusCode
		return response.Body.Close()
	})
	return status
}

func TestWrongClockOfOneProcessChangesNoAnswer(t *testing.T) {
	t.Parallel()
	if err := wallclock.CheckSupport(); err != nil {
		t.Skip(err)
	}
	const nodeCount, decade = 42, 3650 * 24 * time.Hour
	cluster := devtest.Start(t, devtest.NewShape(nodeCount), nil)
	_, err := cluster.Client.CreateBucket(t.Context(), "bucket")
	testcheck.RequireNoError(t, err)

	t.Run("NodeBootsIn1970", func(t *testing.T) {
		node := stopFirstProcess(t, cluster, devcluster.RoleNode)
		cluster.WaitForStatus(t, "an offline node", func(status admin.Status) bool {
			return status.Nodes[fleet.StateOffline] == 1
		})
		startWithClockOffset(t, cluster, node, time.Until(time.Unix(60, 0)))
		cluster.WaitForStatus(t, "all nodes online", func(status admin.Status) bool {
			return status.Nodes[fleet.StateOnline] == nodeCount
		})
	})

	t.Run("GatewayIsBehind", func(t *testing.T) {
		gateway := stopFirstProcess(t, cluster, devcluster.RoleGateway)
		startWithClockOffset(t, cluster, gateway, -10*time.Minute)
		startedAt := time.Now()
		for signerOffset, expected := range map[time.Duration]int{
			-10 * time.Minute: http.StatusForbidden, decade: http.StatusForbidden, 0: http.StatusOK,
		} {
			if status := putPresigned(t, cluster, gateway.Address, startedAt.Add(signerOffset)); status != expected {
				t.Errorf("a URL signed at the offset %s has the status %d, expected %d", signerOffset, status, expected)
			}
		}
		object, err := cluster.Client.Head(t.Context(), "bucket", "key")
		testcheck.RequireNoError(t, err)
		if !object.UploadDate.IsZero() && object.UploadDate.Before(startedAt.Add(-time.Second)) {
			t.Errorf("the object has the date %s, expected %s or later", object.UploadDate, startedAt)
		}
		bug := testcheck.KnownBug{Name: "linear-1", ExpectedError: errors.New("the Date header has the gateway's clock")}
		testcheck.ExpectFailure(t, bug, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, "http://"+gateway.Address, nil)
			testcheck.RequireNoError(t, err)
			response, err := http.DefaultClient.Do(request)
			testcheck.RequireNoError(t, err)
			defer response.Body.Close()
			date, err := http.ParseTime(response.Header.Get("Date"))
			if err == nil && date.Before(startedAt.Add(-time.Minute)) {
				return bug.ExpectedError
			}
			return err
		})
	})

	t.Run("CoordinatorJumpsAhead", func(t *testing.T) {
		coordinator := stopFirstProcess(t, cluster, devcluster.RoleCoordinator)
		setOffset := startWithClockOffset(t, cluster, coordinator, 0)
		routerConfig, err := cluster.Config.GetRouterConfig()
		testcheck.RequireNoError(t, err)
		callOnNewConnection := func(ctx context.Context) error {
			connection, err := grpc.NewClient(coordinator.Address, router.NewDialOptions(routerConfig.TLS)...)
			testcheck.RequireNoError(t, err)
			defer connection.Close()
			_, err = clusterpb.NewTopologyClient(connection).GetTopology(ctx, &clusterpb.GetTopologyRequest{})
			return err
		}
		cluster.Run(t, "nimbara", "admin", "coordinator", "wait")
		setOffset(decade)
		cluster.WaitForStatus(t, "an alert about the clock", func(status admin.Status) bool {
			return slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool {
				return alert.Name == "coordinator_clock_skew"
			})
		})
		testcheck.RequireNoError(t, callOnNewConnection(t.Context()))
	})
}
