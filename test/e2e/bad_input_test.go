package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	_ "github.com/nimbara/nimbara/internal/coordinator" // Registers the descriptor of every service.
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// smallClusterNodeCount is so small that every node gets a piece of every segment.
const smallClusterNodeCount = 42

// smallCluster has one coordinator, so that its calls need no router.
type smallCluster struct {
	*auditCluster
	coordinator devcluster.Process
	pool        *piecerpc.Pool
	bucketID    uint64
	metadata    metadatapb.MetadataClient
}

func startSmallCluster(t *testing.T, settings map[string]string) *smallCluster {
	shape := devtest.NewShape(smallClusterNodeCount)
	shape.CoordinatorCount = 1
	cluster := &smallCluster{
		auditCluster: &auditCluster{Cluster: devtest.Start(t, shape, settings), t: t},
		pool:         piecerpc.NewPool(piecerpc.PoolConfig{}),
	}
	t.Cleanup(cluster.pool.Close)
	var err error
	cluster.nodes, err = cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	cluster.coordinator = cluster.getFirstProcess(devcluster.RoleCoordinator)
	_, err = cluster.Client.CreateBucket(t.Context(), auditBucket)
	testcheck.RequireNoError(t, err)
	connection := cluster.dialCoordinator(t, nil)
	bucket, err := controlpb.NewBucketsClient(connection).ResolveBucket(
		cluster.newOwnerContext(t), &controlpb.ResolveBucketRequest{Name: auditBucket},
	)
	testcheck.RequireNoError(t, err)
	cluster.bucketID, cluster.metadata = bucket.GetId(), metadatapb.NewMetadataClient(connection)
	return cluster
}

func (cluster *smallCluster) getFirstProcess(role devcluster.Role) devcluster.Process {
	processes, err := cluster.ListProcesses(role)
	testcheck.RequireNoError(cluster.t, err)
	return processes[0]
}

func (cluster *smallCluster) newClientTLS(t *testing.T, certificate *tls.Certificate) *tls.Config {
	clientTLS, err := pki.NewClientTLS(cluster.Config.AuthorityPEM, certificate)
	testcheck.RequireNoError(t, err)
	return clientTLS
}

// dialCoordinator returns a connection whose unary calls return typed errors.
func (cluster *smallCluster) dialCoordinator(t *testing.T, certificate *tls.Certificate) *grpc.ClientConn {
	convertError := grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			return rpcerror.FromStatus(invoke(ctx, method, request, response, connection, options...))
		},
	)
	connection, err := grpc.NewClient(
		"passthrough:///"+cluster.coordinator.Address,
		append(router.NewDialOptions(cluster.newClientTLS(t, certificate)), convertError)...)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, connection.Close()) })
	return connection
}

func newCustomerContext(t *testing.T, key client.Credentials) context.Context {
	return metadata.AppendToOutgoingContext(
		t.Context(), controlapi.AccessKeyHeader, key.AccessKey, controlapi.SecretKeyHeader, key.SecretKey,
	)
}

func (cluster *smallCluster) newOwnerContext(t *testing.T) context.Context {
	return newCustomerContext(t, cluster.GetCredentials())
}

func newNodeCertificate(t *testing.T, key ed25519.PrivateKey) *tls.Certificate {
	certificate, err := pki.NewNodeCertificate(key)
	testcheck.RequireNoError(t, err)
	return &certificate
}

func loadNodeCertificate(t *testing.T, node devcluster.Process) *tls.Certificate {
	content, err := os.ReadFile(filepath.Join(node.DataDirectory, "identity.key"))
	testcheck.RequireNoError(t, err)
	block, _ := pem.Decode(content)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	testcheck.RequireNoError(t, err)
	return newNodeCertificate(t, key.(ed25519.PrivateKey))
}

func newUnknownNodeCertificate(t *testing.T) *tls.Certificate {
	return newNodeCertificate(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
}

func TestBadInputIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, map[string]string{"node.offline_timeout": "30s"})
	testcheck.RequireNoError(t, cluster.putObject(t.Context(), 0))
	for name, test := range map[string]func(*testing.T, *smallCluster){
		"WrongRoles":             testWrongRolesAreRefused,
		"AnotherAccount":         testAnotherAccountIsRefused,
		"AnotherNode":            testNodeCannotActAsAnother,
		"ForgedOrders":           testForgedOrdersAreRefused,
		"ForgedAndReplayedWrite": testForgedAndReplayedWritesAreRefused,
		"ExpiredWrite":           testExpiredWriteIsRefused,
		"CoordinatorFlood":       testCoordinatorSurvivesFlood,
		"NodeFlood":              testNodeSurvivesFlood,
		"GatewayFlood":           testGatewaySurvivesFlood,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
	requireAuditObjects(t, cluster.Cluster, 0, 1)
	cluster.requireNoPenalty()
}

// servicesByCaller is the specification of who may call what, by the service's short name.
// A service that it omits must refuse everyone but coordinators.
var servicesByCaller = map[string][]string{
	"customer": {},
	"node":     {"NodeService", "FilterService"},
	"gateway": {
		"Calls", "Credentials", "CustomerLoadService", "Gateways", "Reachability", "ServiceReports", "UploadRing",
	},
	"worker": {
		"AuditSuspects", "AuditWork", "Exits", "Fleet", "Probes", "Reachability",
		"RepairLoadService", "ReportService", "ScheduleService", "ServiceReports", "WorkService", "WorkerService",
	},
	"admin": {
		"Admin",
		"AuditAdmin",
		"CoordinatorAdmin",
		"Fleet",
		"GarbageAdmin",
		"GatewayAdmin",
		"Inspection",
		"Ledger",
		"LostObjects",
		"Reconciliation",
		"ReportService",
		"Secrets",
		"Security",
		"Webhooks",
		"WorkerService",
	},
}

var (
	publicServices = []string{"Topology", "Accounts", "Buckets", "Metadata"}
	// sharedCoordinatorServices are the services of other callers that coordinators use too.
	sharedCoordinatorServices = []string{"AuditSuspects", "Exits", "ScheduleService", "ReportService", "ServiceReports"}
)

func isCallerAdmitted(caller, service string) bool {
	if slices.Contains(publicServices, service) {
		return true
	}
	if caller != "coordinator" {
		return slices.Contains(servicesByCaller[caller], service)
	}
	for _, services := range servicesByCaller {
		if slices.Contains(services, service) {
			return slices.Contains(sharedCoordinatorServices, service)
		}
	}
	return true
}

func listServices() (services []protoreflect.ServiceDescriptor) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for index := range file.Services().Len() {
			if strings.HasPrefix(string(file.Package()), "nimbara.") {
				services = append(services, file.Services().Get(index))
			}
		}
		return true
	})
	return services
}

func testWrongRolesAreRefused(t *testing.T, cluster *smallCluster) {
	gateway, gatewayError := config.LoadGateway(
		cluster.GetConfigPath(cluster.getFirstProcess(devcluster.RoleGateway).Name),
	)
	worker, workerError := config.LoadWorker(cluster.GetConfigPath(cluster.getFirstProcess(devcluster.RoleWorker).Name))
	coordinator, coordinatorError := config.LoadCoordinator(cluster.GetConfigPath(cluster.coordinator.Name))
	testcheck.RequireNoError(t, errors.Join(gatewayError, workerError, coordinatorError))
	refusalCount := 0
	for caller, certificate := range map[string]*tls.Certificate{
		"customer": nil, "node": loadNodeCertificate(t, cluster.nodes[0]), "gateway": gateway.Certificate,
		"worker": worker.Certificate, "admin": cluster.Config.Certificate, "coordinator": coordinator.Certificate,
	} {
		connection := cluster.dialCoordinator(t, certificate)
		callMethod := func(service protoreflect.FullName, method protoreflect.Name) error {
			return connection.Invoke(
				cluster.newOwnerContext(t), fmt.Sprintf("/%s/%s", service, method), &emptypb.Empty{}, &emptypb.Empty{},
			)
		}
		for _, service := range listServices() {
			if isCallerAdmitted(caller, string(service.Name())) {
				// An absent method shows the admission without changing the cluster.
				if err := callMethod(service.FullName(), "Absent"); status.Code(err) != codes.Unimplemented {
					t.Errorf("%s calling %s received %v, expected to be admitted", caller, service.FullName(), err)
				}
				continue
			}
			for index := range service.Methods().Len() {
				method := service.Methods().Get(index)
				if err := callMethod(service.FullName(), method.Name()); !errors.Is(err, rpcerror.ErrPermissionDenied) {
					t.Errorf("%s calling %s received %v, expected %v",
						caller, method.FullName(), err, rpcerror.ErrPermissionDenied)
				}
				refusalCount++
			}
		}
	}
	t.Logf("%d combinations of caller and method were refused", refusalCount)

	otherAuthority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(otherAuthority, pki.RoleAdmin, "admin", time.Now())
	testcheck.RequireNoError(t, err)
	forged, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	err = cluster.dialCoordinator(t, &forged).Invoke(
		t.Context(), "/nimbara.admin.v1.Admin/Absent", &emptypb.Empty{}, &emptypb.Empty{},
	)
	if !errors.Is(err, rpcerror.ErrUnavailable) && !errors.Is(err, rpcerror.ErrPermissionDenied) {
		t.Errorf("an admin certificate of another authority received %v, expected a refused handshake or %v",
			err, rpcerror.ErrPermissionDenied)
	}
}

func testAnotherAccountIsRefused(t *testing.T, cluster *smallCluster) {
	_, err := cluster.Admin.CreateAccount(t.Context(), "other", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	key, err := cluster.Admin.CreateKey(t.Context(), "other", admin.KeyScope{})
	testcheck.RequireNoError(t, err)
	otherAccount := newCustomerContext(t, client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey})
	incorrectSecret := newCustomerContext(
		t, client.Credentials{AccessKey: cluster.GetCredentials().AccessKey, SecretKey: key.SecretKey},
	)
	object, err := cluster.metadata.GetObject(
		cluster.newOwnerContext(t), &metadatapb.GetObjectRequest{BucketId: cluster.bucketID, Key: "object-0"},
	)
	testcheck.RequireNoError(t, err)

	connection := cluster.dialCoordinator(t, nil)
	methods := metadatapb.File_metadatapb_metadata_proto.Services().ByName("Metadata").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		request := newBucketRequest(t, method.Input(), cluster.bucketID, "object-0", object.GetSegment().GetSegmentId())
		for ctx, expected := range map[context.Context]error{t.Context(): rpcerror.ErrUnauthenticated, incorrectSecret: rpcerror.ErrUnauthenticated, otherAccount: rpcerror.ErrPermissionDenied} {
			if ctx == otherAccount && method.Name() == "ResolveNodes" {
				continue // It names no bucket.
			}
			err := connection.Invoke(
				ctx, "/nimbara.metadata.v1.Metadata/"+string(method.Name()), request, &emptypb.Empty{},
			)
			if !errors.Is(err, expected) {
				t.Errorf("%s returned %v, expected %v", method.Name(), err, expected)
			}
		}
	}

	buckets := controlpb.NewBucketsClient(connection)
	_, err = buckets.ResolveBucket(otherAccount, &controlpb.ResolveBucketRequest{Name: auditBucket})
	requireErrorIs(t, err, rpcerror.ErrPermissionDenied)
	_, err = buckets.DeleteBucket(otherAccount, &controlpb.DeleteBucketRequest{BucketId: cluster.bucketID})
	requireErrorIs(t, err, rpcerror.ErrPermissionDenied)
	own, err := buckets.CreateBucket(
		otherAccount, &controlpb.CreateBucketRequest{Name: "other", RequestId: make([]byte, len(ids.SegmentID{}))},
	)
	testcheck.RequireNoError(t, err)
	_, err = cluster.metadata.GetSegment(
		otherAccount,
		&metadatapb.GetSegmentRequest{BucketId: own.GetId(), SegmentId: object.GetSegment().GetSegmentId()},
	)
	if status.Code(err) != codes.NotFound {
		t.Errorf("reading a segment through another bucket returned %v, expected code %s", err, codes.NotFound)
	}
}

