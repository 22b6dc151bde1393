package controlapi_test

import (
	"crypto/rand"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// executeWithFixedID sends command as the admin callerName, always with the same request ID.
func (f *fixture) executeWithFixedID(
	t *testing.T, callerName string, command *controlpb.OperatorCommand,
) (*adminpb.ExecuteCommandResponse, error) {
	pair := controltest.Must(pki.IssueCertificate(f.Authority, pki.RoleAdmin, callerName, time.Now()))
	client := adminpb.NewAdminClient(f.Connect(f.Leader, new(controltest.Must(pair.Parse()))))
	request := &adminpb.ExecuteCommandRequest{RequestId: make([]byte, 16), Command: command}
	response, err := client.ExecuteCommand(t.Context(), request)
	return response, rpcerror.FromStatus(err)
}

func TestRetryOfARefusedCommandIsRefused(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	deletion := &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_DeleteAccount{
		DeleteAccount: &controlpb.DeleteAccount{Name: "acme", Purge: true},
	}}
	_, err := f.executeWithFixedID(t, "billing", deletion)
	expectError(t, "the first deletion", err, controlerror.ErrNotFound)
	key := f.createCustomer("acme")
	_, err = f.executeWithFixedID(t, "billing", deletion)
	expectError(t, "the retry", err, controlerror.ErrNotFound)
	_, err = f.Leader.Server.GetAuthorizer().Authenticate(f.newContext(key))
	expectError(t, "a request of the new account", err, nil)
}

func TestStoredResultBelongsToOneCallerAndOneCommand(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.createCustomer("acme")
	keyID := rand.Text()
	creation := &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateKey{
		CreateKey: &controlpb.CreateKey{Id: keyID, AccountName: "acme"},
	}}
	expected := controltest.Must(f.executeWithFixedID(t, "billing", creation))

	_, err := f.executeWithFixedID(t, "other", creation)
	expectError(t, "the command of another caller", err, rpcerror.ErrInvalidArgument)
	_, err = f.executeWithFixedID(t, "billing", &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_RotateKey{RotateKey: &controlpb.RotateKey{OldId: "absent", NewId: keyID}},
	})
	expectError(t, "another command", err, rpcerror.ErrInvalidArgument)

	controltest.Must(f.operator.UpdateAccount(t.Context(), "acme", admin.AccountChanges{Suspended: new(true)}))
	if actual := controltest.Must(f.executeWithFixedID(t, "billing", creation)); !proto.Equal(actual, expected) {
		t.Errorf("the retry returned %v, expected %v", actual, expected)
	}
}
