package security

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/eventpb"
)

func TestLoggedRequestOmitsTheCredentialsOfAWebhookURL(t *testing.T) {
	for _, url := range []string{
		"https://user:secret@example.com", "https://example.com/secret", "https://example.com?key=secret",
		"https://example.com/%secret", "secret:password@example.com",
	} {
		webhook := &eventpb.Webhook{Url: url}
		change := newTestChangeLog().newChange(peerauth.Peer{}, eventpb.Webhooks_SetWebhook_FullMethodName, webhook)
		if strings.Contains(change.Request, "secret") || webhook.Url != url {
			t.Errorf("URL %q was logged as %q and became %q, expected no secret and no change",
				url, change.Request, webhook.Url)
		}
	}
}

func newPaddedSettings(paddingSize int) *controlpb.SetSettings {
	return &controlpb.SetSettings{Overrides: map[string]string{
		"accounting.interval": strings.Repeat("0", paddingSize) + "5s", "accounting.price_per_tb_month": "0",
	}}
}

func TestChangeIsLoggedWholeOrRefused(t *testing.T) {
	change := newTestChangeLog().newChange(peerauth.Peer{}, "", newPaddedSettings(100_000))
	if !strings.Contains(change.Request, "price_per_tb_month") {
		t.Errorf("the logged request of %d bytes lacks the second setting", len(change.Request))
	}
	request := newPaddedSettings(maxLoggedRequestSize)
	_, err := newTestChangeLog().InterceptChange(t.Context(), request, &grpc.UnaryServerInfo{}, nil)
	if !errors.Is(err, rpcerror.ErrInvalidArgument) {
		t.Errorf("an oversized request returned %v, expected %v", err, rpcerror.ErrInvalidArgument)
	}
}

const majorityUnixNanos = 12345

type groupWithFixedTime struct{ replication.Group }

func (groupWithFixedTime) GetWallTime() time.Time { return time.Unix(0, majorityUnixNanos) }

func newTestChangeLog() *ChangeLog { return &ChangeLog{group: groupWithFixedTime{}} }

func TestChangeHasTheTimeOfTheMajority(t *testing.T) {
	change := newTestChangeLog().newChange(peerauth.Peer{}, "", newPaddedSettings(0))
	if actual := binary.BigEndian.Uint64(change.Id); actual != majorityUnixNanos {
		t.Errorf("the time of the change is %d, expected %d", actual, majorityUnixNanos)
	}
}
