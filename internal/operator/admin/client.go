// Package admin is the operator's API of a cluster. The command line, the lab, the
// development cluster and the dashboard share it, and its JSON field names are part
// of the command-line contract.
package admin

import (
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxCallDuration bounds the retries of a call whose context allows longer. It is far
// below control.RequestRetention, so a retried change takes effect once.
const maxCallDuration = 5 * time.Minute

// Client is safe for concurrent use. Its methods retry across failovers until their
// context ends.
type Client struct {
	router *router.Router
}

// New returns a client over coordinators, which must have an admin certificate.
func New(coordinators *router.Router) *Client { return &Client{router: coordinators} }

// callControl calls a method of the service that newStub creates, at the control leader.
func callControl[Stub, Request, Response any](
	ctx context.Context,
	client *Client,
	newStub func(grpc.ClientConnInterface) Stub,
	method func(Stub, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, maxCallDuration)
	defer cancel()
	return router.CallMethod(ctx, client.router, ids.ControlGroup, newStub, method, request)
}

func (client *Client) executeCommand(
	ctx context.Context, command *controlpb.OperatorCommand,
) (*adminpb.ExecuteCommandResponse, error) {
	command.Precondition = getPrecondition(ctx)
	request := &adminpb.ExecuteCommandRequest{RequestId: generateBytes(16), Command: command}
	return callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ExecuteCommand, request)
}

func generateBytes(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // crypto/rand.Read never returns an error.
	return value
}

// convertTime maps the control time 0, which means never, to the zero time.
func convertTime(controlTime int64) time.Time {
	if controlTime == 0 {
		return time.Time{}
	}
	return clustertime.Time(controlTime).ToUTC()
}

// Setting is a cluster-wide setting and its current value.
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
	Help    string `json:"help"`
}

// SetSettings applies all overrides atomically, or none if one is invalid.
func (client *Client) SetSettings(ctx context.Context, overrides map[string]string) error {
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{
		SetSettings: &controlpb.SetSettings{Overrides: overrides},
	}})
	return err
}

// ListSettings returns every setting, ordered by name.
func (client *Client) ListSettings(ctx context.Context) ([]Setting, error) {
	response, err := callControl(
		ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.GetSettings, &adminpb.GetSettingsRequest{},
	)
	if err != nil {
		return nil, err
	}
	var list []Setting
	for _, definition := range settings.ListDefinitions() {
		value, isOverridden := response.Overrides[definition.Name]
		if !isOverridden {
			value = definition.Default
		}
		list = append(
			list, Setting{Name: definition.Name, Value: value, Default: definition.Default, Help: definition.Help},
		)
	}
	return list, nil
}
