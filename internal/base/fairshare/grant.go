package fairshare

// Grant is an acquired part of a Semaphore. Shrink and Release must not be called concurrently.
type Grant struct {
	semaphore *Semaphore
	holder    *account
	size      int64
}

// Shrink releases all but size units.
func (grant *Grant) Shrink(size int) {
	excess := grant.size - int64(size)
	if excess <= 0 {
		return
	}
	grant.size -= excess
	grant.semaphore.mutex.Lock()
	defer grant.semaphore.mutex.Unlock()
	grant.semaphore.releaseUnits(grant.holder, excess)
}

// Release releases all units. It is idempotent.
func (grant *Grant) Release() { grant.Shrink(0) }

// IsContended reports whether the holder should release the grant early if it can: a
// request is waiting, and its account holds no more than the account of the grant.
func (grant *Grant) IsContended() bool {
	grant.semaphore.mutex.Lock()
	defer grant.semaphore.mutex.Unlock()
	return grant.semaphore.isContended(grant.holder)
}

// WatchContention returns a channel that is closed once the grant is contended. It must
// not be called after Release.
func (grant *Grant) WatchContention() <-chan struct{} {
	semaphore := grant.semaphore
	semaphore.mutex.Lock()
	defer semaphore.mutex.Unlock()
	contended := semaphore.watchers[grant.holder]
	if contended == nil {
		contended = make(chan struct{})
		semaphore.watchers[grant.holder] = contended
	}
	if semaphore.isContended(grant.holder) {
		semaphore.notifyWatchers(grant.holder.heldSize)
	}
	return contended
}
