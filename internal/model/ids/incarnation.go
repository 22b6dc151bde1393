package ids

import "time"

// Incarnation numbers the histories of a cluster. It is 0 at first, and each restore or
// recovery override replaces it by a higher one.
type Incarnation uint64

// GetNext returns the incarnation that follows at the wall clock time now. It counts Unix
// seconds, because a backup does not know the incarnations that started after it.
func (previous Incarnation) GetNext(now time.Time) Incarnation {
	return max(previous+1, Incarnation(max(now.Unix(), 0)))
}
