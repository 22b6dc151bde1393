package admin

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// fetchGateways returns nil on an error, which the alert control_unavailable reports.
func (client *Client) fetchGateways(ctx context.Context) *controlpb.GatewayList {
	list, _ := callControl(ctx, client, controlpb.NewGatewayAdminClient, controlpb.GatewayAdminClient.ListGateways,
		&controlpb.ListGatewaysRequest{})
	return list
}

func (status *Status) addGatewayAlerts(list *controlpb.GatewayList) {
	if list == nil {
		return
	}
	if len(list.Gateways) == 0 {
		status.addAlert("no_gateway", "no gateway reports to the coordinators, so S3 may be unavailable")
	}
	severity := SeverityCritical
	if slices.ContainsFunc(list.Gateways, func(gateway *controlpb.GatewayStatus) bool { return gateway.Problem == "" }) {
		severity = SeverityWarning
	}
	for _, gateway := range list.Gateways {
		if gateway.Problem != "" {
			status.addAlertWithSeverity(severity, "gateway_cannot_serve", "gateway %s cannot serve: %s",
				gateway.Name, gateway.Problem)
		}
	}
}
