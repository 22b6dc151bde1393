package ranking

import "time"

// LeaseDuration bounds the delay that a frozen or killed worker causes.
const LeaseDuration = 3 * time.Second

// LeaseRenewInterval is far below LeaseDuration, so that the byte counters follow the transfers closely.
const LeaseRenewInterval = 200 * time.Millisecond
