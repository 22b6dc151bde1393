package admin

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// GetWallTime returns the time of the majority of the coordinators' wall clocks.
func (client *Client) GetWallTime(ctx context.Context) (time.Time, error) {
	list, err := callControl(ctx, client, controlpb.NewGatewayAdminClient, controlpb.GatewayAdminClient.ListGateways,
		&controlpb.ListGatewaysRequest{})
	return convertTime(list.GetWallUnixNanos()), err
}
