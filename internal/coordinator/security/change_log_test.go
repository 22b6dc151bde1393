package security

import (
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/proto/eventpb"
)

func TestLoggedRequestOmitsTheCredentialsOfAWebhookURL(t *testing.T) {
	for _, url := range []string{
		"https://user:secret@example.com", "https://example.com/secret", "https://example.com?key=secret",
		"https://example.com/%secret", "secret:password@example.com",
	} {
		webhook := &eventpb.Webhook{Url: url}
		change := newChange(peerauth.Peer{}, eventpb.Webhooks_SetWebhook_FullMethodName, webhook)
		if strings.Contains(change.Request, "secret") || webhook.Url != url {
			t.Errorf("URL %q was logged as %q and became %q, expected no secret and no change",
				url, change.Request, webhook.Url)
		}
	}
}
