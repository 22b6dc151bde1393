package ranking

import "time"

// LeaseDuration bounds the delay that a frozen or killed worker causes.
const LeaseDuration = 3 * time.Second
