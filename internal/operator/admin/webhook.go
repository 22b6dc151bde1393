package admin

import (
	"context"
	"crypto/rand"

	pb "github.com/nimbara/nimbara/proto/eventpb"
)

// Webhook is the receiver of node events. URL is empty if there is none.
type Webhook struct {
	URL string `json:"url"`
	// Secret is the HMAC key of the requests' signatures.
	Secret       string `json:"secret"`
	PendingCount uint64 `json:"pending_events"`
	DroppedCount uint64 `json:"dropped_events"`
	LastError    string `json:"last_error"`
}

// SetWebhook sends pending and future events to url, under a new secret. An empty url discards them.
func (client *Client) SetWebhook(ctx context.Context, url string) (Webhook, error) {
	request := &pb.Webhook{Url: url, Id: rand.Text()}
	status, err := callControl(ctx, client, pb.NewWebhooksClient, pb.WebhooksClient.SetWebhook, request)
	return convertWebhook(status), err
}

// GetWebhook returns the webhook and the state of its queue.
func (client *Client) GetWebhook(ctx context.Context) (Webhook, error) {
	status, err := callControl(ctx, client, pb.NewWebhooksClient, pb.WebhooksClient.GetWebhook, &pb.GetWebhookRequest{})
	return convertWebhook(status), err
}

// fetchDelivery returns nil after an error. Another alert reports an unavailable control leader.
func (client *Client) fetchDelivery(ctx context.Context) *pb.WebhookStatus {
	status, _ := callControl(ctx, client, pb.NewWebhooksClient, pb.WebhooksClient.GetDelivery, &pb.GetWebhookRequest{})
	return status
}

func (status *Status) addWebhookAlert(delivery *pb.WebhookStatus) {
	if delivery.GetLastError() != "" {
		status.addAlert("webhook_failing", "%d node events wait for the webhook: %s",
			delivery.PendingCount, delivery.LastError)
	}
}

func convertWebhook(status *pb.WebhookStatus) Webhook {
	return Webhook{
		URL:          status.GetUrl(),
		Secret:       status.GetSecret(),
		PendingCount: status.GetPendingCount(),
		DroppedCount: status.GetDroppedCount(),
		LastError:    status.GetLastError(),
	}
}
