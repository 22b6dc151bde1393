package placement

import "math/rand/v2"

// SharedRandom draws from the runtime's per-thread ChaCha8 generator. Unlike other
// rand.Rand values it is safe for concurrent use.
var SharedRandom = rand.New(runtimeSource{})

type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }
