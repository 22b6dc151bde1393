package admincmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// fakeReports gives each shard 10 segments, with one piece of each on alias 1.
type fakeReports struct {
	repairpb.UnimplementedReportServiceServer
	auditpb.UnimplementedAuditAdminServer
	restorepb.UnimplementedReconciliationServer
	isShardFailing atomic.Bool
}

func (reports *fakeReports) GetShardReport(
	_ context.Context, request *repairpb.GetShardReportRequest,
) (*repairpb.ShardReport, error) {
	if request.Shard == 1 && reports.isShardFailing.Load() {
		return nil, errors.New("scan failed")
	}
	histogram := make([]uint64, 81)
	histogram[50+request.Shard], histogram[80] = 1, 9
	return &repairpb.ShardReport{
		SegmentCount:    10,
		BelowThreshold:  1,
		HealthHistogram: histogram,
		Repair:          &repairpb.RepairStatus{Queued: 1, SegmentsRepaired: 2},
		Nodes:           &repairpb.NodeUsage{PieceCounts: []uint64{0, 10}, PieceBytes: []uint64{0, 100}},
	}, nil
}

func (*fakeReports) GetProgress(context.Context, *restorepb.GetProgressRequest) (*restorepb.Progress, error) {
	return &restorepb.Progress{}, nil
}

func (*fakeReports) GetAuditStatus(context.Context, *auditpb.GetAuditStatusRequest) (*auditpb.AuditStatus, error) {
	return &auditpb.AuditStatus{Alerts: []string{"the circuit breaker is open"}}, nil
}

func (*fakeReports) ListNodeAudits(
	context.Context, *auditpb.ListNodeAuditsRequest,
) (*auditpb.ListNodeAuditsResponse, error) {
	return &auditpb.ListNodeAuditsResponse{
		Nodes: []*auditpb.ListNodeAuditsResponse_Node{{Alias: 1, Passed: 7, Failed: 2, Pending: 1}},
	}, nil
}

func startCluster(t *testing.T) (*controltest.Cluster, *fakeReports) {
	reports := &fakeReports{}
	cluster := controltest.NewCluster(t, controltest.Options{Register: func(registrar grpc.ServiceRegistrar) {
		repairpb.RegisterReportServiceServer(registrar, reports)
		restorepb.RegisterReconciliationServer(registrar, reports)
		auditpb.RegisterAuditAdminServer(registrar, reports)
	}})
	identity := controltest.Must(pki.IssueCertificate(cluster.Authority, pki.RoleAdmin, "admin", time.Now()))
	directory := t.TempDir()
	for name, content := range map[string]string{
		"ca.pem":     string(cluster.Authority.CertificatePEM),
		"admin.pem":  string(identity.CertificatePEM) + string(identity.KeyPEM),
		"admin.toml": fmt.Sprintf("coordinators = [%q]\nauthority_file = 'ca.pem'\ncertificate_file = 'admin.pem'\n", cluster.Follower.Address),
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv(config.ClientVariable, filepath.Join(directory, "admin.toml"))
	return cluster, reports
}

func runCommand(t *testing.T, line string) (string, error) {
	var output strings.Builder
	root := &cobra.Command{Use: "admin", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(NewCommands()...)
	root.SetOut(&output)
	root.SetArgs(strings.Fields(line))
	err := root.ExecuteContext(t.Context())
	t.Logf("admin %s\n%s", line, output.String())
	return output.String(), err
}

// expectOutput compares with all runs of white space reduced to one space. An error is
// appended to the output as "ERROR: ...", and must be expected.
func expectOutput(t *testing.T, line string, fragments ...string) string {
	t.Helper()
	output, err := runCommand(t, line)
	normalized := strings.Join(strings.Fields(output), " ")
	if err != nil {
		normalized += " ERROR: " + err.Error()
		if !strings.Contains(strings.Join(fragments, ""), "ERROR") {
			t.Fatalf("admin %s failed: %v", line, err)
		}
	}
	for _, fragment := range fragments {
		if !strings.Contains(normalized, fragment) {
			t.Fatalf("admin %s printed %q, expected it to contain %q", line, normalized, fragment)
		}
	}
	return output
}

func TestStatusAndNodesSumAllShardsOrNone(t *testing.T) {
	cluster, reports := startCluster(t)
	token := controltest.Must(jointoken.Parse(expectOutput(t, "token create --region north")))
	controltest.Must(
		control.ProposeCore(
			t.Context(),
			cluster.Group,
			&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
				NodeId:      make([]byte, 32),
				TokenDigest: control.DigestJoinSecret(token.Secret),
				Address:     cluster.Leader.Address,
				ObservedIp:  "127.0.0.1",
			}}},
		),
	)
	expectOutput(
		t,
		"status --json",
		`"total": 30`,
		`"below_threshold": 3`,
		`"unrecoverable": 0`,
		`"min_health": 50`,
		`"health_histogram"`,
		`"online": 1`,
		`"exited": 0`,
		`"queued": 3`,
		`"segments_repaired": 6`,
		`"leads_control": true`,
		`"shards_led": 3`,
	)
	expectOutput(t, "status", "30 total", "1 online", "80 27 ####", "the circuit breaker is open", "uploads_refused")
	expectOutput(t, "nodes --json", `"node_id": "0000`, `"state": "online"`, `"region": "north"`, `"vetted": false`,
		`"piece_count": 30`, `"audits_passed": 7`, `"audits_failed": 2`, `"audits_pending": 1`)
	expectOutput(t, "nodes", "unknown north "+cluster.Leader.Address+" no unknown 30 7 2 1")
	expectOutput(t, "nodes --state offline --json", "[]")
	expectOutput(t, "nodes --region south", `ERROR: --region "south" matches no node`)

	reports.isShardFailing.Store(true)
	expectOutput(
		t,
		"status --json",
		`"segments": null`,
		`"repair": null`,
		`"online": 1`,
		"scan failed",
		"ERROR: the status is incomplete",
	)
	expectOutput(t, "nodes --json", "ERROR", "scan failed")
}

