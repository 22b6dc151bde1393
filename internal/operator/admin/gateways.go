package admin

import (
	"context"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// fetchGateways returns nil on an error, which the alert control_unavailable reports.
func (client *Client) fetchGateways(ctx context.Context) []*controlpb.GatewayStatus {
	list, _ := callControl(ctx, client, controlpb.NewGatewayAdminClient, controlpb.GatewayAdminClient.ListGateways,
		&controlpb.ListGatewaysRequest{})
	return list.GetGateways()
}

func (status *Status) addGatewayAlerts(gateways []*controlpb.GatewayStatus) {
	for _, gateway := range gateways {
		if gateway.Problem != "" {
			status.addAlert("gateway_cannot_serve", "gateway %s cannot serve: %s", gateway.Name, gateway.Problem)
		}
	}
}
