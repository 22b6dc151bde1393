package securityadmin

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// singleChangeLog is an admin log with one change.
type singleChangeLog struct {
	securitypb.UnimplementedSecurityServer
	change *securitypb.AdminChange
}

func (log singleChangeLog) ListChanges(
	_ context.Context, request *securitypb.ListChangesRequest,
) (*securitypb.ListChangesResponse, error) {
	if string(request.GetAfterId()) >= string(log.change.Id) {
		return &securitypb.ListChangesResponse{}, nil
	}
	return &securitypb.ListChangesResponse{Changes: []*securitypb.AdminChange{log.change}}, nil
}

func setAdminConfig(t *testing.T, cluster *controltest.Cluster) {
	directory := t.TempDir()
	pair := controltest.Must(pki.IssueCertificate(cluster.Authority, pki.RoleAdmin, "admin", time.Now()))
	const format = "coordinators = [%q]\nauthority_file = 'authority.pem'\ncertificate_file = 'admin.pem'\n"
	for name, content := range map[string][]byte{
		"authority.pem": cluster.Authority.CertificatePEM,
		"admin.pem":     append(pair.CertificatePEM, pair.KeyPEM...),
		"admin.toml":    fmt.Appendf(nil, format, cluster.Leader.Address),
	} {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	t.Setenv(config.ClientVariable, filepath.Join(directory, "admin.toml"))
}

func runLogCommand(t *testing.T, arguments ...string) string {
	var output strings.Builder
	command := newLogCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	testcheck.RequireNoError(t, command.ExecuteContext(t.Context()))
	return output.String()
}

func TestLogOfACallerHasItsOldChanges(t *testing.T) {
	changedAt := time.Now().Add(-31 * 24 * time.Hour)
	change := &securitypb.AdminChange{
		Id: binary.BigEndian.AppendUint64(nil, uint64(changedAt.UnixNano())), CallerName: "stolen", Method: "CreateKey",
	}
	setAdminConfig(t, controltest.NewCluster(t, controltest.Options{Register: func(registrar grpc.ServiceRegistrar) {
		securitypb.RegisterSecurityServer(registrar, singleChangeLog{change: change})
	}}))
	for line, expected := range map[string]string{
		"--caller stolen":             change.Method,
		"--caller Stolen":             `no change has the caller "Stolen". Check --caller. The callers are ["stolen"]`,
		"--caller stolen --since 30d": `no change has the caller "stolen"`,
	} {
		if output := runLogCommand(t, strings.Fields(line)...); !strings.Contains(output, expected) {
			t.Errorf("the output of %s is %q, expected %q", line, output, expected)
		}
	}
}
