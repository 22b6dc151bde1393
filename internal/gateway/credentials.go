package gateway

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// credentialTTL does not delay a revocation: a key's secret never changes, and
	// coordinators authenticate every call.
	credentialTTL = time.Minute
	// maxCachedCredentials is two keys for each of 60,000 customers.
	maxCachedCredentials   = 1 << 17
	credentialFetchTimeout = 15 * time.Second
	maxAccessKeySize       = 128
)

type credentialFetcher func(ctx context.Context, accessKey string) (*controlpb.GetCredentialResponse, error)

func newCredentialFetcher(coordinators *router.Router) credentialFetcher {
	return func(ctx context.Context, accessKey string) (*controlpb.GetCredentialResponse, error) {
		return router.CallAny(
			ctx,
			coordinators,
			func(ctx context.Context, connection grpc.ClientConnInterface) (*controlpb.GetCredentialResponse, error) {
				return controlpb.NewCredentialsClient(connection).GetCredential(
					ctx, &controlpb.GetCredentialRequest{AccessKey: accessKey},
				)
			},
		)
	}
}

// credentialCache is the auth.IAMService. It only looks keys up.
type credentialCache struct {
	auth.IAMServiceSingle
	ctx     context.Context
	fetch   credentialFetcher
	logger  *slog.Logger
	fetches singleflight.Group
	// gate bounds the lookups in progress, which anyone can cause.
	gate *overload.Gate
	// clock has a reading before any key is known, and so before any signature is accepted.
	clock clusterClock

	mutex   sync.RWMutex
	entries map[string]cachedCredential
}

type cachedCredential struct {
	account      auth.Account
	accountName  string
	mayConfigure bool
	expiry       time.Time
}

func newCredentialCache(ctx context.Context, fetch credentialFetcher, logger *slog.Logger) *credentialCache {
	return &credentialCache{
		ctx:     ctx,
		fetch:   fetch,
		logger:  logger,
		gate:    newGate(minPermitCount),
		entries: make(map[string]cachedCredential),
	}
}

// GetUserAccount returns the secret of accessKey. UserID is the account ID. Every
// account has auth.RoleAdmin, which turns off versitygw's own ACL and policy
// evaluation; its admin API is not mounted.
func (cache *credentialCache) GetUserAccount(accessKey string) (auth.Account, error) {
	credential, err := cache.getCredential(accessKey)
	return credential.account, err
}

// getAccountName never waits. It returns an empty name if the key has been evicted since its use.
func (cache *credentialCache) getAccountName(accessKey string) string {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	return cache.entries[accessKey].accountName
}

func (cache *credentialCache) getCredential(accessKey string) (cachedCredential, error) {
	cache.mutex.RLock()
	entry, found := cache.entries[accessKey]
	cache.mutex.RUnlock()
	if found && time.Now().Before(entry.expiry) {
		return entry, nil
	}
	if len(accessKey) > maxAccessKeySize || !utf8.ValidString(accessKey) {
		return cachedCredential{}, auth.ErrNoSuchUser
	}
	accessKey = strings.Clone(accessKey)
	fetched, err, _ := cache.fetches.Do(accessKey, func() (any, error) { return cache.refresh(accessKey) })
	if found && err != nil && !errors.Is(err, auth.ErrNoSuchUser) {
		return entry, nil // The secret of a key never changes.
	}
	return fetched.(cachedCredential), err
}

func (cache *credentialCache) refresh(accessKey string) (cachedCredential, error) {
	releasePermit, err := cache.gate.AcquirePermit(cache.ctx, true)
	if err != nil {
		overloadCounter.Inc()
		return cachedCredential{}, errSlowDown
	}
	defer releasePermit()
	ctx, cancel := context.WithTimeout(cache.ctx, credentialFetchTimeout)
	defer cancel()
	sentAt := time.Now()
	response, err := cache.fetch(ctx, accessKey)
	if errors.Is(err, rpcerror.ErrUnauthenticated) {
		return cachedCredential{}, auth.ErrNoSuchUser
	}
	if err != nil {
		cache.logger.Warn("access key lookup failed", "error", err)
		if errors.Is(err, controlerror.ErrAccessLocked) {
			return cachedCredential{}, errAccessLocked
		}
		return cachedCredential{}, errServiceUnavailable
	}
	cache.clock.recordTime(response.GetWallUnixNanos(), sentAt)
	account := auth.Account{
		Access: accessKey,
		Secret: response.GetSecretKey(),
		Role:   auth.RoleAdmin,
		UserID: int(response.GetAccountId()),
	}

	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for victim := range cache.entries {
		if len(cache.entries) < maxCachedCredentials {
			break
		}
		delete(cache.entries, victim)
	}
	entry := cachedCredential{
		account: account, accountName: response.GetAccountName(), mayConfigure: !response.GetLacksConfigurePermission(),
		expiry: time.Now().Add(credentialTTL),
	}
	cache.entries[accessKey] = entry
	return entry, nil
}