// newBucketRequest sets those fields of a request of the Metadata service that select its target.
func newBucketRequest(
	t *testing.T, input protoreflect.MessageDescriptor, bucketID uint64, key string, segmentID []byte,
) any {
	requestType, err := protoregistry.GlobalTypes.FindMessageByName(input.FullName())
	testcheck.RequireNoError(t, err)
	request := requestType.New()
	for name, value := range map[protoreflect.Name]any{"bucket_id": bucketID, "key": key, "segment_id": segmentID} {
		if field := input.Fields().ByName(name); field != nil {
			request.Set(field, protoreflect.ValueOf(value))
		}
	}
	switch typed := request.Interface().(type) {
	case *metadatapb.BeginMutationRequest:
		typed.Keys = []string{key}
	case *metadatapb.DeleteObjectsRequest:
		typed.Objects = []*metadatapb.ObjectToDelete{{Key: key}}
	}
	return request.Interface()
}

func testNodeCannotActAsAnother(t *testing.T, cluster *smallCluster) {
	unknownNode := nodepb.NewNodeServiceClient(cluster.dialCoordinator(t, newUnknownNodeCertificate(t)))
	victim := cluster.nodes[1]
	_, heartbeatError := unknownNode.Heartbeat(t.Context(), &nodepb.HeartbeatRequest{Address: victim.Address})
	_, exitError := unknownNode.RequestExit(t.Context(), &nodepb.RequestExitRequest{})
	if status.Code(heartbeatError) != codes.NotFound || status.Code(exitError) != codes.NotFound {
		t.Errorf("a node that has not joined got %v and %v, expected code %s",
			heartbeatError, exitError, codes.NotFound)
	}
	_, err := unknownNode.Join(
		t.Context(), &nodepb.JoinRequest{TokenSecret: []byte("incorrect"), Address: victim.Address},
	)
	requireErrorIs(t, err, rpcerror.ErrPermissionDenied)
	_, err = unknownNode.Join(
		t.Context(), &nodepb.JoinRequest{TokenSecret: loadJoinSecret(t, victim), Address: victim.Address},
	)
	if status.Code(err) != codes.FailedPrecondition {
		t.Errorf("a join with the address of another node returned %v, expected code %s", err, codes.FailedPrecondition)
	}

	// The first node reports every piece of a segment but its own as damaged.
	getSegment := func() *metadatapb.Segment {
		object, err := cluster.metadata.GetObject(
			cluster.newOwnerContext(t), &metadatapb.GetObjectRequest{BucketId: cluster.bucketID, Key: "object-0"},
		)
		testcheck.RequireNoError(t, err)
		return object.GetSegment()
	}
	stored, report := getSegment(), &nodepb.ReportDamagedPiecesRequest{}
	for _, holder := range cluster.listGrants(t, stored.GetSegmentId(), stored.GetOrders()) {
		if holder.node.Address != cluster.nodes[0].Address {
			report.PieceIds = append(append(report.PieceIds, stored.GetSegmentId()...), byte(holder.order.Piece.Number))
		}
	}
	member := nodepb.NewNodeServiceClient(cluster.dialCoordinator(t, loadNodeCertificate(t, cluster.nodes[0])))
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := member.ReportDamagedPieces(ctx, report)
		return err
	})
	statuses := getSegment().GetHolderStatuses()
	if slices.Contains(statuses, byte(metadatapb.HolderStatus_HOLDER_STATUS_LOST)) {
		t.Errorf("holder statuses are %v after a report by another node, expected none to be lost", statuses)
	}
	nodes, err := cluster.Admin.ListNodes(t.Context())
	testcheck.RequireNoError(t, err)
	if len(nodes) != smallClusterNodeCount || slices.ContainsFunc(nodes, func(node admin.Node) bool {
		return node.Facts.HasAny(fleet.Exiting)
	}) {
		t.Errorf("the nodes are %+v, expected %d and no exit", nodes, smallClusterNodeCount)
	}
}
