package admin

import (
	"context"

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
	servingCount := 0
	for _, gateway := range list.Gateways {
		if gateway.Problem == "" {
			servingCount++
		} else {
			status.addAlert("gateway_cannot_serve", "gateway %s cannot serve: %s", gateway.Name, gateway.Problem)
		}
	}
	if servingCount > 0 || list.IsIncomplete {
		return
	}
	severity := SeverityCritical
	// A cluster may have no gateway.
	if len(list.Gateways) == 0 {
		severity = SeverityWarning
	}
	status.addAlertWithSeverity(
		severity, "no_gateway", "no gateway reports that it can serve, so S3 may be unavailable",
	)
}