func TestManagementCommands(t *testing.T) {
	startCluster(t)
	expectOutput(t, "set repair.bandwidth_limit=50MB", "repair.bandwidth_limit=50MB")
	expectOutput(t, "set repair.paused=true no.such=1", `ERROR: unknown setting "no.such"`)
	expectOutput(t, "settings", "repair.bandwidth_limit 50MB 0", "repair.paused false false")

	expectOutput(t, "account create acme --quota 5GB", "acme 1 no 0 B 5.0 GB unlimited")
	expectOutput(t, "account create acme", "ERROR", "already exists")
	expectOutput(t, "account limit acme --rate 100", "5.0 GB 100")
	expectOutput(t, "account suspend acme", "acme 1 yes")
	expectOutput(t, "account resume acme", "acme 1 no")
	expectOutput(t, "account list --json", `"quota_bytes": 5000000000`)

	var key admin.Key
	err := json.Unmarshal([]byte(expectOutput(t, "key create acme --read-only --bucket photos --json")), &key)
	if err != nil || len(key.SecretKey) != 40 {
		t.Fatalf("key has a secret of %d characters and error %v, expected 40", len(key.SecretKey), err)
	}
	expectOutput(t, "key rotate --grace 0s "+key.AccessKey, "Secret key:")
	expectOutput(t, "key list acme", key.AccessKey+" expired yes photos", "active yes photos never")
	expectOutput(t, "key revoke "+key.AccessKey, "Revoked")
	expectOutput(t, "account show acme", key.AccessKey+" revoked", "Buckets: none")

	expectOutput(t, "region set 203.0.113.9/24 south", "Assigned")
	expectOutput(t, "region list", "203.0.113.0/24 south")
	expectOutput(t, "region unset 203.0.113.0/24", "Deleted")
	expectOutput(t, "token create --uses 5 --lifetime 0s", "nimbara1_")
	tokenID := strings.Fields(strings.Split(expectOutput(t, "token list", "(CIDR map) (none) 0 5 never"), "\n")[1])[0]
	expectOutput(t, "token revoke "+tokenID, "Revoked")
	expectOutput(t, "token list --json", "[]")
}
