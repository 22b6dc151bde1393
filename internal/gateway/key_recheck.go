package gateway

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/versity/versitygw/auth"
)

// keyRecheckInterval plus credentialTTL bounds the time for which a request outlasts its access key.
const keyRecheckInterval = 10 * time.Second

// closeAfterRevocation closes connection once the request's key is revoked or has expired, unless its response is complete.
// A request that waits for its client calls no coordinator, and would keep its part of the account's share.
func (request *request) closeAfterRevocation(connection io.Closer) {
	if request.route.operation == operationRevokeKey { // It may revoke its own key, and then wait for every coordinator.
		return
	}
	cache := request.filter.credentials
	accessKey := request.account.Access
	var mutex sync.Mutex
	var timer *time.Timer // It is nil after the response.
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(keyRecheckInterval, func() {
		_, err := cache.getCredential(accessKey)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case errors.Is(err, auth.ErrNoSuchUser):
			_ = connection.Close() // The request's next read or write fails.
		default:
			timer.Reset(keyRecheckInterval)
		}
	})
	request.addCleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	})
}
